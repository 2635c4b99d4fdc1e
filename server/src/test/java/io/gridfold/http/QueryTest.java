package io.gridfold.http;

import static io.gridfold.http.TestNode.SPEED;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

class QueryTest {
  @AutoClose private static final TestNode NODE = new TestNode();

  /** Each value is a power of two, so a sum tells which readings were counted. */
  @BeforeAll
  static void write() {
    NODE.write(
            """
            a,2027-01-05T08:00:00.250Z,52.5200066,13.404954,1
            b,2027-01-05T07:55:00Z,0,180,2
            c,2027-01-05T07:45:00Z,0,-180,4
            d,2027-01-05T07:45:00Z,10,175,8
            e,2027-01-05T07:45:00Z,-10,-175,16
            f,2027-01-05T09:00:00Z,90,0.0000002,32
            """)
        .ok();
  }

  private static JsonNode windows(String query) {
    return NODE.get(SPEED + "/aggregate?" + query).ok().get("windows");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          | 63
          bbox=13.404954,52.5200066,13.404954,52.5200066 | 1
          bbox=13.40495405,52.52000665,13.40495395,52.52000655 | 1
          bbox=0.00000025,0,1,90 | 32
          bbox=0.000000250000000000000000001,0,1,90 | 0
          bbox=170,-90,180,90 | 10
          bbox=-180,-90,-170,90 | 20
          bbox=170,-90,-170,90 | 30
          bbox=170,-90,190,90 | 30
          bbox=-190,-90,-170,90 | 30
          bbox=180,-90,-180,90 | 6
          bbox=181,-90,190,90 | 16
          bbox=373,0,374,60 | 1
          bbox=-180,-90,180,90 | 63
          bbox=175,-90,535,90 | 63
          bbox=-1e9,-90,1e9,90 | 63
          from=now-10m&to=now | 3
          from=now-10m | 3
          from=now/d | 31
          from=now-10m&to=2027-01-06T00:00:00Z | 35
          from=0&to=9999999999999 | 63
          from=1000000000000 | 63
          bbox=13.41,-90,373.40,90 | 62
          bbox=40,-90,10,90 | 62
          to=now-10m | 28
          from=2027-01-05T08:00:00.250Z&to=1799136000251 | 1
          from=2027-01-05T07:55:00Z&to=2027-01-05T08:00:00.250Z | 2
          from=2027-01-05T09:00:00+01:00 | 33
          from=2027-01-05%2009:00:00%2B01 | 33
          from=1900-01-01T00:00:00Z | 63
          from=now&to=now | 0
          """)
  void countsWhatIsInTheBoxAndTheRange(String query, int sum) {
    assertEquals(sum, windows(query == null ? "" : query).at("/0/sum").asInt());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          aggregate?bbox=52,91,53,92 | longitude first
          aggregate?bbox=1,2,3 | four numbers
          aggregate?bbox=1,2,NaN,4 | not a decimal
          aggregate?bbox=1,5,3,4 | south above
          aggregate?from=now&to=now-1ms | is after
          aggregate?from=yesterday | RFC 3339
          aggregate?from=2027-01-05T08:00:00 | no zone
          aggregate?from=now-10 | unit
          aggregate?to=1799136000251000 | milliseconds
          aggregate?from=2027-01-05T08:00:00Z&window=1m | needs both
          aggregate?to=now&window=1m | needs both
          aggregate?from=1799136000 | ambiguous
          aggregate?to=202701050800 | ambiguous
          grid?from=20270105080000 | ambiguous
          readings?from=-1 | ambiguous
          aggregate?bbox=16.38,48.2,16.37,48.21 | swap them, or add 360
          grid?bbox=39.9999999,0,10,1 | swap them
          watch?window=1m&bbox=-179,0,-181,1 | swap them
          readings?bbox=1,0,-1,1 | swap them
          aggregate?from=now-1h&to=now&step=0s | longer than zero
          aggregate?from=now-10001ms&step=1ms | 10001
          aggregate?form=now | "form"
          aggregate?to=now&to=now | more than once
          grid?cols=257&rows=256 | 65792
          grid?cols=0 | cols
          grid?format=kml | geojson
          watch | window
          watch?window=1m&from=now | "from"
          readings?window=1m | "window"
          """)
  void namesTheCauseOfARefusal(String path, String words) {
    NODE.get(SPEED + "/" + path).refused(400, words);
  }

  @Test
  void printsTheBoundsThatItUsedAndNullsForAnEmptyWindow() {
    assertEquals(
        """
        {"cut":N,"windows":[{"from":"2027-01-05T07:50:00.000Z","to":"2027-01-05T08:00:01.234Z",\
        "count":0,"sum":0,"avg":null,"min":null,"max":null}],\
        "stats":{"cells_summarized":0,"rows_scanned":0,"rows_buffered":0,"nodes":1}}
        """,
        NODE.get(SPEED + "/aggregate?bbox=1,1,2,2&from=now-10m/m")
            .text()
            .replaceFirst("[0-9]+", "N"));
    assertEquals("2027-01-05T00:00:00.000Z", windows("to=now/d").at("/0/to").asString());
    assertTrue(windows("from=0").at("/0/to").isNull());
    assertEquals("1970-01-01T00:00:00.000Z", windows("").at("/0/from").asString());
  }

  @Test
  void slidesAWindow() {
    JsonNode series = windows("from=now-19m&to=now&window=10m&step=1m");
    assertEquals(
        List.of(28, 28, 28, 28, 2, 2, 2, 2, 2, 3),
        series.valueStream().map(w -> w.get("sum").asInt()).toList());
    assertEquals("2027-01-05T08:00:01.234Z", series.at("/9/to").asString());
    assertEquals(windows("from=now-1h&to=now&step=7m"), windows("from=now-1h&to=now&window=7m"));
    assertEquals(series, windows("from=now-19m&window=10m&step=1m"));
    assertEquals(10_000, windows("from=now-10s&step=1ms").size());
    assertEquals(0, windows("from=now&to=now&step=1s").size());
  }

  @Test
  void aRangeFromADayToTheSameDayIsRefused() {
    for (String range :
        List.of(
            "from=now-1d/d&to=now-1d/d",
            "from=now/h&to=now/h",
            "from=2027-01-05&to=2027-01-05&tz=UTC")) {
      for (String path : List.of("/aggregate?", "/readings?", "/grid?bbox=0,0,1,1&")) {
        NODE.get(SPEED + path + range).refused(400, "from=now-1d/d&to=now/d");
      }
    }
    assertEquals(1, windows("from=now-1d/d&to=now/d").size());
  }

  @Test
  void printsLargeAndSmallFiguresExactly() {
    var rows = new StringBuilder(TestNode.HEADER + "tiny,1799136000000,1,1,-0.000001\n");
    for (int i = 0; i < 20; i++) {
      rows.append(i).append(",1799136000000,1,1,999999999999.999999\n");
    }
    NODE.send("POST", "/v1/datasets/big/readings", rows.toString(), "Content-Type", "text/csv")
        .ok();
    String text = NODE.get("/v1/datasets/big/aggregate").text();
    assertTrue(text.contains("\"sum\":19999999999999.999979,"), text);
    assertTrue(text.contains("\"min\":-0.000001,\"max\":999999999999.999999}"), text);
    NODE.send("DELETE", "/v1/datasets/big", "").ok();
    NODE.get("/v1/datasets/big/aggregate").refused(404, "big");
  }

  @Test
  void drawsAGridAcrossTheAntimeridian() {
    String grid = SPEED + "/grid?bbox=170,-10,-170,10&rows=2";
    assertEquals(
        List.of("0,1=8", "1,0=16", "1,1=6"),
        NODE.get(grid + "&cols=2")
            .ok()
            .get("cells")
            .valueStream()
            .map(cell -> cell.get("col") + "," + cell.get("row") + "=" + cell.get("sum"))
            .sorted()
            .toList());
    TestNode.Reply geo = NODE.get(grid + "&cols=1&format=geojson");
    assertEquals("application/geo+json", geo.header("content-type"));
    assertEquals(
        "[[[[170,-10],[180,-10],[180,0],[170,0],[170,-10]]],[[[-180,-10],[-170,-10],[-170,0],[-180,0],[-180,-10]]]]",
        geo.ok().at("/features/0/geometry/coordinates").toString());
    assertEquals(
        "[[[-180,-10],[-170,-10],[-170,0],[-180,0],[-180,-10]]]",
        NODE.get(grid + "&cols=2&format=geojson")
            .ok()
            .at("/features/0/geometry/coordinates")
            .toString());
  }

  @Test
  void refusesWrongPathsAndMethods() {
    NODE.get("/v1/nothing").refused(404, "/v1/nothing");
    NODE.get("/v1/datasets/9lives/aggregate").refused(400, "9lives");
    TestNode.Reply reply = NODE.send("PUT", SPEED + "/readings", "x");
    reply.refused(405, "PUT");
    assertEquals("POST, GET", reply.header("allow"));
  }
}
