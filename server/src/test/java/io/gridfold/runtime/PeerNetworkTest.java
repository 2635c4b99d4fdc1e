package io.gridfold.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.Message;
import io.gridfold.env.NodeId;
import io.gridfold.runtime.transport.HostPort;
import io.gridfold.runtime.transport.PeerNetwork;
import io.gridfold.runtime.transport.PeerSettings;
import io.gridfold.runtime.transport.PeerThreads;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class PeerNetworkTest {
  record Note(int number) implements Message {}

  record Load(byte[] bytes) implements Message {
    @Override
    public int bulkBytes() {
      return bytes.length;
    }
  }

  record Unlisted(int number) implements Message {}

  private record Arrival(NodeId from, Message message, String thread) {}

  private final List<Peer> peers = new ArrayList<>();

  private final class Peer {
    final NodeId id;
    final String address;
    final NettyLoop main = new NettyLoop("main");
    final NettyLoop bulk = new NettyLoop("bulk");
    final PrometheusMeters meters = new PrometheusMeters();
    final BlockingQueue<Arrival> arrivals = new LinkedBlockingQueue<>();
    final PeerNetwork network;
    volatile boolean hasNameService = true;

    Peer(String name) throws IOException {
      this("test", name, freeAddress(), Map.of());
    }

    Peer(String cluster, String name, String address, Map<NodeId, String> pinned)
        throws IOException {
      this.id = new NodeId(name);
      this.address = address;
      peers.add(this);
      var settings =
          new PeerSettings(
              cluster,
              id,
              HostPort.parse(address).resolve(),
              address,
              Map.of(),
              pinned,
              List.of(Note.class, Load.class),
              64 << 20,
              null);
      network = new PeerNetwork(settings, new PeerThreads(main, bulk, this::lookUp), meters);
      network.listen((from, _, message) ->
          arrivals.add(new Arrival(from, message, Thread.currentThread().getName())));
    }

    private void lookUp(Runnable question) {
      if (hasNameService) {
        question.run();
      }
    }

    Arrival next() throws InterruptedException {
      return arrivals.take();
    }

    /** Repeats a message until it arrives, as protocols do. */
    Arrival reach(Peer other) throws InterruptedException {
      Arrival arrival = null;
      while (arrival == null) {
        network.send(other.id, new Note(-1));
        arrival = other.arrivals.poll(50, MILLISECONDS);
      }
      return arrival;
    }

    long metric(String name) {
      String line = meters.text().lines().filter(l -> l.startsWith(name + " ")).findAny().get();
      return (long) Double.parseDouble(line.substring(name.length()));
    }

    void awaitDrop() throws InterruptedException {
      while (metric("gridfold_peer_messages_dropped_total") == 0) {
        Thread.sleep(10);
      }
    }

    void stop() {
      if (!main.events().isShutdown()) {
        // Sockets close, and what their closing schedules runs, before the loops end.
        var ended = bulk.events().shutdownGracefully(50, 5_000, MILLISECONDS);
        main.events().shutdownGracefully(50, 5_000, MILLISECONDS).awaitUninterruptibly();
        ended.awaitUninterruptibly();
      }
    }
  }

  private static String freeAddress() throws IOException {
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return "127.0.0.1:" + socket.getLocalPort();
    }
  }

  @AfterEach
  void stop() {
    peers.forEach(Peer::stop);
  }

  @Test
  void aProcessThatConnectsUnderAUsedNameGetsOnlyWhatIsMeantForIt() throws Exception {
    var hub = new Peer("hub");
    var first = new Peer("twin");
    var second = new Peer("twin");
    first.network.learn(hub.id, hub.address);
    second.network.learn(hub.id, hub.address);
    first.network.send(hub.id, new Note(0));
    hub.next();
    hub.network.prefer(first.id, first.network.process());
    second.network.send(hub.id, new Note(0));
    hub.next();

    hub.network.send(first.id, new Note(1));
    hub.network.send(first.id, second.network.process(), new Note(2));
    hub.network.send(first.id, first.network.process() + 2, new Note(3));
    assertEquals(new Note(1), first.next().message());
    assertEquals(new Note(2), second.next().message());

    hub.network.prefer(first.id, second.network.process());
    hub.network.send(first.id, first.network.process(), new Note(4));
    assertEquals(new Note(4), first.next().message());
    hub.network.send(first.id, new Note(5));
    assertEquals(new Note(5), second.next().message());
  }

  @Test
  void aBurstArrivesInOrderInFewWrites() throws Exception {
    Peer a = new Peer("a");
    Peer b = new Peer("b");
    a.network.learn(b.id, b.address);
    a.main.execute(() -> {
      for (int i = 0; i < 10_000; i++) {
        a.network.send(b.id, new Note(i));
      }
    });
    for (int i = 0; i < 10_000; i++) {
      assertEquals(new Note(i), b.next().message());
    }
    assertTrue(a.metric("gridfold_peer_writes_total") <= 2);
  }

  @Test
  void aLargeMessageArrivesWholeOnTheMainLoop() throws Exception {
    Peer a = new Peer("a");
    Peer b = new Peer("b");
    byte[] bytes = new byte[100_000_000];
    new Random(1).nextBytes(bytes);
    a.network.learn(b.id, b.address);
    a.network.send(b.id, new Load(bytes));
    Arrival arrival = b.next();
    assertArrayEquals(bytes, ((Load) arrival.message()).bytes());
    assertTrue(arrival.thread().startsWith("main"));
  }

  @Test
  void aSeedAnswersAStrangerOnBothLanes() throws Exception {
    Peer joiner = new Peer("joiner");
    Peer seed = new Peer("seed");
    joiner.network.send(new NodeId(seed.address), new Note(1));
    assertEquals(joiner.id, seed.next().from());
    seed.network.send(joiner.id, new Note(2));
    assertEquals(seed.id, joiner.next().from());
    assertEquals(1, seed.metric("gridfold_peer_connections"));
    seed.network.send(joiner.id, new Load(new byte[] {3}));
    assertArrayEquals(new byte[] {3}, ((Load) joiner.next().message()).bytes());
  }

  @Test
  void messagesToASeedAndToItsNameDoNotCutIntoEachOther() throws Exception {
    Peer joiner = new Peer("joiner");
    Peer seed = new Peer("seed");
    var address = new NodeId(seed.address);
    joiner.network.send(address, new Load(new byte[1]));
    seed.next();
    byte[] bytes = new byte[2 << 20];
    new Random(3).nextBytes(bytes);
    joiner.bulk.execute(() -> {
      joiner.network.send(seed.id, new Load(bytes));
      joiner.network.send(address, new Load(bytes));
    });
    for (int i = 0; i < 2; i++) {
      Arrival arrival = seed.arrivals.poll(20, SECONDS);
      assertNotNull(arrival, "the connection broke");
      assertArrayEquals(bytes, ((Load) arrival.message()).bytes());
    }
  }

  @Test
  void aNodeTakesNothingMeantForAnotherNameOrCluster() throws Exception {
    Peer a = new Peer("a");
    Peer other = new Peer("other");
    a.network.learn(new NodeId("b"), other.address);
    a.network.send(new NodeId("b"), new Note(1));
    a.awaitDrop();
    Peer foreign = new Peer("elsewhere", "a", freeAddress(), Map.of());
    foreign.network.learn(other.id, other.address);
    foreign.network.send(other.id, new Note(2));
    foreign.awaitDrop();
    assertNull(other.arrivals.poll());
  }

  @Test
  void aPeerIsFoundAgainAfterItRestartsOrMoves() throws Exception {
    Peer a = new Peer("a");
    Peer b = new Peer("b");
    a.network.learn(b.id, b.address);
    a.reach(b);
    b.stop();
    Peer restarted = new Peer("test", "b", b.address, Map.of());
    a.reach(restarted);
    restarted.stop();
    Peer moved = new Peer("b");
    a.network.learn(moved.id, moved.address);
    assertEquals(a.id, a.reach(moved).from());
  }

  @Test
  void aNodeThatHasOnlyAcceptedDialsThoughTheNameServiceHasGoneSilent() throws Exception {
    Peer a = new Peer("a");
    Peer b = new Peer("b");
    a.network.learn(b.id, b.address);
    b.network.learn(a.id, a.address);
    a.reach(b);
    b.hasNameService = false;
    a.stop();
    assertEquals(b.id, b.reach(new Peer("test", "a", a.address, Map.of())).from());
  }

  @Test
  void aPeerThatEndsIsReportedThoughNothingIsSentToIt() throws Exception {
    var stays = new Peer("stays");
    var ends = new Peer("ends");
    var reported = new LinkedBlockingQueue<NodeId>();
    stays.network.onDisconnected(reported::add);
    ends.network.learn(stays.id, stays.address);
    ends.reach(stays);
    assertEquals(0, reported.size());

    ends.stop();

    assertEquals(ends.id, reported.take());
  }

  @Test
  void aPinnedAddressWinsOverAnyOther() throws Exception {
    Peer b = new Peer("b");
    Peer a = new Peer("test", "a", freeAddress(), Map.of(b.id, freeAddress()));
    a.network.learn(b.id, b.address);
    a.network.send(b.id, new Note(1));
    a.awaitDrop();
    assertNull(b.arrivals.poll());
  }

  @Test
  void aSilentPeerFillsOnlyItsOwnQueue() throws Exception {
    Peer a = new Peer("a");
    Peer b = new Peer("b");
    a.network.learn(b.id, b.address);
    try (var silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      for (int peer = 0; peer < 8; peer++) {
        var id = new NodeId("silent-" + peer);
        a.network.learn(id, "127.0.0.1:" + silent.getLocalPort());
        for (int i = 0; i < 100; i++) {
          a.network.send(id, new Load(new byte[1 << 20]));
        }
      }
      assertTrue(a.metric("gridfold_peer_messages_dropped_total") >= 800 - 64 - 8);
      a.network.send(b.id, new Load(new byte[1 << 20]));
      assertEquals(a.id, b.next().from());
    }
  }

  @Test
  void manyPausedPeersHoldLittleDirectMemory() throws Exception {
    Peer a = new Peer("a");
    Peer healthy = new Peer("healthy");
    a.network.learn(healthy.id, healthy.address);
    var paused = new ArrayList<Peer>();
    var resume = new CompletableFuture<Void>();
    try {
      while (paused.size() < 100) {
        Peer peer = new Peer("paused-" + paused.size());
        a.network.learn(peer.id, peer.address);
        a.network.send(peer.id, new Load(new byte[1]));
        peer.next();
        peer.bulk.execute(resume::join);
        paused.add(peer);
      }
      long before = a.metric("gridfold_memory_socket_buffer_bytes");
      // Each gets more than its socket takes, and the last finds all the others stuck.
      var load = new Load(new byte[1 << 19]);
      for (int round = 0; round < 12; round++) {
        paused.forEach(peer -> a.network.send(peer.id, load));
        a.network.send(healthy.id, load);
        assertEquals(a.id, healthy.next().from());
      }
      long taken = a.metric("gridfold_memory_socket_buffer_bytes") - before;
      assertTrue(taken < 16 << 20, taken + " bytes");
    } finally {
      resume.complete(null);
    }
  }

  @Test
  void anUnknownKindOfMessageIsSkipped() throws Exception {
    Peer a = new Peer("a");
    Peer b = new Peer("b");
    a.network.learn(b.id, b.address);
    a.network.send(b.id, new Unlisted(1));
    a.network.send(b.id, new Note(2));
    assertEquals(new Note(2), b.next().message());
  }

  @Test
  void aMessageToItselfIsNotCopied() throws Exception {
    Peer a = new Peer("a");
    var load = new Load(new byte[1]);
    a.network.send(a.id, load);
    assertSame(load, a.next().message());
  }

  @Test
  void garbageOnThePortEndsOnlyThatConnection() throws Exception {
    Peer a = new Peer("a");
    Peer b = new Peer("b");
    var random = new Random(2);
    for (int i = 0; i < 200; i++) {
      byte[] noise = new byte[300];
      random.nextBytes(noise);
      String start = i % 2 == 0 ? "GET / HTTP/1.1\r\n" : "GFLD\1\0\1";
      try (var socket = new Socket()) {
        socket.connect(HostPort.parse(b.address).resolve());
        socket.getOutputStream().write(start.getBytes(StandardCharsets.US_ASCII));
        socket.getOutputStream().write(noise);
      } catch (IOException hungUp) {
        // The node may close first.
      }
    }
    a.network.learn(b.id, b.address);
    a.network.send(b.id, new Note(1));
    assertNotNull(b.arrivals.poll(30, SECONDS));
  }

  @Test
  void aPeerThatTakesNoRowsIsHungUpOn() throws Exception {
    Peer a = new Peer("test", "a", freeAddress(), Map.of(new NodeId("b"), freeAddress()));
    Peer b = new Peer("b");
    b.network.learn(a.id, a.address);
    b.reach(a);
    while (b.metric("gridfold_peer_connections") > 0) {
      a.network.send(b.id, new Load(new byte[1]));
      Thread.sleep(10);
    }
    assertTrue(b.arrivals.isEmpty());
  }

  @Test
  void aPortInUseIsNamed() throws Exception {
    Peer a = new Peer("a");
    var failure = assertThrows(IOException.class, () -> new Peer("test", "b", a.address, Map.of()));
    assertTrue(failure.getMessage().contains(a.address), failure.getMessage());
  }
}
