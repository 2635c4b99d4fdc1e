package io.gridfold.http.client;

import static io.gridfold.http.TestNode.SPEED;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Refusal;
import io.gridfold.http.MemoryService;
import io.gridfold.http.RawClient;
import io.gridfold.http.TestNode;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The log of who did what, and the metrics by token and dataset. */
class AuditTest {
  private static final String PAD = "-0123456789abcdef";
  private static final String OPS = "admin ops" + PAD + " name=ops";
  private static final String BY_OPS = "token=ops client=127.0.0.1 ";

  @AutoClose
  private final TestNode node =
      new TestNode(
          Tokens.parse(List.of(OPS, "read city" + PAD + " name=city datasets=speed")),
          TestNode.LIMITS,
          64 << 20,
          InstantSource.fixed(TestNode.NOW));

  private static String[] as(String who) {
    return new String[] {"Authorization", "Bearer " + who + PAD, "Content-Type", "text/csv"};
  }

  /** A search of all of them counts as 300 ms. */
  @BeforeEach
  void write() {
    String rows =
        IntStream.range(0, 300)
            .mapToObj(i -> "van-4711,1799136000000,1," + i / 10.0 + ",3\n")
            .collect(Collectors.joining());
    node.send("POST", SPEED + "/readings", TestNode.HEADER + rows, as("ops")).ok();
  }

  @AfterEach
  void noLineHoldsATokenOrASensor() {
    node.server.sumUp();
    node.log.forEach(line -> assertFalse(line.matches("(?s).*(0123456789|van-|\n).*"), line));
  }

  private List<String> lines(String words) {
    return node.log.stream().filter(line -> line.contains(words)).toList();
  }

  @Test
  void eachDeedHasOneLineWithItsTokenAndClient() {
    node.get(SPEED + "/readings?bbox=0,0,2,2", as("ops"));
    node.get("/v1/backup", as("ops"));
    node.send("POST", "/v1/restores?cut=2&datasets=1", "", as("ops")).ok();
    node.send("PUT", SPEED + "/retention", "{\"retention\":\"1m\"}", as("ops")).ok();
    node.send("POST", "/v1/nodes/a%0Ab/drain", "", as("ops")).ok();
    node.send("POST", "/v1/bootstrap", "", as("ops")).ok();
    node.send("DELETE", SPEED, "", as("ops")).ok();
    assertEquals(
        """
        began an export at cut 2: GET /v1/datasets/speed/readings?bbox=0,0,2,2
        began a backup at cut 2: GET /v1/backup
        began to restore a backup: cut=2 datasets=1
        asked to set the retention of dataset speed to 60000ms: done at cut 3
        asked to drain node "a?b": done at cut 4
        asked to found a cluster: done as cluster 00c0ffee00c0ffee
        asked to delete dataset speed: done at cut 5
        """
            .lines()
            .map(BY_OPS::concat)
            .toList(),
        node.log);
  }

  @Test
  void aDeletionIsLoggedThoughItsClientHasGoneOrItsOutcomeIsUnknown() throws Exception {
    node.service.gate = new CompletableFuture<>();
    try (RawClient client = node.connect()) {
      client.send("DELETE " + SPEED + " HTTP/1.1\r\nAuthorization: Bearer ops" + PAD + "\r\n\r\n");
      TestNode.eventually("it is asked", () -> !node.service.held.isEmpty());
      node.server.use(Tokens.parse(List.of("admin new" + PAD + " name=new")));
      client.drain();
    }
    node.service.gate.complete(null);
    TestNode.eventually("it is logged", () -> !lines(BY_OPS + "asked to delete").isEmpty());
    node.service.refusal = new Refusal(Refusal.Reason.UNAVAILABLE, "no majority");
    node.send("DELETE", "/v1/datasets/jams", "", as("new")).refused(503, "majority");
    assertEquals(1, lines("delete dataset jams: not confirmed").size());
  }

  @Test
  void aChangeOfTokensNamesThem() {
    node.server.use(Tokens.parse(List.of(OPS + " rate=5/s", "write feed" + PAD)));
    assertEquals(
        List.of(
            "Took the changed tokens: changed token=ops (read,write,export,admin name=ops rate=5/s);"
                + " added token=line-2 (write); revoked token=city."),
        node.log);
  }

  @Test
  void aProxysClientIsNamedOnlyByAnAddress() {
    for (String header : List.of("10.1.1.1, 192.0.2.7", "ops" + PAD, "::1%ops" + PAD)) {
      node.get("/v1/backup", "Authorization", "Bearer ops" + PAD, "X-Forwarded-For", header);
    }
    assertEquals(1, lines(BY_OPS + "forwarded_for=192.0.2.7 began").size());
    assertEquals(2, lines(BY_OPS + "began").size());
  }

  @Test
  void refusalsAreSummedUpAndNoneIsLost() {
    for (int i = 0; i < 100; i++) {
      node.get("/metrics", as("wrong" + i)).refused(401, "");
      node.get("/v1/datasets/other" + i + "/aggregate", as("city")).refused(403, "");
      node.send("POST", SPEED + "/readings", TestNode.HEADER + "van-4711,x\n", as("ops"))
          .refused(400, "");
    }
    node.server.sumUp();
    assertTrue(node.log.size() < 30, node.log.toString());
    for (String line :
        List.of(
            "token=\\(unknown\\) client=127.0.0.1 was refused: (\\d+) unauthorized \\(401\\)",
            "token=city client=127.0.0.1 was refused: (\\d+) forbidden \\(403\\)",
            BY_OPS + "was refused: (\\d+) bad_row \\(400\\)")) {
      assertEquals(
          100,
          Pattern.compile(line)
              .matcher(String.join("\n", node.log))
              .results()
              .mapToInt(found -> Integer.parseInt(found.group(1)))
              .sum(),
          line);
    }
    assertEquals(100, node.counters.get("gridfold_token_refusals_total[city, , forbidden]"));
    assertEquals(100, node.counters.get("gridfold_token_refusals_total[ops, speed, bad_row]"));
  }

  @Test
  void aFewSlowQueriesAreLoggedAndTheCostliestOfTheRest() {
    for (int i = 0; i < 30; i++) {
      node.get(SPEED + "/grid?cols=2&rows=5&bbox=0,0," + (i == 20 ? 30 : 24.9) + ",2", as("city"))
          .ok();
    }
    node.server.sumUp();
    List<String> slow = lines("token=city client=127.0.0.1 made a slow query: GET " + SPEED);
    assertTrue(slow.size() < 15, slow.toString());
    assertTrue(
        slow.getFirst()
            .matches(".*bbox=0,0,24.9,2 took_ms=\\d+ search_ms=250 parts=10 outcome=answered"),
        slow.getFirst());
    assertEquals(1, lines("search_ms=300").size(), slow.toString());
  }

  @Test
  void deletedDatasetsAreForgottenOnceThereAreMany() throws Exception {
    node.get(SPEED + "/aggregate", as("ops")).ok();
    for (int i = 0; i < 1001; i++) {
      String dataset = "/v1/datasets/d" + i;
      node.send(
              "POST", dataset + "/readings", TestNode.HEADER + "a,1799136000000,1,2,3\n", as("ops"))
          .ok();
      node.get(dataset + "/aggregate?bbox=x", as("ops")).refused(400, "");
      node.send("DELETE", dataset, "", as("ops")).ok();
    }
    node.server.sumUp();
    for (String name : List.of("requests_total[ops, d0]", "refusals_total[ops, d0, bad_request]")) {
      TestNode.eventually(name, () -> node.counters.get("gridfold_token_" + name) == 0);
    }
    assertEquals(2, node.counters.get("gridfold_token_requests_total[ops, speed]"));
  }

  @Test
  void metricsGoByTokenAndByTheDatasetsThatExist() {
    node.get(SPEED + "/aggregate?bbox=0,0,0.4,2", as("city")).ok();
    node.get(SPEED + "/aggregate?bbox=x", as("city")).refused(400, "");
    node.get("/v1/datasets/absent/aggregate", as("ops")).refused(404, "");
    node.send("POST", "/v1/datasets/absent/readings", "", as("ops")).ok();
    node.get("/metrics", as("ops"));
    assertEquals(2, node.counters.get("gridfold_token_requests_total[city, speed]"));
    assertEquals(1, node.counters.get("gridfold_token_refusals_total[city, speed, bad_request]"));
    assertEquals(
        5 * MemoryService.ROW_NANOS,
        node.counters.get("gridfold_token_search_seconds_total[city, speed]"));
    assertEquals(1, node.counters.get("gridfold_token_requests_total[ops, speed]"));
    assertEquals(2, node.counters.get("gridfold_token_requests_total[ops, ]"));
  }
}
