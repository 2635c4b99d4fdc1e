package io.gridfold.http;

import static io.gridfold.http.TestNode.SPEED;
import static io.gridfold.http.TestNode.eventually;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Refusal;
import io.gridfold.api.Service;
import io.gridfold.http.socket.HttpLimits;
import io.gridfold.input.export.BackupReader;
import io.gridfold.reading.Totals;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StreamTest {
  private static final Duration LONG = Duration.ofMinutes(1);
  private static final String WATCH = SPEED + "/watch?window=10m&step=20ms";

  @AutoClose
  private final TestNode node = new TestNode(new HttpLimits(100, 20, LONG, LONG, LONG), 64 << 20);

  @BeforeEach
  void write() {
    node.write("=cmd(),1799136000000,1.5,-2,0.25\n").ok();
  }

  private static void awaitEvent(RawClient client, String words) throws IOException {
    for (int events = 0; !client.chunk().contains(words); events++) {
      assertTrue(events < 1000, "no event with " + words);
    }
  }

  @Test
  void aWatchFollowsWritesAndSaysWhenItCannot() throws IOException {
    try (RawClient client = node.connect()) {
      assertEquals("text/event-stream", client.get(WATCH).reply().header("content-type"));
      assertEquals(
          "data: " + node.get(SPEED + "/aggregate?from=now-10m&to=now").text() + "\n",
          client.chunk());
      node.write("b,1799136000000,1,2,3\n").ok();
      awaitEvent(client, "\"count\":2");
      node.service.refusal = new Refusal(Refusal.Reason.UNAVAILABLE, "no majority");
      awaitEvent(client, "event: error\ndata: {\"error\":{\"code\":\"unavailable\"");
      node.get(WATCH).refused(503, "no majority");
      node.service.refusal = null;
      awaitEvent(client, "\"count\":2");
    }
    node.get("/v1/datasets/other/watch?window=1s").refused(404, "other");
  }

  @Test
  void whileTheClocksDisagreeOnlyWhatUsesNowIsRefused() throws IOException {
    String pieces = "/pieces?level=24&pieces=0_0&";
    try (RawClient client = node.connect()) {
      client.get(WATCH).reply();
      node.service.clocksDisagree = true;
      awaitEvent(client, "the clocks disagree");
      node.get(WATCH).refused(503, "clocks");
      node.get(SPEED + pieces + "window=10m").refused(503, "clocks");
      for (String query : List.of("/aggregate?", "/grid?", "/readings?", pieces)) {
        node.get(SPEED + query + "from=now-10m").refused(503, "clocks");
        node.get(SPEED + query + "from=0&to=now/d").refused(503, "clocks");
        assertEquals(200, node.get(SPEED + query + "from=2027-01-05T07:00:00Z").status());
      }
      node.write("b,1799136000000,1,2,3\n").ok();
      node.service.clocksDisagree = false;
      awaitEvent(client, "\"count\":2");
    }
  }

  @Test
  void aWatchThatJoinsDuringATickIsNotSentThatOlderAnswer() throws Exception {
    try (RawClient first = node.connect();
        RawClient late = node.connect()) {
      first.get(WATCH).reply();
      node.service.gate = new CompletableFuture<>();
      eventually("a tick", () -> !node.service.held.isEmpty());
      node.service.gate = CompletableFuture.completedFuture(null);
      late.get(WATCH).reply();
      assertTrue(late.chunk().contains("\"cut\":2,"));

      @SuppressWarnings("unchecked")
      var tick = (CompletableFuture<Service.Answer>) node.service.held.getFirst();
      tick.complete(new Service.Answer(1, List.of(new Totals(1)), List.of(List.of()), 1));

      awaitEvent(first, "\"cut\":1,");
      assertTrue(late.chunk().contains("\"cut\":2,"));
    }
  }

  @Test
  void aQuietWatchSendsComments() throws IOException {
    try (var brisk =
            new TestNode(new HttpLimits(9, 9, Duration.ofSeconds(1), LONG, LONG), 8 << 20);
        RawClient client = brisk.connect()) {
      brisk.send("PUT", SPEED, "").ok();
      client.get(SPEED + "/watch?window=1h").reply();
      assertTrue(client.chunk().startsWith("data: "));
      assertEquals(": keep-alive\n\n", client.chunk());
    }
  }

  @Test
  void equalWatchesShareOneQueryUpToTheLimit() throws Exception {
    var clients = new ArrayList<RawClient>();
    for (int i = 0; i < 20; i++) {
      clients.add(node.connect());
      assertEquals(200, clients.getLast().get(WATCH).reply().status());
    }
    node.get(WATCH).refused(429, "20 watches");
    node.service.gate = new CompletableFuture<>();
    eventually("a tick", () -> !node.service.held.isEmpty());
    node.get("/healthz").ok();
    for (RawClient client : clients) {
      client.close();
    }
    eventually("the tick's query is cancelled", () -> node.service.held.getFirst().isCancelled());
    assertEquals(1, node.service.held.size());
    node.service.gate.complete(null);
    try (RawClient client = node.connect()) {
      assertEquals(200, client.get(WATCH).reply().status());
    }
  }

  @Test
  void aWatchThatIsNotReadIsDropped() throws Exception {
    try (var socket = new Socket()) {
      socket.setReceiveBufferSize(1024);
      socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), node.server.port()));
      socket
          .getOutputStream()
          .write(("GET " + WATCH + " HTTP/1.1\r\n\r\n").getBytes(StandardCharsets.UTF_8));
      eventually("the watch ticks", () -> node.service.queries.get() > 1);
      eventually("the watch is dropped", () -> node.server.openWatches() == 0);
    }
  }

  @Test
  void exportsCsvThatAWriteTakesBack() {
    TestNode.Reply reply = node.get(SPEED + "/readings?bbox=-3,0,3,2");
    assertEquals(TestNode.HEADER + "'=cmd(),2027-01-05T08:00:00.000Z,1.5,-2,0.25\n", reply.text());
    assertEquals("2", reply.header("Gridfold-Cut"));
    node.send("POST", "/v1/datasets/copy/readings", reply.text(), "Content-Type", "text/csv").ok();
    assertEquals(node.service.readings.get("speed"), node.service.readings.get("copy"));
    assertEquals(TestNode.HEADER, node.get(SPEED + "/readings?to=now-1d").text());
  }

  @Test
  void backsUpEveryDataset() throws IOException {
    var reader = new BackupReader(new ByteArrayInputStream(node.get("/v1/backup").bytes()));
    assertEquals(2, reader.catalog().cut());
    assertEquals("=cmd()", reader.next().orElseThrow().rows().sensor(0));
    assertEquals(Optional.empty(), reader.next());
  }

  @Test
  void aPartOfAnExportNeverLooksWhole() throws Exception {
    node.service.failingPage = 0;
    node.get(SPEED + "/readings").refused(503, "a tile is away");
    node.service.failingPage = 1;
    assertThrows(CompletionException.class, () -> node.get(SPEED + "/readings"));
    try (RawClient client = node.connect()) {
      client.get(SPEED + "/readings").reply();
      assertEquals(TestNode.HEADER + "\"THIS EXPORT BROKE OFF AND IS NOT WHOLE", client.chunk());
      assertEquals(0, client.drain());
    }
    eventually("the exports are closed", () -> node.service.openExports.get() == 0);
  }

  @Test
  void overHttp10OnlyAWholeStreamEndsWithoutAReset() throws IOException {
    node.service.exportRepeats = 500;
    for (String path : List.of(SPEED + "/readings", "/v1/backup")) {
      byte[] whole = node.get(path).bytes();
      var received = new ByteArrayOutputStream();
      try (RawClient client = node.connect()) {
        client.send("GET " + path + " HTTP/1.0\r\nConnection: keep-alive\r\n\r\n").reply();
        client.copyTo(received);
      }
      assertArrayEquals(whole, received.toByteArray());
    }
    node.service.failingPage = 400;
    try (RawClient client = node.connect()) {
      var received = new ByteArrayOutputStream();
      client.send("GET " + SPEED + "/readings HTTP/1.0\r\n\r\n").reply();
      assertThrows(SocketException.class, () -> client.copyTo(received));
      assertTrue(
          received
              .toString(StandardCharsets.UTF_8)
              .endsWith("0.25\n\"THIS EXPORT BROKE OFF AND IS NOT WHOLE"));
    }
  }

  @Test
  void onlyTheLastPieceOfAnExportEndsWithALineEnd() throws IOException {
    node.service.exportRepeats = 200;
    var pieces = new ArrayList<String>();
    try (RawClient client = node.connect()) {
      client.get(SPEED + "/readings").reply();
      for (String piece = client.chunk(); !piece.isEmpty(); piece = client.chunk()) {
        pieces.add(piece);
      }
    }
    assertEquals(201, String.join("", pieces).lines().count());
    // The seal's 12 closing rows and its last are held back too, and nothing else.
    List<String> closing = String.join("", pieces).lines().skip(201 - 13).toList();
    String end = "\n" + String.join("\n", closing) + "\n";
    assertEquals(List.of(end), pieces.stream().filter(piece -> piece.endsWith("\n")).toList());
  }

  @Test
  void anExportWaitsForItsReaderAndThenDropsIt() throws Exception {
    try (var impatient =
            new TestNode(
                new HttpLimits(9, 9, Duration.ofSeconds(5), Duration.ofMillis(300), LONG),
                64 << 20);
        RawClient client = impatient.connect()) {
      impatient
          .write(
              IntStream.range(0, 999)
                  .mapToObj(i -> i + ",1799136000000,1,2,3\n")
                  .collect(Collectors.joining()))
          .ok();
      impatient.service.exportRepeats = 1_000_000;
      assertEquals(200, client.get(SPEED + "/readings").reply().status());
      eventually("the export is closed", () -> impatient.service.openExports.get() == 0);
      assertTrue(impatient.service.pages.get() < 2000, "pages fetched: " + impatient.service.pages);
      eventually("all is given back", () -> impatient.server.memoryInUseBytes() == 0);
    }
  }
}
