package io.gridfold.http;

import static io.gridfold.http.TestNode.SPEED;
import static io.gridfold.http.TestNode.eventually;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A request leases what it takes before it takes it, and gives all of it back. */
class RequestMemoryTest {
  private static final String POINT =
      "{'type':'Feature','id':'%s','properties':{'radius':9},'geometry':{'type':'Point','coordinates':[1,1]}}";
  private static final String SERIES = "from=now-10000s&to=now&step=1s";

  @AutoClose private final TestNode node = new TestNode(TestNode.LIMITS, 64 << 20);

  @BeforeEach
  void write() {
    node.write("tug,1799136000000,1,1,2\n").ok();
  }

  private TestNode.Reply post(String parameters, String body) {
    return node.send(
        "POST",
        SPEED + "/aggregate?" + parameters,
        body.replace('\'', '"'),
        "Content-Type",
        "application/json");
  }

  private static String point(String id) {
    return POINT.replace("%s", id);
  }

  @ParameterizedTest
  @ValueSource(strings = {"with=sensors", "percentiles=85"})
  void anEmptySeriesHasNothingToAddUp(String extra) {
    String series = "from=1799136000000&to=1799136000000&step=1m&" + extra;
    assertEquals(0, node.get(SPEED + "/aggregate?" + series).ok().required("windows").size());
    assertEquals(200, post(series, point("a")).status());
  }

  @Test
  void aCsvReplyLeasesItsIdForEveryLine() {
    post(SERIES + "&format=csv", point("x".repeat(10_000))).refused(413, "--memory");
    assertEquals(200, post(SERIES + "&format=json", point("x".repeat(10_000))).status());
    String id = "ü".repeat(200);
    String text = post(SERIES + "&format=csv", point(id)).text();
    assertEquals(10_000, text.lines().filter(line -> line.startsWith(id + ",")).count());
  }

  /** Each needs nearly all the memory, so it cannot be stored while another holds its rows. */
  @Test
  void ofLargeGzippedWritesThatComeAtOnceOneIsAlwaysStored() throws Exception {
    String text = TestNode.HEADER + "12345678,1799136000000,1,2,3\n".repeat(300_000);
    byte[] body = TestNode.gzip(text.getBytes(StandardCharsets.UTF_8));
    Supplier<Integer> write =
        () ->
            node.send(
                    "POST",
                    SPEED + "/readings",
                    body,
                    "Content-Type",
                    "text/csv",
                    "Content-Encoding",
                    "gzip")
                .status();
    var sent =
        IntStream.range(0, 5)
            .mapToObj(_ -> CompletableFuture.supplyAsync(write, Thread::startVirtualThread))
            .toList();
    var statuses = sent.stream().map(CompletableFuture::join).toList();
    assertTrue(statuses.contains(200), statuses::toString);
    assertTrue(statuses.stream().allMatch(one -> one == 200 || one == 429), statuses::toString);
    eventually("all is given back", () -> node.server.memoryInUseBytes() == 0);
  }

  @Test
  void coordinatesAreRefusedAtTheFirstBracketTooMany() {
    post("", "{'type':'Polygon','coordinates':[[[[[1,1]]]]], this is never read")
        .refused(400, "wrong depth");
  }

  @Test
  void eachGeometryOfACollectionIsLeased() {
    String triangle = "{'type':'Polygon','coordinates':[[[0,0],[4,0],[4,4],[0,0]]]}";
    String open = "{'type':'GeometryCollection','geometries':[";
    String nested = open.repeat(200) + triangle + "]}".repeat(200);
    post("", open + nested + "]}").ok();
    post("", open + String.join(",", Collections.nCopies(2_000, nested)) + "]}")
        .refused(413, "--memory");
  }

  /** To find a repeated name, the parser would have to keep every name. */
  @Test
  void onlyTheMembersThatMatterAreCheckedForRepeats() {
    post("", point("a").replace("'radius':9", "'radius':9,'note':1,'note':2")).ok();
    post("", point("a").replace("'radius':9", "'radius':9,'radius':8")).refused(400, "Duplicate");
  }

  /** The parsers keep the names that they have seen, from one request to the next. */
  @Test
  void namesAreShort() {
    for (int length : new int[] {256, 257}) {
      String member = "'" + "n".repeat(length) + "':{},";
      String row = "{'sensor':'a','time':1799136000000,'lat':1,'lon':1,'value':2}";
      String body = ("{" + member + "'data':[" + row + "]}").replace('\'', '"');
      var write =
          node.send(
              "POST", SPEED + "/readings?rows=data", body, "Content-Type", "application/json");
      assertEquals(length == 256 ? 200 : 400, write.status(), write.text());
      var query = post("", point("a").replace("'radius'", member + "'radius'"));
      assertEquals(length == 256 ? 200 : 400, query.status(), query.text());
    }
  }

  @Test
  void whatCannotBeRepeatedIsTheClientsMistake() {
    for (int depth = 495; depth < 502; depth++) {
      String deep = "'deep':" + "[".repeat(depth) + "]".repeat(depth) + ",'radius'";
      var reply = post("format=geojson", point("a").replace("'radius'", deep));
      assertEquals(depth <= 498 ? 200 : 400, reply.status());
    }
    String note = "'note':'" + "x".repeat(2 << 20) + "','radius'";
    post("format=geojson", point("a").replace("'radius'", note)).refused(400, "limit");
    node.send("POST", SPEED + "/readings?time_format=ppHHmm", "a", "Content-Type", "text/csv")
        .refused(400, "time_format");
  }

  @Test
  void watchesLeaveHalfOfTheMemoryToWrites() throws Exception {
    String zigzag =
        IntStream.range(0, 900)
            .mapToObj(at -> at % 90 + "," + at % 2)
            .collect(Collectors.joining(","));
    var watchers = new ArrayList<RawClient>();
    try {
      int status = 200;
      while (status == 200) {
        watchers.add(node.connect());
        status =
            watchers.getLast().get(SPEED + "/watch?window=1h&polygon=" + zigzag).reply().status();
      }
      assertEquals(429, status);
      node.write("tug,1799136000000,1,1,2\n".repeat(50_000)).ok();
    } finally {
      for (RawClient watcher : watchers) {
        watcher.close();
      }
    }
    eventually("all is given back", () -> node.server.memoryInUseBytes() == 0);
    try (RawClient watcher = node.connect()) {
      assertEquals(200, watcher.get(SPEED + "/watch?window=1h&polygon=" + zigzag).reply().status());
    }
  }

  @Test
  void theLargestWatchLeavesRoomForWritesAndExports() throws Exception {
    for (int features = 40_000; ; features -= 2_000) {
      String all = String.join(",", Collections.nCopies(features, point("a")));
      String body = ("{'type':'FeatureCollection','features':[" + all + "]}").replace('\'', '"');
      try (RawClient watcher = node.connect()) {
        watcher.send("POST " + SPEED + "/watch?step=1h HTTP/1.1\r\n");
        watcher.send("Content-Type: application/json\r\nContent-Length: " + body.length());
        TestNode.Reply reply = watcher.send("\r\n\r\n" + body).reply();
        if (reply.status() == 200) {
          assertTrue(node.server.memoryInUseBytes() > 32 << 20);
          node.write("tug,1799136000000,1,1,2\n".repeat(40_000)).ok();
          assertEquals(200, node.get(SPEED + "/readings?to=0").status());
          return;
        }
        reply.refused(413, "--memory");
      }
      eventually("all is given back", () -> node.server.memoryInUseBytes() == 0);
    }
  }

  @Test
  void aPolygonInAUrlIsLeasedForEachTurnOfTheWorld() throws Exception {
    String zigzag =
        IntStream.range(0, 500)
            .mapToObj(at -> (at - 250) + "," + at % 2)
            .collect(Collectors.joining(",", "", ",90,9,-90,9"));
    try (RawClient watcher = node.connect()) {
      assertEquals(200, watcher.get(SPEED + "/watch?window=1m&polygon=" + zigzag).reply().status());
      assertTrue(node.server.memoryInUseBytes() > 3 * 500 * 130);
    }
    eventually("all is given back", () -> node.server.memoryInUseBytes() == 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"aggregate", "watch?window=1m"})
  void aClientThatLeavesWhileItsRegionsAreReadLeavesNothingLeased(String path) throws Exception {
    String body =
        ("{'type':'FeatureCollection','features':["
                + String.join(",", Collections.nCopies(20_000, point("a")))
                + "]}")
            .replace('\'', '"');
    for (int client = 0; client < 5; client++) {
      try (RawClient leaving = node.connect()) {
        leaving
            .send("POST " + SPEED + "/" + path + " HTTP/1.1\r\nHost: localhost\r\n")
            .send("Content-Type: application/json\r\nContent-Length: " + body.length() + "\r\n\r\n")
            .send(body);
        eventually("it is read", () -> node.server.memoryInUseBytes() > 2L * body.length());
        leaving.reset();
      }
      // The work that goes on after the client has left would lease more within this.
      Thread.sleep(300);
      eventually("all is given back", () -> node.server.memoryInUseBytes() == 0);
    }
    assertTrue(post("", body).ok().has("regions"));
  }
}
