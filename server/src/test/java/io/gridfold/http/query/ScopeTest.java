package io.gridfold.http.query;

import static io.gridfold.http.TestNode.SPEED;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.http.RawClient;
import io.gridfold.http.Routes;
import io.gridfold.http.TestNode;
import io.gridfold.http.client.Client;
import io.gridfold.http.client.Right;
import io.gridfold.http.client.Tokens;
import io.gridfold.http.exchange.Authenticator;
import io.gridfold.http.exchange.Connection;
import io.gridfold.http.exchange.Exchange;
import io.gridfold.http.exchange.HttpSettings;
import io.gridfold.http.exchange.Origins;
import io.gridfold.http.exchange.Route;
import io.gridfold.http.exchange.Router;
import io.gridfold.http.exchange.ServerState;
import io.gridfold.input.text.StoredReadings;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every route, with tokens that are narrowed to a dataset and an area. */
class ScopeTest {
  private static final String PAD = "-0123456789abcdef";
  private static final String BERLIN = "datasets=speed,jams area=13,52,14,53";
  private static final String RING = "LON,52.4,13.4,52.4,13.4,52.6";
  private static final String FEATURES =
      """
      {"type":"FeatureCollection","features":[
       {"type":"Feature","properties":{"radius":9},
        "geometry":{"type":"Point","coordinates":[13.4,52.5]}},
       {"type":"Feature","geometry":{"type":"Polygon",
        "coordinates":[[[LON,52.4],[13.4,52.4],[13.4,52.6]]]}}]}
      """;
  private static final String JSON_ROWS =
      """
      [{"sensor":"a","time":1799136000000,"lat":52.5,"lon":13.4,"value":1},
       {"sensor":"a","time":1799136000000,"lat":52.5,"lon":LON,"value":1}]
      """;
  private static final String LINES =
      """
      speed,id=a lat=52.5,lon=13.4,value=1 1799136000000000000
      speed,id=a lat=52.5,lon=LON,value=1 1799136000000000000
      """;

  /** A request about the dataset NAME, which reaches west to the longitude LON. */
  private record Call(String route, String query, String body) {}

  /** Each route that is about a dataset needs one, for each way in which it takes a place. */
  private static final List<Call> CALLS =
      List.of(
          new Call("POST /v1/datasets/{name}/readings", "", JSON_ROWS),
          new Call("POST /v1/datasets/{name}/readings", "on_error=skip", JSON_ROWS),
          new Call("POST /write", "db=NAME", LINES),
          new Call("POST /api/v2/write", "bucket=NAME", LINES),
          new Call("GET /v1/datasets/{name}/readings", "bbox=LON,52,14,53", ""),
          new Call("GET /v1/datasets/{name}/readings", "polygon=" + RING, ""),
          new Call("GET /v1/datasets/{name}/aggregate", "bbox=LON,52,14,53", ""),
          new Call("GET /v1/datasets/{name}/aggregate", "polygon=" + RING, ""),
          new Call("POST /v1/datasets/{name}/aggregate", "", FEATURES),
          new Call("GET /v1/datasets/{name}/sensors", "bbox=LON,52,14,53", ""),
          new Call("GET /v1/datasets/{name}/sensors", "polygon=" + RING, ""),
          new Call(
              "POST /v1/datasets/{name}/sensors", "bbox=LON,52,14,53", "{\"sensors\":[\"a\"]}"),
          new Call("GET /v1/datasets/{name}/grid", "bbox=LON,52,14,53", ""),
          new Call("GET /v1/datasets/{name}/pieces", "level=0&pieces=10078125_11132812,PIECE", ""),
          new Call("GET /v1/datasets/{name}/watch", "step=1h&bbox=LON,52,14,53", ""),
          new Call("GET /v1/datasets/{name}/watch", "step=1h&polygon=" + RING, ""),
          new Call("POST /v1/datasets/{name}/watch", "step=1h", FEATURES));

  /** It is about a dataset, but about no place. */
  private static final Call TAGS = new Call("GET /v1/datasets/{name}/tags", "", "");

  /** The other routes that a narrowed token may use, each with a query that works. */
  private static final Map<String, String> HARMLESS =
      Map.of(
          "GET /v1/datasets", "",
          "GET /v1/token", "",
          "GET /v1/page-settings", "",
          "POST /v1/restores", "cut=1&datasets=1");

  @AutoClose
  private final TestNode node =
      new TestNode(tokens(BERLIN), TestNode.LIMITS, 64 << 20, InstantSource.fixed(TestNode.NOW));

  private final HttpSettings settings = TestNode.settings(null, Tokens.NONE, 1);
  private final ServerState shared =
      new ServerState(settings, settings.meters(), TestNode.LIMITS, node.service);
  private final List<Route> routes = Routes.of(settings, node.service, shared);

  private static Tokens tokens(String options) {
    var lines = new ArrayList<>(List.of("admin admin" + PAD));
    Stream.of("read", "write", "export")
        .forEach(right -> lines.add(right + " city" + PAD + " " + options));
    return Tokens.parse(lines);
  }

  private static String[] as(String who) {
    return new String[] {
      "Authorization", "Bearer " + who + PAD, "Content-Type", "application/json"
    };
  }

  private static String name(Route route) {
    return route.method() + " " + route.path();
  }

  @BeforeEach
  void createDatasets() {
    node.send("PUT", SPEED, "", as("admin")).ok();
    node.send("PUT", "/v1/datasets/rival", "", as("admin")).ok();
  }

  /** Leaves the connection open, since a watch's reply has no end. */
  private RawClient send(Call call, String dataset, String lon) throws IOException {
    String body = call.body.replace("LON", lon);
    String target =
        (call.route.replace("{name}", dataset) + "?" + call.query)
            .replace("NAME", dataset)
            .replace("LON", lon)
            .replace("PIECE", piece(lon));
    return node.connect()
        .send(
            "%s HTTP/1.1\r\nAuthorization: Bearer city%s\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s"
                .formatted(target, PAD, body.length(), body));
  }

  /** The one at level 0 that starts on the longitude 13 or just east of it, or the one before. */
  private static String piece(String lon) {
    return (lon.startsWith("12") ? 10052083 : 10052084) + "_11132812";
  }

  private int status(Call call, String dataset, String lon) throws IOException {
    try (RawClient client = send(call, dataset, lon)) {
      return client.reply().status();
    }
  }

  @Test
  void aNarrowedTokenSeesOnlyTheTagsOfItsOwnDatasets() throws IOException {
    assertEquals(200, status(TAGS, "speed", "13"));
    assertEquals(403, status(TAGS, "rival", "13"));
    assertEquals(403, status(TAGS, "missing", "13"));
  }

  @Test
  void aNarrowedTokenIsAlwaysHeldToTheClock() {
    String csv = TestNode.HEADER + "a,2099-01-01T00:00:00Z,52.5,13.4,1\n";
    String[] headers = as("city");
    headers[3] = StoredReadings.CSV_TYPE;
    node.send("POST", SPEED + "/readings", csv, headers).refused(400, "24 hours ahead");
    headers[1] = "Bearer admin" + PAD;
    node.send("POST", SPEED + "/readings", csv, headers).ok();
  }

  @Test
  void everyRouteThatTakesANarrowedTokenIsTriedHere() {
    var tried = new TreeSet<>(HARMLESS.keySet());
    CALLS.forEach(call -> tried.add(call.route));
    tried.add(TAGS.route);
    assertEquals(
        routes.stream()
            .filter(Route::takesNarrowed)
            .map(ScopeTest::name)
            .collect(Collectors.toCollection(TreeSet::new)),
        tried);
  }

  @Test
  void onlyProbesAndStaticFilesNeedNoToken() {
    assertEquals(
        Set.of("/healthz", "/readyz", "/openapi.json", "/", "/page/{name}"),
        routes.stream()
            .filter(route -> route.right() == null)
            .map(Route::path)
            .collect(Collectors.toSet()));
  }

  @Test
  void everyRouteBelowAdminThatNamesADatasetIsAboutIt() {
    for (Route route : routes) {
      if (route.path().startsWith("/v1/datasets/") && route.right() != Right.ADMIN) {
        assertTrue(route.dataset() != null, name(route));
      }
    }
  }

  @Test
  void anyOtherRouteRefusesANarrowedToken() {
    for (String options : List.of("datasets=speed", "area=-180,-90,180,90", "rate=9999/s")) {
      node.server.use(tokens(options));
      for (Route route : routes) {
        if (route.right() != null && !route.takesNarrowed()) {
          String path = route.path().replace("{name}", "speed").replace("{id}", "x");
          node.send(route.method().name(), path, "", as("city")).refused(403, "this needs");
        }
      }
    }
    node.server.use(tokens("name=city"));
    node.get("/v1/status", as("city")).ok();
  }

  @Test
  void anEndpointThatClaimsNoPlaceCannotAnswer() {
    Route careless =
        new Route(HttpMethod.GET, "/new", Right.READ, null, (e, _) -> e.replyNoContent())
            .about(_ -> "speed");
    var router =
        new Router(
            new Authenticator(tokens(BERLIN), Origins.of(List.of()), null, shared.audit),
            List.of(careless));
    var request = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/new");
    request.headers().set("Authorization", "Bearer city" + PAD);
    var channel = new EmbeddedChannel();
    var exchange =
        new Exchange(
            new Connection(channel, null, shared, router),
            channel,
            shared,
            request,
            Client.unknown(channel));
    assertThrows(IllegalStateException.class, () -> router.route(exchange));
    assertFalse(exchange.hasReplied());
  }

  @Test
  void aRequestOneUnitOutsideTheAreaIsRefusedWhole() throws IOException {
    for (Call call : CALLS) {
      boolean influx = call.route.endsWith("/write");
      String query = influx ? call.query + "&on_error=fail" : call.query.replace("skip", "fail");
      Call whole = new Call(call.route, query, call.body);
      assertEquals(influx ? 400 : 403, status(whole, "speed", "12.9999999"), call.toString());
    }
    assertEquals(0, node.service.queries.get() + node.service.pages.get());
    assertEquals(Set.of(), node.service.readings.get("speed"));
    for (Call call : CALLS) {
      assertEquals(2, status(call, "speed", "13") / 100, call.toString());
    }
    node.get(SPEED + "/aggregate", as("city")).refused(403, "13,52,14,53");
  }

  @Test
  void anotherDatasetIsRefusedAlikeWhetherOrNotItExists() throws IOException {
    for (Call call : CALLS) {
      try (RawClient present = send(call, "rival", "13");
          RawClient absent = send(call, "other", "13")) {
        TestNode.Reply reply = present.reply();
        if (call.route.equals("POST /write")) {
          reply.refusedAsInflux1(403, "rival");
        } else {
          reply.refused(403, "rival");
        }
        assertEquals(reply.text().replace("rival", "other"), absent.reply().text());
      }
      assertEquals(403, status(call, "Speed", "13"), call.toString());
      assertEquals(403, status(call, "%72ival", "13"), call.toString());
    }
    assertEquals(Set.of("rival", "speed"), node.service.readings.keySet());
    assertFalse(
        node.get("/v1/datasets/jams/aggregate?bbox=13,52,14,53", as("city"))
            .text()
            .contains("rival"));
  }

  @Test
  void aNarrowedTokenLearnsOfItselfAndOfNoOtherDataset() {
    HARMLESS.forEach((route, query) -> {
      String[] parts = route.split(" ", 2);
      String reply = node.send(parts[0], parts[1] + "?" + query, "", as("city")).ok().toString();
      assertFalse(reply.contains("rival"), route);
    });
    assertEquals(
        List.of("speed"), node.get("/v1/datasets", as("city")).ok().findValuesAsString("name"));
    node.server.use(tokens("name=fiji datasets=b,a area=177,-20.5,-178,-15 rate=9/s"));
    assertEquals(
        """
        {"name":"fiji","rights":["read","write","export"],"datasets":["a","b"],\
        "area":[177,-20.5,182,-15],"rate":9}
        """,
        node.get("/v1/token", as("city")).text());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          13,52,14,53 | bbox=13,52,14.0000001,53 | 403
          13,52,14,53 | bbox=13,51.9999999,14,53 | 403
          13,52,14,53 | bbox=13,52,14,53.0000001 | 403
          13,52,14,53 | bbox=373,52,374,53 | 200
          13,52,14,53 | bbox=13,52,374,53 | 403
          13,52,14,53 | bbox=14,52,373,53 | 403
          13,52,14,53 | circle=13.5,52.5,33000 | 200
          13,52,14,53 | circle=13.5,52.5,34000 | 403
          13,52,14,53 | circle=13.5,52.99,1200 | 403
          13,52,14,53 | polygon=373,52,374,52,374,53 | 200
          177,-20,-178,-15 | bbox=177,-20,-178,-15 | 200
          177,-20,-178,-15 | bbox=-180,-20,-178,-15 | 200
          177,-20,-178,-15 | bbox=-183,-20,-179,-15 | 200
          177,-20,-178,-15 | bbox=179,-20,-177.9999999,-15 | 403
          177,-20,-178,-15 | bbox=-179,-20,179,-15 | 403
          177,-20,-178,-15 | bbox=-180,-20,180,-15 | 403
          177,-20,182,-15 | polygon=179,-18,181,-18,181,-17 | 200
          177,-20,182,-15 | polygon=-181,-18,-179,-18,-179,-17 | 200
          177,-20,182,-15 | polygon=179,-18,182.1,-18,181,-17 | 403
          177,-20,182,-15 | circle=180,-17,100000 | 200
          177,-20,182,-15 | circle=-179,-17,110000 | 403
          170,-20,180,-15 | bbox=170,-20,180,-15 | 200
          170,-20,180,-15 | bbox=170,-20,-180,-15 | 403
          170,-20,180,-15 | bbox=-180,-20,-180,-15 | 403
          170,-20,180,-15 | circle=179.999,-17,1000 | 403
          -180,80,180,90 | circle=0,89,200000 | 200
          -180,80,180,90 | bbox=170,80,-170,90 | 200
          -179,80,179,90 | circle=0,89,200000 | 403
          """)
  void aPlaceMustBeAllInside(String area, String place, int status) {
    node.server.use(tokens("area=" + area));
    assertEquals(status, node.get(SPEED + "/aggregate?" + place, as("city")).status());
  }

  @ParameterizedTest
  @CsvSource({"191, 127, 200", "190, 127, 403", "191, 126, 403"})
  void aPieceEndsBeforeItsEasternAndNorthernLines(int eastE7, int northE7, int status) {
    node.server.use(tokens("area=0,0,0.0000%d,0.0000%d".formatted(eastE7, northE7)));
    assertEquals(
        status, node.get(SPEED + "/pieces?level=0&pieces=9375000_7031250", as("city")).status());
  }

  /** A search also meets rows outside its box, and how many depends on their values. */
  @Test
  void aTokenWithAnAreaIsNotToldWhatWasScanned() throws IOException {
    assertEquals(200, status(CALLS.getFirst(), "speed", "13.4"));
    for (boolean hasArea : List.of(true, false)) {
      node.server.use(tokens(hasArea ? BERLIN : "datasets=speed"));
      for (Call call : CALLS) {
        if (call.route.matches(".*/(aggregate|grid|watch|pieces)")) {
          String query =
              call.query
                  .replace("step=1h", "window=1h&step=10ms")
                  .replaceAll("level=.*", "level=10&pieces=9836_10871");
          try (RawClient client = send(new Call(call.route, query, call.body), "speed", "13")) {
            TestNode.Reply reply = client.reply();
            boolean watch = call.route.endsWith("watch");
            for (String text :
                watch ? List.of(client.chunk(), client.chunk()) : List.of(reply.text())) {
              assertTrue(text.contains("\"count\":"), text);
              assertEquals(hasArea, text.contains("\"rows_scanned\":0,"), call + text);
            }
          }
        }
      }
    }
  }

  @Test
  void rowsOnBothSidesOfTheAntimeridianAreInside() throws IOException {
    node.server.use(tokens("area=13,52,-170,53"));
    for (String lon : List.of("180", "-180", "-170")) {
      assertEquals(200, status(CALLS.getFirst(), "speed", lon));
    }
    assertEquals(403, status(CALLS.getFirst(), "speed", "-169.9999999"));
  }

  @Test
  void aStreamEndsWhenItsTokenIsNarrowedPastItAndNotBefore() throws Exception {
    node.service.exportRepeats = Integer.MAX_VALUE;
    assertEquals(200, status(CALLS.getFirst(), "speed", "13.4"));
    for (String narrower : List.of("area=13.2,52,14,53", "datasets=jams")) {
      for (Call call : CALLS) {
        if (call.route.matches(".*/watch|GET .*/readings")) {
          node.server.use(tokens(BERLIN));
          try (RawClient stream = send(call, "speed", "13.1")) {
            assertEquals(200, stream.reply().status());
            node.server.use(tokens("area=13.1,52,14,53"));
            node.get("/readyz").ok();
            assertEquals(1, node.server.openWatches() + node.service.openExports.get());
            node.server.use(tokens(narrower));
            TestNode.eventually(
                "it ends", () -> node.server.openWatches() + node.service.openExports.get() == 0);
            stream.drain();
          }
        }
      }
    }
  }

  /** The large body is read as a stream, and each row after the first in the quick way. */
  @Test
  void underSkipARowOutsideTheAreaIsTheOnlyOneLeftOut() {
    for (int rows : List.of(3, 5000)) {
      var body = new StringJoiner(",", "[", "]");
      for (int row = 0; row < rows; row++) {
        body.add(
            "{\"sensor\":\"car-%d\",\"time\":1700000000000,\"lat\":52.5,\"lon\":%s,\"value\":1}"
                .formatted(row, row == 1 ? "12.9999999" : "13"));
      }
      var reply =
          node.send("POST", SPEED + "/readings?on_error=skip", body.toString(), as("city")).ok();
      assertEquals(rows - 1, reply.get("accepted").asInt());
      assertEquals(1, reply.get("rejected").asInt());
      assertEquals(2, reply.at("/errors/0/line").asInt());
      assertTrue(reply.at("/errors/0/message").asString().contains("13,52,14,53"));
      assertEquals(rows - 1, node.service.readings.get("speed").size());
    }
  }

  @Test
  void aRowIsJudgedInItsHemispheres() {
    String csv =
        "sensor,time,lat,lon,value,ns,ew\na,1700000000000,52.5,13.5,1,S,E\nb,1700000000000,52.5,13.5,1,N,E\n";
    var reply =
        node.send(
                "POST",
                SPEED + "/readings?on_error=skip&hemispheres=ns,ew",
                csv,
                "Authorization",
                as("city")[1],
                "Content-Type",
                "text/csv")
            .ok();
    assertEquals(1, reply.get("accepted").asInt());
    assertEquals(2, reply.at("/errors/0/line").asInt());
  }

  @Test
  void onInfluxsPathsARowOutsideTheAreaIsDroppedAlone() throws IOException {
    for (Call call : CALLS) {
      if (call.route.endsWith("/write")) {
        assertEquals(422, status(call, "speed", "12.9999999"), call.toString());
        assertEquals(1, node.service.readings.get("speed").size());
        Call alone =
            new Call(call.route, call.query, call.body.substring(call.body.indexOf('\n') + 1));
        assertEquals(400, status(alone, "speed", "12.9999999"), call.toString());
        assertEquals(1, node.service.readings.get("speed").size());
      }
    }
  }
}
