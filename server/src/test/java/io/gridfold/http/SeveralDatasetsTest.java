package io.gridfold.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Refusal;
import io.gridfold.http.client.Tokens;
import io.gridfold.reading.Tags;
import java.time.InstantSource;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A write that names a list of datasets. */
class SeveralDatasetsTest {
  private static final String ALL = "speed,soc,temp";
  private static final String REPORTS =
      """
      {"sensor":"a","time":"2026-01-05T08:00:00Z","lat":52.5,"lon":13.4,"speed":10,"soc":80,"temp":21.5}
      {"sensor":"a","time":"2026-01-05T08:00:05Z","lat":52.5,"lon":13.4,"speed":14}
      {"sensor":"b","time":"2026-01-05T08:00:00Z","lat":52.5,"lon":13.4,"soc":15,"temp":null}
      """;
  private static final String LINES =
      """
      cars,sensor=a lat=52.5,lon=13.4,speed=10,soc=80i 1767600000000000000
      cars,sensor=a lat=52.5,lon=13.4,speed=14 1767600005000000000
      """;

  @AutoClose private final TestNode node = new TestNode();

  @Test
  void eachDatasetGetsItsShareAndAResendCountsOnce() {
    for (int time = 0; time < 2; time++) {
      JsonNode reply = write(ALL, "", REPORTS).ok();
      assertEquals(Set.of("datasets"), Set.copyOf(reply.propertyNames()));
      assertEquals(
          List.of("accepted", "expired", "missing", "cut"),
          List.copyOf(reply.at("/datasets/soc").propertyNames()));
      assertEquals(
          List.of("2 1", "2 1", "1 2"),
          reply
              .get("datasets")
              .valueStream()
              .map(share -> share.get("accepted") + " " + share.get("missing"))
              .toList());
      assertEquals(
          List.of("2 24", "2 95", "1 21.5"),
          List.of(totals("speed"), totals("soc"), totals("temp")));
    }
  }

  @Test
  void oneDatasetMayHaveMissingValuesToo() {
    write("speed", "", REPORTS).refused(400, "missing=zero");
    assertEquals(1, write("speed", "?missing=skip", REPORTS).ok().get("missing").asInt());
    JsonNode reply = write("speed", "?missing=zero", REPORTS).ok();
    assertFalse(reply.has("missing"));
    assertEquals("3 24", totals("speed"));
  }

  @Test
  void aBadRowOrListStoresNothing() {
    write(ALL, "", REPORTS.replace("21.5", "\"warm\"")).refused(400, "for temp");
    write("speed,soc,speed", "", REPORTS).refused(400, "repeated");
    write("speed,7up", "", REPORTS).refused(400, "must match");
    write(ALL, "?value=speed,soc", REPORTS).refused(400, "lists 2");
    assertTrue(node.service.readings.isEmpty());
    JsonNode reply = write(ALL, "?on_error=skip", REPORTS.replace("21.5", "\"warm\"")).ok();
    assertEquals(1, reply.get("rejected").asInt());
    assertEquals(Set.of("speed", "soc"), node.service.readings.keySet());
  }

  @Test
  void aRefusalOfSomeSharesIs503AndOfAllIsItself() {
    var full = new Refusal(Refusal.Reason.TOO_LARGE, "too many datasets");
    node.service.refusedWrites.put("soc", full);
    write(ALL, "", REPORTS).refused(503, "That of soc failed: too many datasets");
    write("soc,other", "", REPORTS).refused(413, "too many datasets");
    node.service.refusedWrites.put("speed", new Refusal(Refusal.Reason.UNAVAILABLE, "in doubt"));
    write("soc,speed", "", REPORTS).refused(503, "some shares may be stored");
    node.service.refusedWrites.clear();
    write(ALL, "", REPORTS).ok();
    assertEquals(List.of("2 24", "2 95"), List.of(totals("speed"), totals("soc")));
  }

  @Test
  void aDeclarationAmidTheWriteHasItReadAgainButNeverCalledUnstored() throws Exception {
    String tagged = REPORTS.replace("}", ",\"class\":\"car\"}");
    assertEquals(
        2, declareAmid("soc", "class:car", tagged).ok().at("/datasets/soc/accepted").asInt());
    declareAmid("temp", "class:bus", tagged).refused(503, "tags have just changed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/write?db=speed,soc", "/api/v2/write?bucket=speed,soc/autogen"})
  void influxPathsTakeAList(String path) {
    assertEquals(204, node.send("POST", path, LINES).status());
    assertEquals(List.of("2 24", "1 80"), List.of(totals("speed"), totals("soc")));
    var partial = node.send("POST", path, LINES.replace("14", "true").replace("=a", "=b"));
    assertEquals(422, partial.status());
    assertTrue(partial.text().contains("dropped=1; the other 2 are stored"), partial.text());
    assertEquals(204, node.send("POST", path + "&missing=zero", LINES).status());
    assertEquals("3 160", totals("soc"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"skip", "zero"})
  void aReplyCountsTheValuesThatLinesLacked(String rule) {
    var reply = node.send("POST", "/write?db=speed,charge&missing=" + rule, LINES);
    assertEquals(204, reply.status());
    assertEquals("charge=2", reply.header("Gridfold-Missing"));
  }

  @Test
  void noShareIsStoredWhileOneDatasetAwaitsItsMeasurement() {
    write("soc", "?missing=skip", REPORTS).ok();
    node.send("POST", "/api/v2/write?bucket=speed,soc", LINES)
        .refused(503, "measurements soc cars");
    assertEquals(Set.of("soc"), node.service.readings.keySet());
  }

  @Test
  void theTokenMustCoverEveryDatasetAndEveryShare() {
    String token = "a-made-up-token-that-is-long-enough-for-a-node";
    var tokens =
        Tokens.parse(List.of("write " + token + " name=fleet datasets=speed,soc area=13,52,14,53"));
    try (var secured =
        new TestNode(tokens, TestNode.LIMITS, 64 << 20, InstantSource.fixed(TestNode.NOW))) {
      String[] header = {
        "Content-Type", "application/x-ndjson", "Authorization", "Bearer " + token
      };
      secured
          .send("POST", "/v1/datasets/" + ALL + "/readings", REPORTS, header)
          .refused(403, "temp");
      String outside = REPORTS.replace("13.4,\"soc\"", "15,\"soc\"");
      secured.send("POST", "/v1/datasets/speed,soc/readings", outside, header).refused(403, "area");
      assertTrue(secured.service.readings.isEmpty());
      secured.send("POST", "/v1/datasets/speed,soc/readings", REPORTS, header).ok();
    }
  }

  @Test
  void theLimitOnRowsCountsTheReadings() {
    try (var small = new TestNode(TestNode.LIMITS, 16 << 20)) {
      String body = "sensor,time,lat,lon,v\n" + "a,1767600000000,1,2,3\n".repeat(20_000);
      String[] header = {"Content-Type", "text/csv"};
      small.send("POST", "/v1/datasets/a/readings?value=v", body, header).ok();
      small
          .send("POST", "/v1/datasets/a,b,c,d,e,f,g,h/readings?value=v,v,v,v,v,v,v,v", body, header)
          .refused(413, "send it in parts");
    }
  }

  private TestNode.Reply declareAmid(String dataset, String tags, String body) throws Exception {
    node.service.held.clear();
    node.service.gate = new CompletableFuture<>();
    var reply = CompletableFuture.supplyAsync(() -> write(ALL, "", body));
    TestNode.eventually("its shares wait", () -> node.service.held.size() == 3);
    node.service.declared.put(dataset, Tags.parse(tags));
    node.service.gate.complete(null);
    return reply.get();
  }

  private TestNode.Reply write(String datasets, String query, String body) {
    return node.send(
        "POST",
        "/v1/datasets/" + datasets + "/readings" + query,
        body,
        "Content-Type",
        "application/x-ndjson");
  }

  private String totals(String dataset) {
    JsonNode window = node.get("/v1/datasets/" + dataset + "/aggregate").ok().at("/windows/0");
    return window.get("count") + " " + window.get("sum");
  }
}
