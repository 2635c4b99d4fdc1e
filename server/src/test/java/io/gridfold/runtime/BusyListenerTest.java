package io.gridfold.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.env.Meters;
import io.gridfold.env.NodeId;
import io.gridfold.http.HttpServer;
import io.gridfold.http.MemoryService;
import io.gridfold.http.TestNode;
import io.gridfold.http.client.Tokens;
import io.gridfold.runtime.transport.HostPort;
import io.gridfold.runtime.transport.PeerNetwork;
import io.gridfold.runtime.transport.PeerSettings;
import io.gridfold.runtime.transport.PeerThreads;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A busy loop makes few rounds, so it must take all the connections that wait in each. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BusyListenerTest {
  private static final int ROUNDS = 10;

  private final NettyLoop loop = new NettyLoop("main");
  private final EventLoop events = loop.events();
  private final List<Socket> clients = new ArrayList<>();

  @AfterEach
  void stop() throws IOException {
    for (Socket client : clients) {
      client.close();
    }
    events.shutdownGracefully(0, 5, SECONDS).awaitUninterruptibly();
  }

  @Test
  void theClientsPortTakesACrowdInAFewRounds() throws IOException {
    var settings = TestNode.settings(events, Tokens.NONE, 1 << 20);
    try (var server = HttpServer.start(settings, new MemoryService())) {
      assertEquals(0, leftInTheKernel(server.port(), 100));
    }
  }

  @Test
  void itStopsAtItsLimitOnSockets() throws IOException {
    var settings = TestNode.settings(events, Tokens.NONE, 1 << 20);
    try (var server = HttpServer.startForStandIn(settings, new MemoryService())) {
      assertEquals(100 - 48, leftInTheKernel(server.port(), 100));
    }
  }

  @Test
  void thePeersPortTakesACrowdUpToItsLimitOnStrangers() throws IOException {
    int port;
    try (var free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = free.getLocalPort();
    }
    String address = "127.0.0.1:" + port;
    var settings =
        new PeerSettings(
            "test",
            new NodeId("a"),
            HostPort.parse(address).resolve(),
            address,
            Map.of(),
            Map.of(),
            List.of(),
            1 << 20,
            null);
    new PeerNetwork(settings, new PeerThreads(loop, loop, Runnable::run), Meters.NONE)
        .listen((_, _, _) -> {});
    assertEquals(150 - 128, leftInTheKernel(port, 150));
  }

  /** Connects a crowd while the loop is busy, and then lets that make a few rounds. */
  private int leftInTheKernel(int port, int crowd) throws IOException {
    var busy = new CompletableFuture<Void>();
    var connected = new CompletableFuture<Void>();
    var left = new CompletableFuture<Integer>();
    events.execute(() -> {
      busy.complete(null);
      connected.join();
      afterRounds(ROUNDS, () -> left.complete(crowd - accepted(port)));
    });
    busy.join();
    for (int i = 0; i < crowd; i++) {
      clients.add(new Socket(InetAddress.getLoopbackAddress(), port));
    }
    connected.complete(null);
    return left.join();
  }

  /** Unlike a plain task, a timed one lets the loop look at its sockets first. */
  private void afterRounds(int rounds, Runnable then) {
    Runnable next = rounds == 0 ? then : () -> afterRounds(rounds - 1, then);
    var _ = events.schedule(next, 1, TimeUnit.MILLISECONDS);
    LockSupport.parkNanos(2_000_000);
  }

  /** A connection has no inode until it is accepted. */
  private static int accepted(int port) {
    String local = ":%04X".formatted(port);
    return (int)
        Stream.of("tcp", "tcp6")
            .map(name -> Path.of("/proc/net", name))
            .filter(Files::exists)
            .flatMap(BusyListenerTest::lines)
            .map(line -> line.strip().split("\\s+"))
            .filter(row -> row[1].endsWith(local) && row[3].equals("01") && !row[9].equals("0"))
            .map(row -> row[9])
            .distinct()
            .count();
  }

  private static Stream<String> lines(Path file) {
    try {
      return Files.readAllLines(file).stream();
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }
}
