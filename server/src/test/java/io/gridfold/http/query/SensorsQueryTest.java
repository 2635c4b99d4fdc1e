package io.gridfold.http.query;

import static io.gridfold.http.TestNode.SPEED;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.http.TestNode;
import io.gridfold.http.client.Tokens;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Tags;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.InstantSource;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * {@code sensor=} and {@code sensors}, over seven readings whose answers were worked out by hand.
 */
class SensorsQueryTest {
  private static final String B = "13.39,52.49,13.42,52.51";
  private static final String JSON = "application/json";

  @AutoClose private final TestNode node = new TestNode();

  @BeforeEach
  void write() {
    node.write(
            """
            a,2026-01-05T08:00:00Z,52.5,13.40,10
            a,2026-01-05T08:00:05Z,52.5,13.41,14
            a,2026-01-05T08:00:10Z,52.5,13.46,60
            b,2026-01-05T08:00:00Z,52.5,13.46,90
            b,2026-01-05T08:00:05Z,52.5,13.41,20
            b,2026-01-05T08:00:05Z,52.5,13.41,22
            c,2026-01-05T08:00:00Z,52.5,13.40,0
            """)
        .ok();
  }

  private static String rows(JsonNode reply) {
    return reply
        .required("sensors")
        .valueStream()
        .map(row ->
            "%s %s %s %s"
                .formatted(
                    row.get("sensor").asString(),
                    row.get("count"),
                    row.get("sum"),
                    row.at("/last/value")))
        .collect(Collectors.joining("; "));
  }

  private TestNode.Reply post(String parameters, String body) {
    return node.send("POST", SPEED + "/sensors?" + parameters, body, "Content-Type", JSON);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "format=json|3|a 3 84 60; b 3 132 22; c 1 0 0",
        "bbox=" + B + "|3|a 2 24 14; b 2 42 22; c 1 0 0",
        "last_in=" + B + "|2|b 3 132 22; c 1 0 0",
        "last_in=13.45,52,-170,53|1|a 3 84 60",
        "sensor=c&sensor=a&sensor=nobody&sensor=a|2|a 3 84 60; c 1 0 0",
        "max_value=20&to=2026-01-05T08:00:10Z|3|a 2 24 14; b 1 20 20; c 1 0 0",
        "circle=13.46,52.5,100|2|a 1 60 60; b 1 90 90",
        "order=-max&limit=1|3|b 3 132 22",
        "order=-sensor&limit=2|3|c 1 0 0; b 3 132 22",
        "order=-count|3|a 3 84 60; b 3 132 22; c 1 0 0",
        "order=count|3|c 1 0 0; a 3 84 60; b 3 132 22",
        "order=-avg|3|b 3 132 22; a 3 84 60; c 1 0 0",
        "order=min&limit=2|3|c 1 0 0; a 3 84 60",
        "order=time|3|c 1 0 0; b 3 132 22; a 3 84 60",
        "order=-value&limit=2|3|a 3 84 60; b 3 132 22",
        "sensor=nobody|0|''"
      })
  void eachSensorGetsARow(String parameters, int matched, String expected) {
    JsonNode reply = node.get(SPEED + "/sensors?" + parameters).ok();
    assertEquals(expected, rows(reply));
    assertEquals(matched, reply.required("matched").asInt());
  }

  @Test
  void theLastIsTheLatestThenTheFurthestNorthThenEast() {
    node.write(
            "d,5000000000000,-1,-2,9\nd,5000000000000,-1,1,1\nd,5000000000000,-2,3,9\n"
                .replace("5000000000000", "2026-01-05T09:00:00Z"))
        .ok();
    assertEquals(
        "{\"sensor\":\"d\",\"count\":3,\"sum\":19,\"avg\":6.333333333333333,\"min\":1,\"max\":9,\"last\":{\"time\":\"2026-01-05T09:00:00.000Z\",\"lat\":-1,\"lon\":1,\"value\":1,\"tags\":{}}}",
        node.get(SPEED + "/sensors?sensor=d").ok().at("/sensors/0").toString());
  }

  @Test
  void inCsvAnIdStaysText() {
    node.write("\"=1,2\",2026-01-05T08:00:00Z,1,2,3\n").ok();
    TestNode.Reply reply = node.get(SPEED + "/sensors?format=csv&limit=2");
    assertEquals(
        """
        sensor,count,sum,avg,min,max,time,lat,lon,value
        "'=1,2",1,3,3.0,3,3,2026-01-05T08:00:00.000Z,1,2,3
        a,3,84,28.0,10,60,2026-01-05T08:00:10.000Z,52.5,13.46,60
        """,
        reply.text());
    assertFalse(reply.header("Gridfold-Cut").isEmpty());
  }

  @Test
  void everyQueryTakesChosenSensors() {
    String chosen = "?sensor=a&sensor=c";
    JsonNode window =
        node.get(SPEED + "/aggregate" + chosen + "&with=sensors").ok().at("/windows/0");
    assertEquals(
        "4 84 2", window.get("count") + " " + window.get("sum") + " " + window.get("sensors"));
    assertEquals(4, node.get(SPEED + "/aggregate" + chosen).ok().at("/windows/0/count").asInt());
    assertEquals(84, node.get(SPEED + "/grid" + chosen).ok().at("/cells/0/sum").asInt());
    assertEquals(5, node.get(SPEED + "/readings" + chosen).text().lines().count());
    node.get(SPEED + "/pieces?level=0&pieces=0_0&sensor=a").refused(400, "unknown parameter");
    node.send(
            "POST",
            SPEED + "/readings?sensor=a&sensor=b",
            TestNode.HEADER,
            "Content-Type",
            "text/csv")
        .refused(400, "more than once");
  }

  @Test
  void aBodyMayChooseTenThousand() throws IOException {
    String many =
        IntStream.range(2, 10_000).mapToObj(Integer::toString).collect(Collectors.joining(","));
    String body = "{\"sensors\": [\"c\", " + many + ", \"b\"]}";
    assertEquals("b 2 42 22; c 1 0 0", rows(post("bbox=" + B, body).ok()));
    byte[] packed = TestNode.gzip(body.getBytes(StandardCharsets.UTF_8));
    assertEquals(
        200,
        node.send(
                "POST",
                SPEED + "/sensors",
                packed,
                "Content-Type",
                JSON,
                "Content-Encoding",
                "gzip")
            .status());
    post("", body.replace("[", "[1,")).refused(413, "10000 sensors");
    post("sensor=a", body).refused(400, "unknown parameter");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "[\"a\"]",
        "{}",
        "{\"sensors\":[]}",
        "{\"sensors\":\"a\"}",
        "{\"sensors\":[null]}",
        "{\"sensors\":[1.5]}",
        "{\"sensors\":[\"\"]}",
        "{\"sensors\":[\"\\ud800\"]}",
        "{\"sensors\":[\"a\"],\"limit\":1}",
        "{\"sensors\":[\"a\"]}{}",
        "{\"sensors\":[\"a\""
      })
  void anyOtherBodyIsRefused(String body) {
    assertEquals(400, post("", body).status());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "order=sum|order",
        "order=--max|order",
        "order=|order",
        "limit=0|limit",
        "limit=100001|limit",
        "limit=99999999999|limit",
        "last_in=1,2,3|last_in",
        "last_in=1,5,3,4|last_in",
        "format=geojson|format",
        "sensor=a&sensor=|sensor",
        "window=1m|unknown parameter"
      })
  void aBadParameterIsNamed(String parameters, String named) {
    node.get(SPEED + "/sensors?" + parameters).refused(400, named);
  }

  @Test
  void overAHundredThousandRowsNeedALimit() {
    try (var large = new TestNode(TestNode.LIMITS, 512 << 20)) {
      var rows = new RowsBuilder(0);
      IntStream.rangeClosed(0, 100_000).forEach(car -> rows.add("car-" + car, 5, 1, 1, car));
      var _ = large.service.write("speed", Tags.NONE, rows.build()).join();
      large.get(SPEED + "/sensors").refused(413, "100001 match");
      JsonNode reply = large.get(SPEED + "/sensors?order=-max&limit=1").ok();
      assertEquals("car-100000 1 0.1 0.1", rows(reply));
      assertEquals(100_001, reply.required("matched").asInt());
    }
  }

  @Test
  void choosingSensorsNeedsTheRightToExportAndCountsTenTimes() {
    String pad = "-".repeat(32);
    Tokens tokens =
        Tokens.parse(
            List.of(
                "read reader" + pad,
                "read both" + pad + " rate=1/s",
                "export both" + pad + " rate=1/s"));
    try (var locked = new TestNode(tokens, TestNode.LIMITS, 64 << 20, InstantSource.system())) {
      var _ =
          locked
              .service
              .write("speed", Tags.NONE, new RowsBuilder(1).add("a", 5, 1, 1, 1).build())
              .join();
      for (String path : List.of("aggregate?", "grid?", "watch?window=1m&")) {
        locked
            .get(SPEED + "/" + path + "sensor=a", "Authorization", "Bearer reader" + pad)
            .refused(403, "export");
      }
      String[] both = {"Authorization", "Bearer both" + pad};
      int answered = 0;
      while (locked.get(SPEED + "/aggregate?sensor=a", both).status() == 200) {
        assertTrue(++answered < 3);
      }
      assertTrue(answered > 0);
    }
  }
}
