package io.gridfold.http;

import static io.gridfold.http.TestNode.SPEED;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.http.client.RateLimit;
import io.gridfold.http.client.Tokens;
import java.io.IOException;
import java.time.InstantSource;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RateTest {
  private static final long SECOND = 1_000_000_000;
  private static final String PAD = "-0123456789abcdef";
  private static final String[] FLOOD = {
    "Authorization", "Bearer flood" + PAD, "Content-Type", "application/json"
  };
  private static final String[] ADMIN = {"Authorization", "Bearer admin" + PAD};

  @AutoClose
  private final TestNode node =
      new TestNode(
          tokens("rate=1/s"), TestNode.LIMITS, 256 << 20, InstantSource.fixed(TestNode.NOW));

  private static Tokens tokens(String options) {
    return Tokens.parse(List.of("admin admin" + PAD, "read flood" + PAD + " " + options));
  }

  @BeforeEach
  void createDataset() {
    node.send("PUT", SPEED, "", ADMIN).ok();
  }

  @Test
  void aFloodGetsItsRateAndOneSecondsSavings() {
    var limit = new RateLimit(200, Long.MAX_VALUE - 100 * SECOND);
    long start = Long.MAX_VALUE - SECOND;
    long admitted =
        IntStream.range(0, 100_000).filter(i -> limit.admit(start + i * 100_000L) == 0).count();
    assertEquals(200 + 10 * 200, admitted);
  }

  @Test
  void threadsShareOneRate() {
    var limit = new RateLimit(5000, 0);
    assertEquals(
        5001, IntStream.range(0, 100_000).parallel().filter(_ -> limit.admit(0) == 0).count());
  }

  @Test
  void ofLargeRequestsThatWereAdmittedTogetherOneRunsUpTheDebt() {
    var limit = new RateLimit(1, 0);
    assertEquals(List.of(0L, 0L, SECOND), List.of(limit.admit(0), limit.admit(0), limit.admit(0)));
    assertEquals(0, limit.charge(40, 0));
    assertEquals(41 * SECOND, limit.charge(40, 0));
    assertEquals(1, limit.admit(41 * SECOND - 1));
    assertEquals(0, limit.admit(41 * SECOND));
  }

  @ParameterizedTest
  @CsvSource({
    "GET, /grid?cols=256&rows=256, 656",
    "GET, /aggregate?from=now-10000s&to=now&step=1s, 100",
    "POST, /aggregate?from=now-10000s&to=now&step=1s, 300"
  })
  void aLargeRequestIsAnsweredAndThenPaidFor(String method, String query, int cost) {
    String point =
        """
        {"type":"Feature","properties":{"radius":9},"geometry":{"type":"Point","coordinates":[1,2]}}
        """;
    String body =
        "{\"type\":\"FeatureCollection\",\"features\":[%s,%s,%s]}".formatted(point, point, point);
    long start = System.nanoTime();
    node.send(method, SPEED + query, method.equals("POST") ? body : "", FLOOD).ok();
    node.server.use(tokens("name=renamed rate=1/s"));
    assertDebt(cost - 1, start);
    assertEquals(1, node.service.queries.get());
    assertEquals(0, node.counters.get("gridfold_http_overloaded_total"));
    node.get(SPEED + "/aggregate", ADMIN).ok();
    node.server.use(tokens("rate=2/s"));
    node.get(SPEED + "/aggregate", FLOOD).ok();
  }

  @ParameterizedTest
  @CsvSource({"5, 21", "500, 80"})
  void piecesCostTheirSearchAndNeverMoreThanTheirCells(int rows, int debt) {
    String csv =
        IntStream.range(0, rows)
            .mapToObj(row -> row + ",1799136000000,1,2,3\n")
            .collect(Collectors.joining("", TestNode.HEADER, ""));
    node.send("POST", SPEED + "/readings", csv, ADMIN[0], ADMIN[1], "Content-Type", "text/csv")
        .ok();
    long start = System.nanoTime();
    node.get(SPEED + "/pieces?level=24&pieces=0_0,1_0", FLOOD).ok();
    assertDebt(debt, start);
  }

  /** What is left of it, after the time that the test took. */
  private void assertDebt(int seconds, long startNanos) {
    TestNode.Reply refusal = node.get(SPEED + "/aggregate", FLOOD);
    refusal.refused(429, "1/s");
    assertEquals("rate_limited", refusal.json().at("/error/code").asString());
    long left = Long.parseLong(refusal.header("retry-after"));
    long passed = (System.nanoTime() - startNanos) / SECOND;
    assertTrue(left <= seconds && left >= seconds - passed, "debt: " + left);
  }

  @Test
  void aWriteInDebtStoresNothingAndItsConnectionGoesOn() throws IOException {
    String options = " flood" + PAD + " rate=1/s";
    node.server.use(Tokens.parse(List.of("read" + options, "write" + options)));
    node.get(SPEED + "/grid?cols=256&rows=256", FLOOD).ok();
    String body = TestNode.HEADER + "a,1799136000000,1,2,3\n";
    try (RawClient client = node.connect()) {
      client.post("Authorization: " + FLOOD[1] + "\r\nContent-Length: " + body.length());
      client.send(body + "GET /healthz HTTP/1.1\r\n\r\n").reply().refused(429, "1/s");
      client.reply().ok();
    }
    assertEquals(0, node.service.readings.get("speed").size());
  }

  @Test
  void anOpenWatchIsHeldToARateThatItsTokenIsGivenLater() throws IOException {
    node.server.use(tokens(""));
    try (RawClient watch = node.connect()) {
      watch.send(
          "GET " + SPEED + "/watch?step=10ms HTTP/1.1\r\nAuthorization: " + FLOOD[1] + "\r\n\r\n");
      assertEquals(200, watch.reply().status());
      node.server.use(tokens("rate=1/s"));
      int events = 0;
      while (!watch.chunk().contains("rate_limited")) {
        assertTrue(++events < 1000, "it was never refused");
      }
      for (events = 0; !watch.chunk().startsWith("data: "); events++) {
        assertTrue(events < 1000, "it never went on");
      }
    }
  }
}
