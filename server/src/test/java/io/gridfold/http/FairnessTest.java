package io.gridfold.http;

import static io.gridfold.http.TestNode.SPEED;
import static io.gridfold.http.TestNode.eventually;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.http.client.Right;
import io.gridfold.http.client.Tokens;
import io.gridfold.http.exchange.Authenticator;
import io.gridfold.http.exchange.Connection;
import io.gridfold.http.exchange.HttpSettings;
import io.gridfold.http.exchange.Route;
import io.gridfold.http.exchange.Router;
import io.gridfold.http.exchange.ServerState;
import io.gridfold.http.socket.HttpLimits;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** No client keeps the others out. No time-out can pass here, so none of them is the remedy. */
class FairnessTest {
  private static final Duration NEVER = Duration.ofHours(1);
  private static final int CONNECTIONS = 200;
  private static final int WATCHES = 100;
  private static final int MEMORY_BYTES = 4 << 20;
  private static final String PAD = "-0123456789abcdef";
  private static final String GREEDY = "Authorization: Bearer greedy" + PAD + "\r\n";
  private static final String ROW = "a,1799136000000,1,2,3\n";
  private static final String WATCH = SPEED + "/watch?step=1h";

  /** How the other client differs from the greedy one. */
  enum Other {
    TOKEN,
    ADDRESS,
    FORWARDED_FOR
  }

  private final TestNode node =
      new TestNode(
          Tokens.parse(List.of("admin greedy" + PAD, "admin other" + PAD)),
          new HttpLimits(CONNECTIONS, WATCHES, NEVER, NEVER, NEVER),
          MEMORY_BYTES,
          InstantSource.fixed(TestNode.NOW));
  private final List<RawClient> clients = new ArrayList<>();

  @BeforeEach
  void createDataset() throws Exception {
    try (RawClient client = node.connect()) {
      client.send("PUT " + SPEED + " HTTP/1.1\r\n" + GREEDY + "\r\n").reply().ok();
    }
    eventually("it is closed", () -> node.server.openConnections() == 0);
  }

  @AfterEach
  void close() throws IOException {
    for (RawClient client : clients) {
      client.close();
    }
    node.close();
  }

  private RawClient connect(String from) throws IOException {
    var server = InetAddress.getLoopbackAddress();
    clients.add(
        new RawClient(new Socket(server, node.server.port(), InetAddress.getByName(from), 0)));
    return clients.getLast();
  }

  private RawClient greedy(String request, String headers) throws IOException {
    return connect("127.0.0.1").send(request + " HTTP/1.1\r\n" + GREEDY + headers + "\r\n");
  }

  private RawClient other(Other other, String request, String headers) throws IOException {
    String who =
        switch (other) {
          case TOKEN -> GREEDY.replace("greedy", "other");
          case ADDRESS -> GREEDY;
          case FORWARDED_FOR -> GREEDY + "X-Forwarded-For: 192.0.2.7\r\n";
        };
    return connect(other == Other.ADDRESS ? "127.0.0.2" : "127.0.0.1")
        .send(request + " HTTP/1.1\r\n" + who + headers + "\r\n");
  }

  private static String csvOf(int bytes) {
    return "Content-Type: text/csv\r\nContent-Length: " + bytes + "\r\n";
  }

  private TestNode.Reply write(Other other, int rows) throws IOException {
    String body = TestNode.HEADER + ROW.repeat(rows);
    return other(other, "POST " + SPEED + "/readings", csvOf(body.length())).send(body).reply();
  }

  @Test
  void strangersAtTheSameAddressTakeNoConnectionFromATokenAndLeaveTheNodeReady() throws Exception {
    RawClient idle = greedy("GET /v1/datasets", "");
    idle.reply().ok();
    for (int i = 0; i < 2 * CONNECTIONS; i++) {
      connect("127.0.0.1").get("/healthz").send("GET /heal").reply().ok();
    }
    connect("127.0.0.1").get("/readyz").reply().ok();
    for (int i = 1; i < CONNECTIONS; i++) {
      greedy("GET /v1/datasets", "").reply().ok();
    }
    idle.send("GET /v1/datasets HTTP/1.1\r\n" + GREEDY + "\r\n").reply().ok();
  }

  @Test
  void aFloodOfConnectionsLeavesAnotherAddressTimeToShowItsToken() throws Exception {
    for (int i = 0; i < CONNECTIONS; i++) {
      connect("127.0.0.1").get("/healthz").reply().ok();
    }
    RawClient slow = connect("127.0.0.2");
    for (int i = 0; i < 2 * CONNECTIONS; i++) {
      connect("127.0.0.1").get("/healthz").reply().ok();
    }
    slow.send("GET /v1/datasets HTTP/1.1\r\n" + GREEDY + "\r\n").reply().ok();
  }

  @ParameterizedTest
  @EnumSource
  void aClientWithAllConnectionsLosesAnIdleOneToAnother(Other other) throws Exception {
    RawClient watch = greedy("GET " + WATCH, "");
    assertEquals(200, watch.reply().status());
    for (int i = 1; i < CONNECTIONS; i++) {
      greedy("GET /v1/datasets", "").reply().ok();
    }
    greedy("GET /v1/datasets", "").reply().refused(429, "connections");
    other(other, "GET /v1/datasets", "").reply().ok();
    connect("127.0.0.1").get("/readyz").reply().ok();
    assertEquals(1, node.server.openWatches());
  }

  @ParameterizedTest
  @EnumSource
  void aClientWithAllWatchesLosesUpToHalfToAnother(Other other) throws Exception {
    for (int i = 0; i < WATCHES; i++) {
      assertEquals(200, greedy("GET " + WATCH, "").reply().status());
    }
    greedy("GET " + WATCH, "").reply().refused(429, "watches");
    for (int i = 0; i < WATCHES / 2; i++) {
      assertEquals(200, other(other, "GET " + WATCH, "").reply().status());
    }
    other(other, "GET " + WATCH, "").reply().refused(429, "watches");
    assertEquals(WATCHES, node.server.openWatches());
  }

  @Test
  void soDoesOneWithAllTheMemoryForWatches() throws Exception {
    String request =
        IntStream.range(0, 900)
            .mapToObj(at -> at % 90 + "," + at % 2)
            .collect(Collectors.joining(",", "GET " + WATCH + "&polygon=", ""));
    int status = 200;
    while (status == 200) {
      status = greedy(request, "").reply().status();
    }
    assertEquals(429, status);
    assertEquals(200, other(Other.TOKEN, request, "").reply().status());
  }

  @ParameterizedTest
  @EnumSource
  void stalledUploadsLeaveMemoryToAnotherClient(Other other) throws Exception {
    for (int bytes : new int[] {60_000, 4_000}) {
      boolean taken = true;
      while (taken) {
        long before = node.server.memoryInUseBytes();
        long refusals = node.counters.get("gridfold_http_overloaded_total");
        // In chunks, a body leases four times what has come, and announces nothing.
        greedy(
                "POST " + SPEED + "/readings",
                "Content-Type: text/csv\r\nTransfer-Encoding: chunked\r\n")
            .send(Integer.toHexString(bytes) + "\r\n" + "x".repeat(bytes));
        eventually(
            "it is held or refused",
            () ->
                node.server.memoryInUseBytes() >= before + bytes
                    || node.counters.get("gridfold_http_overloaded_total") > refusals);
        taken = node.counters.get("gridfold_http_overloaded_total") == refusals;
        if (!taken) {
          eventually("its lease is given back", () -> node.server.memoryInUseBytes() <= before);
        }
      }
    }
    write(other, 100).ok();
  }

  @Test
  void aStrangersPipelineTakesNoMemoryFromRequests() throws Exception {
    RawClient deaf = connect("127.0.0.1");
    deaf.send("GET /page/leaflet.js HTTP/1.1\r\n\r\n".repeat(200));
    assertEquals(200, deaf.reply().status());
    assertEquals(0, node.server.memoryInUseBytes());
  }

  @Test
  void strangersArePacedAndATokenOnTheirConnectionIsServed() throws Exception {
    int rate = 1000;
    RawClient client = connect("127.0.0.1");
    long start = System.nanoTime();
    for (int batch = 0; batch < 3 * rate / 100; batch++) {
      client.send("GET /v1/datasets HTTP/1.1\r\n\r\n".repeat(100));
      for (int i = 0; i < 100; i++) {
        assertEquals(401, client.reply().status());
      }
    }
    assertTrue(System.nanoTime() - start > 1_900_000_000L);
    client.send("GET /v1/datasets HTTP/1.1\r\n" + GREEDY + "\r\n").reply().ok();
  }

  @Test
  void aPipelineGivesWayToTheOtherConnectionsOfItsLoop() {
    HttpSettings settings = TestNode.settings(null, Tokens.NONE, MEMORY_BYTES);
    var shared = new ServerState(settings, settings.meters(), TestNode.LIMITS, node.service);
    var served = new AtomicInteger();
    Route.Endpoint counting =
        (exchange, _) -> {
          served.incrementAndGet();
          exchange.replyNoContent();
        };
    var router =
        new Router(
            new Authenticator(Tokens.NONE, settings.origins(), null, shared.audit),
            List.of(new Route(HttpMethod.GET, "/quick", Right.READ, null, counting)));
    var channel = new EmbeddedChannel();
    channel.freezeTime();
    new Connection(channel, null, shared, router).install();
    channel.writeInbound(
        Unpooled.copiedBuffer("GET /quick HTTP/1.1\r\n\r\n".repeat(100), StandardCharsets.UTF_8));
    assertTrue(served.get() < 10, served + " at once");
    for (int round = 0; round < 100; round++) {
      channel.advanceTimeBy(1, TimeUnit.MILLISECONDS);
      channel.runPendingTasks();
    }
    assertEquals(100, served.get());
    channel.finishAndReleaseAll();
  }

  /** The list of datasets takes no lease, and each client has a copy of its own. */
  @Test
  void aReplyWithNoLeaseCountsAsHeld() throws Exception {
    node.service.obstacles = Collections.nCopies(20_000, "x".repeat(110));
    greedy("GET /v1/nodes/a/may-stop", "")
        .send(("GET /v1/nodes/a/may-stop HTTP/1.1\r\n" + GREEDY + "\r\n").repeat(9));
    eventually("it is dropped", () -> node.counters.get("gridfold_http_slow_clients_total") > 0);
  }

  @Test
  void theListOfDatasetsIsNotPrintedWithoutALease() throws Exception {
    for (int i = 0; i < 20_000; i++) {
      node.service.create("d%063d".formatted(i), 0).join();
    }
    assertEquals(413, greedy("GET /v1/datasets", "").reply().status());
  }

  /** A head of this size counts as held for the client, and these would be the stalest holders. */
  @Test
  void watchesWithLongHeadsAreNotTakenForSlowClients() throws Exception {
    for (int i = 0; i < WATCHES; i++) {
      String padding = "Cookie: " + "x".repeat(15_000) + "\r\n";
      assertEquals(200, greedy("GET " + WATCH, padding).reply().status());
    }
    assertEquals(WATCHES, node.server.openWatches());
  }

  @Test
  void thoseThatHoldMostBuffersAreDroppedFirst() throws Exception {
    node.service.gate = new CompletableFuture<>();
    RawClient patient =
        other(Other.TOKEN, "GET " + SPEED + "/aggregate", "Cookie: " + "x".repeat(15_000) + "\r\n");
    eventually("the query arrives", () -> node.service.held.size() == 1);
    for (int i = 0; i < CONNECTIONS / 2; i++) {
      connect("127.0.0.1").get("/healthz").send("GET / HTTP/1.1\r\nX: " + "x".repeat(15_000));
    }
    eventually("some are dropped", () -> node.counters.get("gridfold_http_slow_clients_total") > 1);
    node.service.gate.complete(null);
    patient.reply().ok();
  }
}
