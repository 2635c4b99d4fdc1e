package io.gridfold.http.query;

import static io.gridfold.http.TestNode.SPEED;
import static io.gridfold.http.TestNode.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.http.RawClient;
import io.gridfold.http.TestNode;
import io.gridfold.http.client.Client;
import io.gridfold.http.client.MemoryBudget;
import io.gridfold.http.text.HttpError;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Regions and ranges of values, as a client writes them. Each reading's value names it. */
class RegionQueryTest {
  private static final String[] GEO_JSON = {"Content-Type", "application/geo+json"};
  private static final String SQUARE = "[[0,0],[4,0],[4,4],[0,4],[0,0]]";

  @AutoClose private final TestNode node = new TestNode();

  @BeforeEach
  void write() {
    node.write(
            """
            corner,1799136000000,0,0,1
            inner,1799136000000,1,1,2
            middle,1799135990000,2,2,4
            far,1799136000000,8,8,8
            west,1799136000000,0,180,16
            east,1799136000000,0,-180,32
            pole,1799136000000,90,77,64
            """)
        .ok();
  }

  private TestNode.Reply post(String parameters, String body) {
    return node.send("POST", SPEED + "/aggregate?" + parameters, body.replace('\'', '"'), GEO_JSON);
  }

  private static String collection(int count, IntFunction<String> feature) {
    return IntStream.range(0, count)
        .mapToObj(feature)
        .collect(Collectors.joining(",", "{'features':[", "],'type':'FeatureCollection'}"));
  }

  private static String circle(int lon, int lat) {
    return "{'type':'Feature','properties':{'radius':9},'geometry':{'type':'Point','coordinates':[%d,%d]}}"
        .formatted(lon, lat);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          polygon=0,0,4,0,0,4 | 7
          polygon=0,0,0,3.9999999,4,0,0,0 | 3
          polygon=1,1,1.00000004,1,1,1.00000005 | 2
          polygon=360,0,364,0,360,4 | 7
          polygon=170,0,180,0,175,5 | 16
          polygon=170,0,190,0,175,5 | 48
          polygon=-180,80,180,80,180,90,-180,90 | 64
          circle=1,1,0 | 2
          circle=0,0,157249 | 1
          circle=0,0,157250 | 3
          circle=-180,0,1 | 48
          circle=-100,89.9,11120 | 64
          circle=0,0,20015000 | 79
          circle=0,0,1e30 | 127
          min_value=2.0000005&max_value=7.9999995 | 14
          min_value=2.0000006&max_value=1e300 | 124
          min_value=4.0000004&max_value=4 | 4
          polygon=0,0,4,0,0,4&max_value=2 | 3
          bbox=170,-1,-170,1&min_value=17 | 32
          """)
  void aggregatesAndExportsSelectTheSameReadings(String parameters, int sum) {
    assertEquals(
        sum, node.get(SPEED + "/aggregate?" + parameters).ok().at("/windows/0/sum").asInt());
    String csv = node.get(SPEED + "/readings?" + parameters).text();
    assertEquals(
        sum,
        csv.lines().skip(1).mapToInt(row -> Integer.parseInt(row.replaceAll(".*,", ""))).sum());
  }

  @Test
  void aHeatMapTakesARangeOfValues() {
    JsonNode cells =
        node.get(SPEED + "/grid?bbox=0,0,9,9&cols=2&rows=1&min_value=2").ok().get("cells");
    assertEquals(List.of("6", "8"), cells.findValuesAsString("sum"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'type':'Polygon','coordinates':[SQUARE]} | 7
          {'coordinates':[SQUARE,[[1,1],[1,3],[3,3],[3,1]]],'bbox':[0,0,4,4],'type':'Polygon'} | 3
          {'type':'Polygon','coordinates':[[[0,0,35],[4e0,0,35],[0,4,null]]]} | 7
          {'type':'MultiPolygon','coordinates':[[SQUARE],[[[1,1],[9,8],[8,9]]]]} | 15
          {'type':'Feature','id':null,'properties':null,'geometry':{'type':'Polygon','coordinates':[SQUARE]}} | 7
          {'type':'Feature','geometry':{'type':'Point','coordinates':[8,8]},'properties':{'a':{'radius':[]},'radius':'5'}} | 8
          {'type':'Feature','properties':{'radius':5},'geometry':{'type':'MultiPoint','coordinates':[[8,8],[721,1]]}} | 10
          {'type':'Feature','properties':{'radius':1},'geometry':{'type':'LineString','coordinates':[[1,1],[9,9]]}} | 14
          {'type':'Feature','properties':{'radius':1},'geometry':{'type':'MultiLineString','coordinates':[[[1,0],[1,5]],[[179,1],[181,-1]]]}} | 50
          {'type':'Feature','properties':{'radius':1},'geometry':{'type':'GeometryCollection','geometries':[{'type':'Point','coordinates':[8,8]},{'type':'Polygon','coordinates':[SQUARE]}]}} | 15
          {'type':'Feature','properties':{'radius':0},'geometry':{'type':'Polygon','coordinates':[SQUARE]}} | 7
          {'type':'Feature','properties':{'radius':700000},'geometry':{'type':'GeometryCollection','geometries':[{'type':'Polygon','coordinates':[SQUARE]},{'type':'LineString','coordinates':SQUARE}]}} | 15
          """)
  void everyGeometryIsARegion(String body, int sum) {
    JsonNode regions = post("", body.replace("SQUARE", SQUARE)).ok().get("regions");
    assertEquals("0", regions.at("/0/id").toString());
    assertEquals(List.of("" + sum), regions.findValuesAsString("sum"));
  }

  @Test
  void featuresKeepTheirOrderAndIdsAndHaveAllTheWindows() throws IOException {
    var places = new ArrayList<>(IntStream.range(0, 90).boxed().toList());
    Collections.shuffle(places, new Random(1));
    List<String> ids = List.of("'id':'<m\\u00fc\\'>',", "'id':12345678901234567890.50,", "");
    String body =
        collection(
            places.size(),
            at -> "{" + ids.get(at % 3) + circle(places.get(at), places.get(at)).substring(1));
    String series = "from=1799135990000&to=1799136001000&step=10s&min_value=2";
    TestNode.Reply reply = post(series, body);
    assertEquals(1, node.service.queries.get());
    assertTrue(reply.text().contains("\"id\":12345678901234567890.50,"));
    JsonNode regions = reply.ok().get("regions");
    assertEquals("<mü\">", regions.at("/3/id").asString());
    assertEquals(89, regions.at("/89/id").asInt());
    for (int at = 0; at < places.size(); at++) {
      String alone = "&circle=%d,%1$d,9".formatted(places.get(at));
      assertEquals(
          node.get(SPEED + "/aggregate?" + series + alone).ok().get("windows"),
          regions.get(at).get("windows"));
    }
    byte[] packed = TestNode.gzip(("\uFEFF" + body.replace('\'', '"')).getBytes(UTF_8));
    String[] headers = {
      "Content-Type", "Application/JSON; charset=utf-8", "Content-Encoding", "gzip"
    };
    assertEquals(
        reply.text(), node.send("POST", SPEED + "/aggregate?" + series, packed, headers).text());
    assertEquals("[]", post("", collection(0, _ -> "")).ok().get("regions").toString());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          aggregate?polygon=0,0,1,1 | 3 corners
          aggregate?polygon=0,0,1,1,2 | 5 numbers
          aggregate?polygon=0,0,1,1,2,x | polygon: "x" is not
          aggregate?polygon=0,91,1,1,2,2 | longitude first
          aggregate?polygon=170,0,-170,0,175,9 | write 190 for -170
          aggregate?polygon=-100,0,0,9,100,0 | add a corner
          aggregate?polygon=0,0,721,0,721,9 | 720 degrees
          aggregate?circle=1,2 | lon,lat,metres
          aggregate?circle=1,2,-3 | negative
          aggregate?circle=1,2,NaN | not a decimal
          aggregate?circle=1,2,3&bbox=0,0,1,1 | only one of bbox and circle
          readings?min_value=3.000001&max_value=3 | is above max_value
          watch?step=1s&max_value= | max_value
          grid?circle=1,2,3 | unknown parameter
          """)
  void aWrongParameterIsRefused(String path, String words) {
    node.get(SPEED + "/" + path).refused(400, words);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          `` | expected an object
          [] | expected an object
          {'type':'Polygon','coordinates':[SQUARE] | not JSON
          {'type':'Polygon','coordinates':[SQUARE]}{} | more follows
          {'type':'Polygon','type':'Point'} | Duplicate
          {'type':'Topology'} | "Topology"
          {'type':'Polygon','coordinates':SQUARE} | wrong depth
          {'type':'Polygon','coordinates':[SQUARE,[SQUARE]]} | wrong depth
          {'type':'Polygon','coordinates':[]} | as numbers
          {'type':'Polygon','coordinates':[[[0,0],[1],[2,2]]]} | as numbers
          {'type':'Polygon','coordinates':[[[1491000,6894000],[1,1],[2,2]]]} | WGS 84
          {'type':'Point','coordinates':[1,1]} | property radius
          {'type':'Feature','properties':{'radius':500},'geometry':{'type':'Polygon','coordinates':[[[0,0],[1,0],[1,1]]]}} | a polygon takes no radius
          {'type':'Feature','properties':{'radius':'1 km'},'geometry':{'type':'GeometryCollection','geometries':[{'type':'MultiPolygon','coordinates':[[[[0,0],[1,0],[1,1]]]]}]}} | a polygon takes no radius
          {'type':'FeatureCollection'} | features
          {'type':'FeatureCollection','features':[{'type':'Feature','geometry':null}]} | index 0: it has no geometry
          {'type':'Feature','id':[],'geometry':null} | as the id
          """)
  void aWrongBodyIsRefused(String body, String words) {
    post("", body.replace("SQUARE", SQUARE)).refused(400, words);
  }

  @Test
  void aBodyNeedsItsTypeAndNoOtherPlace() {
    post("bbox=0,0,1,1", circle(0, 0)).refused(400, "unknown parameter");
    node.send("POST", SPEED + "/aggregate", "{}", "Content-Type", "text/csv")
        .refused(415, "geo+json");
  }

  @Test
  void noDamageToABodyIsAFaultOfTheNode() {
    String whole =
        collection(
            2,
            at ->
                at == 0
                    ? circle(1, 1)
                    : "{'type':'MultiPolygon','coordinates':[[" + SQUARE + "]]}");
    List<String> pieces =
        List.of("", "[", "]", "[]", "{}", "null,", "'x'", "1e999", "-", "[[", "]]");
    var random = new Random(1);
    for (int tries = 0; tries < 20_000; tries++) {
      var body = new StringBuilder(whole);
      for (int edits = random.nextInt(1, 4); edits > 0; edits--) {
        int at = random.nextInt(body.length());
        body.replace(at, at + random.nextInt(4), pieces.get(random.nextInt(pieces.size())));
      }
      try {
        var features =
            new GeoJsonRegions(
                    1, null, new MemoryBudget(1 << 20).new Lease(new Client(null, null, null)))
                .read(body.toString().replace('\'', '"').getBytes(UTF_8));
        features.forEach(one -> one.region().overlap(one.region().bounds()));
      } catch (HttpError refusal) {
        assertEquals(400, refusal.code.status, body::toString);
      }
    }
  }

  @Test
  void theLimitsHoldToTheLastCornerAndWindow() {
    String series = "from=0&to=1000000000000&step=100000s";
    post(series, collection(10, at -> circle(at, 0))).ok();
    post(series, collection(11, at -> circle(at, 0)) + " is never read")
        .refused(400, "100000 features times windows");
    String ring = "{'type':'Polygon','coordinates':[[[50,50]," + "[51,51],".repeat(499_999);
    post("", ring + "[50,50]]]}").ok();
    post("", ring + "[50,51]]]}").refused(400, "500000 corners");
    post("", ring + "[50,51],[50,52], is never read").refused(400, "500000 corners");
  }

  @Test
  void aShortBodyOfVeryManyPiecesIsRefusedByTheMemoryThatItWouldTake() {
    String points = "{'type':'MultiPoint','coordinates':[" + "[1,1],".repeat(499_999) + "[2,2]]}";
    post("", "{'type':'Feature','properties':{'radius':9},'geometry':" + points + "}")
        .refused(413, "--memory");
  }

  @Test
  void aWatchTakesABodyAndEndsWithItsClient() throws Exception {
    String body = collection(200, at -> circle(at % 9, at % 9)).replace('\'', '"');
    try (RawClient client = node.connect()) {
      client
          .send(
              "POST "
                  + SPEED
                  + "/watch?window=10m&step=20ms&min_value=2 HTTP/1.1\r\nHost: localhost\r\n")
          .send(
              "Content-Type: application/json\r\nContent-Length: "
                  + body.length()
                  + "\r\n\r\n"
                  + body)
          .reply();
      assertEquals("data: " + post("from=now-10m&min_value=2", body).text() + "\n", client.chunk());
      // A client that pauses for many steps misses events, and keeps its stream.
      int asked = node.service.queries.get();
      eventually("many ticks", () -> node.service.queries.get() > asked + 25);
      node.write("new,1799136000000,0,0,333\n").ok();
      for (int events = 0; !client.chunk().contains("\"sum\":333"); events++) {
        assertTrue(events < 1000, "the write never showed");
      }
      node.service.gate = new CompletableFuture<>();
      eventually("a tick waits", () -> !node.service.held.isEmpty());
    }
    eventually("its query is cancelled", () -> node.service.held.getFirst().isCancelled());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{CRS,'type':'FeatureCollection','features':[{'type':'Feature','geometry':{SHAPE}}]}",
        "{'type':'FeatureCollection','features':[{'type':'Feature',CRS,'geometry':{SHAPE}}]}",
        "{'type':'Feature','geometry':{SHAPE,CRS}}"
      })
  void aRegionInAnotherReferenceSystemIsRefused(String form) {
    String body =
        form.replace("SHAPE", "'type':'Polygon','coordinates':[" + SQUARE + "]")
            .replace("CRS", "'crs':%s");
    String named = "{'type':'name','properties':{'name':'%s'}}";
    post("", body.formatted(named.formatted("EPSG:4803"))).refused(400, "not WGS 84");
    post("", body.formatted(named.formatted("EPSG:4230"))).refused(400, "not WGS 84");
    for (String crs :
        List.of(
            named.formatted("urn:ogc:def:crs:EPSG::4258"),
            named.formatted("urn:ogc:def:crs:EPSG::4674"),
            named.formatted("EPSG:4283"),
            named.formatted("http://www.opengis.net/def/crs/EPSG/0/6668"),
            "{'type':'EPSG','properties':{'code':4326}}",
            "'EPSG:4326'",
            "null")) {
      assertEquals(List.of("7"), post("", body.formatted(crs)).ok().findValuesAsString("sum"));
    }
  }
}
