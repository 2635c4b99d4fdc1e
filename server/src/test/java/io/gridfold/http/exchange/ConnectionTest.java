package io.gridfold.http.exchange;

import static io.gridfold.http.TestNode.SPEED;
import static io.gridfold.http.TestNode.eventually;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.http.RawClient;
import io.gridfold.http.TestNode;
import io.gridfold.http.socket.HttpLimits;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class ConnectionTest {
  private static final String BODY = TestNode.HEADER + "a,1799136000000,1,2,3\n";
  private static final String LENGTH = "Content-Length: " + BODY.length();
  private static final Duration LONG = Duration.ofMinutes(1);

  @AutoClose private final TestNode node = new TestNode(TestNode.LIMITS, 8 << 20);

  @Test
  void answersPipelinedRequestsInOrder() throws Exception {
    node.service.gate = new CompletableFuture<>();
    try (RawClient client = node.connect()) {
      client.post(LENGTH).send(BODY);
      for (int i = 0; i < 300; i++) {
        client.get(SPEED + "/aggregate?from=" + Instant.ofEpochMilli(i)).get("/nothing" + i);
      }
      node.service.gate.complete(null);
      client.reply().ok();
      for (int i = 0; i < 300; i++) {
        JsonNode window = client.reply().ok().at("/windows/0");
        assertEquals(i, Instant.parse(window.get("from").asString()).toEpochMilli());
        assertEquals(1, window.get("count").asInt());
        client.reply().refused(404, "/nothing" + i);
      }
    }
    eventually("all memory is free", () -> node.server.memoryInUseBytes() == 0);
  }

  @Test
  void asksForABodyOnlyIfItWantsIt() throws IOException {
    try (RawClient client = node.connect()) {
      assertEquals(100, client.post(LENGTH + "\r\nExpect: 100-continue").reply().status());
      client.send(BODY).reply().ok();
      client.post("Content-Length: 99999999\r\nExpect: 100-continue").reply().refused(413, "limit");
      assertEquals(0, client.drain());
    }
  }

  @Test
  void keepsTheConnectionAfterARefusalAndTakesChunks() throws IOException {
    try (RawClient client = node.connect()) {
      client.post(LENGTH + "\r\nContent-Encoding: br").reply().refused(415, "br");
      client.send(BODY).post("Transfer-Encoding: chunked");
      for (int i = 0; i < BODY.length(); i++) {
        client.send("1\r\n" + BODY.charAt(i) + "\r\n");
      }
      assertEquals(1, client.send("0\r\n\r\n").reply().ok().get("accepted").asInt());
      client.send("GET /healthz HTTP/1.0\r\n\r\n").reply().ok();
      assertEquals(0, client.drain());
    }
  }

  @Test
  void storesNothingOfABodyThatBreaksOff() throws Exception {
    try (RawClient client = node.connect()) {
      client
          .post("Transfer-Encoding: chunked")
          .send(Integer.toHexString(BODY.length()) + "\r\n" + BODY + "\r\nzz\r\n");
      client.reply().refused(400, "HTTP");
    }
    try (RawClient client = node.connect()) {
      client.post(LENGTH + "0").send(BODY);
      eventually("the body is held", () -> node.server.memoryInUseBytes() > 0);
    }
    eventually("all memory is free", () -> node.server.memoryInUseBytes() == 0);
    assertEquals(Map.of(), node.service.readings);
  }

  @Test
  void refusesLongLinesLongHeadersAndBrokenEscapes() throws IOException {
    node.get("/?" + "x".repeat(9000)).refused(414, "8192");
    node.get("/healthz", "Cookie", "x".repeat(17_000)).refused(431, "16384");
    try (RawClient client = node.connect()) {
      client.get(SPEED + "/aggregate?from=%zz").reply().refused(400, "escape");
      client.post(LENGTH + "\r\nExpect: magic").send(BODY).reply().refused(417, "100-continue");
    }
  }

  @Test
  void cancelsAQueryButNotAWriteWhenTheClientGoes() throws Exception {
    node.service.gate = new CompletableFuture<>();
    try (RawClient writer = node.connect()) {
      writer.post(LENGTH).send(BODY);
      eventually("the write arrives", () -> node.service.held.size() == 1);
      Thread.sleep(Connection.HALF_CLOSE.multipliedBy(2));
    }
    try (RawClient reader = node.connect()) {
      reader.get(SPEED + "/aggregate");
      eventually("the query arrives", () -> node.service.held.size() == 2);
      Thread.sleep(Connection.HALF_CLOSE.multipliedBy(2));
    }
    eventually("the query is cancelled", () -> node.service.held.getLast().isCancelled());
    assertFalse(node.service.held.getFirst().isDone());
    assertTrue(node.server.memoryInUseBytes() > 0);
    node.service.gate.complete(null);
    eventually("all memory is free", () -> node.server.memoryInUseBytes() == 0);
  }

  @Test
  void answersAClientThatShutsItsSendingSide() throws Exception {
    node.service.gate = new CompletableFuture<>();
    try (RawClient client = node.connect()) {
      client.post(LENGTH).send(BODY).get(SPEED + "/aggregate").get(SPEED + "/readings").endInput();
      eventually("the write arrives", () -> node.service.held.size() == 1);
      node.service.gate.complete(null);
      assertEquals(1, client.reply().ok().get("accepted").asInt());
      assertEquals(1, client.reply().ok().at("/windows/0/count").asInt());
      assertEquals(200, client.reply().status());
      assertEquals(2, client.chunk().lines().count());
      assertEquals("", client.chunk());
      assertEquals(0, client.drain());
    }
    node.service.gate = new CompletableFuture<>();
    try (RawClient late = node.connect()) {
      late.post(LENGTH).send(BODY);
      Thread.sleep(Connection.HALF_CLOSE.multipliedBy(2));
      late.endInput();
      Thread.sleep(Connection.HALF_CLOSE);
      node.service.gate.complete(null);
      late.reply().ok();
    }
    eventually("all are closed", () -> node.server.openConnections() == 0);
  }

  @Test
  void sendsSuchAClientMoreThanItsSocketHolds() throws Exception {
    node.write("a,1799136000000,1,2,3\n").ok();
    node.service.exportRepeats = 200_000;
    node.service.gate = new CompletableFuture<>();
    try (RawClient client = node.connect()) {
      // A change goes on however late the end of input is noticed.
      client.post(LENGTH).send(BODY).get(SPEED + "/readings").endInput();
      eventually("the write arrives", () -> !node.service.held.isEmpty());
      Thread.sleep(Connection.HALF_CLOSE);
      node.service.gate.complete(null);
      client.reply().ok();
      assertEquals(200, client.reply().status());
      Thread.sleep(1000);
      long bytes = 0;
      for (String chunk = client.chunk(); !chunk.isEmpty(); chunk = client.chunk()) {
        bytes += chunk.length();
      }
      assertTrue(bytes > 6 << 20, bytes + " bytes");
    }
  }

  @Test
  void refusesABodyWhoseEndIsMissingOrUnknown() throws IOException {
    try (RawClient cut = node.connect();
        RawClient unsized = node.connect()) {
      cut.post(LENGTH + "0").send(BODY).endInput().reply().refused(400, "before its body");
      unsized.post("Accept: */*").send(BODY).reply().refused(400, "Content-Length");
    }
    assertEquals(Map.of(), node.service.readings);
  }

  @Test
  void refusesABodyThatNothingWouldRead() throws IOException {
    node.send("POST", SPEED + "/readings", BODY, "Content-Type", "text/csv").ok();
    node.send("DELETE", SPEED, "{\"to\": \"now-1d\"}").refused(400, "no filter");
    node.send("PUT", "/v1/datasets/other", BODY).refused(400, "POST .../readings");
    node.send("GET", SPEED + "/aggregate", "bbox=3,3,4,4").refused(400, "in the URL");
    node.send("POST", "/v1/nodes/a/drain", "{}").refused(400, "no body");
    node.send("POST", "/v1/nodes//drain", "").refused(404, "nothing at");
    node.send("PUT", SPEED + "/retention", "{\"retention\": null, \"retention\": \"1s\"}")
        .refused(400, "must be");
    String delete = "DELETE " + SPEED + " HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
    try (RawClient client = node.connect()) {
      client.send(delete + "2\r\n{}\r\n0\r\n\r\n").reply().refused(400, "no body");
      assertEquals(List.of("speed"), List.copyOf(node.service.readings.keySet()));
      client.send(delete + "0\r\n\r\n").reply().ok();
    }
    assertEquals(Map.of(), node.service.readings);
  }

  @Test
  void refusesWritesWhileItsMemoryIsFull() throws Exception {
    String rows = "a,1799136000000,1,2,3\n".repeat(7500);
    node.write(rows.repeat(32)).refused(413, "--memory");
    node.service.gate = new CompletableFuture<>();
    var waiting = new ArrayList<RawClient>();
    for (int i = 0; i < 5; i++) {
      waiting.add(
          node.connect()
              .post("Content-Length: " + (TestNode.HEADER + rows).length())
              .send(TestNode.HEADER + rows));
      eventually("the write arrives", () -> node.service.held.size() == waiting.size());
    }
    node.write(rows).refused(429, "memory");
    node.service.gate.complete(null);
    for (RawClient client : waiting) {
      client.reply().ok();
      client.close();
    }
    node.write(rows).ok();
  }

  @Test
  void timesOutSlowAndIdleClients() throws Exception {
    Duration brief = Duration.ofMillis(300);
    try (var impatient =
            new TestNode(new HttpLimits(9, 9, brief, LONG, Duration.ofSeconds(2)), 8 << 20);
        RawClient head = impatient.connect();
        RawClient body = impatient.connect();
        RawClient idle = impatient.connect()) {
      head.send("GET /healthz HT");
      body.post(LENGTH).send("sensor");
      head.reply().refused(408, "too slowly");
      body.reply().refused(408, "too slowly");
      assertEquals(0, idle.drain());
    }
  }

  @Test
  void refusesAConnectionTooMany() throws Exception {
    try (var small = new TestNode(new HttpLimits(1, 1, LONG, LONG, LONG), 8 << 20);
        RawClient first = small.connect()) {
      first.get("/v1/datasets").reply().ok();
      small.get("/v1/datasets").refused(429, "1 connections");
      first.get("/v1/datasets").reply().ok();
    }
  }

  @Test
  void answersProbesHoweverManyClientsWait() throws Exception {
    var crowd = new ArrayList<RawClient>();
    try (var small = new TestNode(new HttpLimits(1, 1, Duration.ofHours(1), LONG, LONG), 8 << 20)) {
      crowd.add(small.connect());
      crowd.getFirst().get("/v1/datasets").reply().ok();
      for (int i = 0; i < 4 * HttpLimits.EXCESS_CONNECTIONS; i++) {
        crowd.add(small.connect());
      }
      small.get("/healthz").ok();
      assertEquals("up 1\n", small.get("/metrics").text());
      small.get("/readyz").ok();
      eventually(
          "the oldest in excess are closed",
          () -> small.server.openConnections() <= 1 + HttpLimits.EXCESS_CONNECTIONS);
      crowd.getFirst().get("/v1/datasets").reply().ok();
    } finally {
      for (RawClient client : crowd) {
        client.close();
      }
    }
  }

  @Test
  void leavesHalfOfTheFilesToTheNode() {
    assertEquals(2048, HttpLimits.of(1 << 30, 4096).sockets());
    assertEquals(20_000, HttpLimits.of(1 << 30, 131_072).connections());
    assertThrows(IllegalArgumentException.class, () -> HttpLimits.of(1 << 30, 256));
  }

  @Test
  void finishesARequestInFlightWhenItCloses() throws Exception {
    node.service.gate = new CompletableFuture<>();
    CompletableFuture<Void> closed;
    try (RawClient busy = node.connect();
        RawClient idle = node.connect()) {
      idle.get("/healthz").reply().ok();
      busy.post(LENGTH).send(BODY);
      eventually("the write arrives", () -> node.service.held.size() == 1);
      closed = CompletableFuture.runAsync(node.server::close, task -> new Thread(task).start());
      assertEquals(0, idle.drain());
      node.service.gate.complete(null);
      busy.reply().ok();
    }
    closed.join();
  }

  @Test
  void survivesMangledRequests() throws Exception {
    var random = new SplittableRandom(6);
    String whole =
        "POST "
            + SPEED
            + "/readings?tz=UTC HTTP/1.1\r\nHost: localhost\r\nOrigin: http://localhost\r\nContent-Type: text/csv\r\nConnection: close\r\n"
            + LENGTH
            + "\r\n\r\n"
            + BODY;
    for (int round = 0; round < 1000; round++) {
      var text = new StringBuilder(whole);
      for (int edits = random.nextInt(1, 4); edits > 0; edits--) {
        int at = random.nextInt(text.length());
        text.replace(at, at + random.nextInt(3), String.valueOf((char) random.nextInt(256)));
      }
      try (RawClient client = node.connect()) {
        int status = client.send(text + "\r\n".repeat(3000)).reply().status();
        assertTrue(status < 500, status + " for " + text);
      }
    }
    eventually("all memory is free", () -> node.server.memoryInUseBytes() == 0);
  }
}
