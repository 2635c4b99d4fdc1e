package io.gridfold.http;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.reading.Tags;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that hears of a declaration amid a request serves that by the new tags. */
class LateDeclarationTest {
  private static final String TURNS = "/v1/datasets/turns/";

  @AutoClose private final TestNode node = new TestNode();

  /** Undeclared, its two tags look like hemispheres. */
  @Test
  void aNodeThatHasNotHeardOfAFirstDeclarationCallsNoRowBad() throws InterruptedException {
    assertEquals(204, declareAmid(() -> write("entry=N,exit=W")).status());
    assertEquals(1, node.service.readings.get("turns").size());
  }

  @Test
  void aWriteThatWasReadWithoutTheNewTagIsStoredWithIt() throws InterruptedException {
    assertEquals(204, declareAmid(() -> write("entry=N")).status());
    assertEquals(1, node.service.readings.get("turns").size());
  }

  @Test
  void aRowThatTheNewTagsMakeBadIsRefused() throws InterruptedException {
    declareAmid(() -> write("entry=up")).refused(400, "entry");
  }

  @Test
  void oneThatMayHaveBeenStoredAlreadyNamesThatCut() throws InterruptedException {
    node.service.doubtedCut = 1;
    var reply = declareAmid(() -> write("entry=N"));
    assertEquals(204, reply.status());
    assertEquals("1", reply.headers().firstValue("Gridfold-Earliest-Cut").orElseThrow());
  }

  @Test
  void andIsNeverSaidToHaveStoredNothing() throws InterruptedException {
    node.service.doubtedCut = 1;
    declareAmid(() -> write("entry=up")).refused(503, "tags have just changed");
  }

  @Test
  void norAreItsRowsCalledRejected() throws InterruptedException {
    node.service.doubtedCut = 1;
    String rows = "sensor,time,lat,lon,value,entry\na,1767600000000,52.5,13.4,30,up\n";
    declareAmid(() ->
            node.send("POST", TURNS + "readings?on_error=skip", rows, "Content-Type", "text/csv"))
        .refused(503, "tags have just changed");
  }

  @Test
  void unlessBothTriesRejectedThem() throws InterruptedException {
    node.service.doubtedCut = 1;
    String rows = TestNode.HEADER + "a,1767600000000,52.5,13.4,30\nb,never,52.5,13.4,30\n";
    var reply =
        declareAmid(() ->
            node.send("POST", TURNS + "readings?on_error=skip", rows, "Content-Type", "text/csv"));
    assertEquals(1, reply.ok().required("rejected").intValue());
  }

  @ParameterizedTest
  @ValueSource(strings = {"aggregate?", "grid?bbox=13,52,14,53&", "readings?"})
  void aQueryByAnOlderTagIsAnswered(String path) throws InterruptedException {
    declareFirst();
    assertEquals(200, declareAmid(() -> node.get(TURNS + path + "where=entry:N")).status());
    TestNode.eventually("its exports are closed", () -> node.service.openExports.get() == 0);
  }

  @Test
  void aQueryByTheNewTagIsAnswered() throws InterruptedException {
    declareFirst();
    assertEquals(200, declareAmid(() -> node.get(TURNS + "aggregate?where=exit:W")).status());
  }

  @Test
  void aFeatureThatNamesTheNewTagIsAnswered() throws InterruptedException {
    declareFirst();
    assertEquals(200, declareAmid(() -> road("", "exit:W")).status());
  }

  @Test
  void aPostWhoseUrlNamesTheNewTagIsAnswered() throws InterruptedException {
    declareFirst();
    assertEquals(200, declareAmid(() -> road("?where=exit:W", "entry:N")).status());
  }

  private TestNode.Reply road(String query, String where) {
    String feature =
        """
        {"type": "Feature", "properties": {"radius": 15, "where": "%s"},
         "geometry": {"type": "Point", "coordinates": [13.4, 52.5]}}\
        """
            .formatted(where);
    return node.send(
        "POST", TURNS + "aggregate" + query, feature, "Content-Type", "application/geo+json");
  }

  private TestNode.Reply write(String tags) {
    return node.send(
        "POST",
        "/api/v2/write?bucket=turns",
        "turns,sensor=a," + tags + " lat=52.5,lon=13.4,value=30 1767600000000000000");
  }

  private void declareFirst() {
    node.service.declare("turns", Tags.parse("entry:N")).join();
    assertEquals(204, write("entry=N").status());
  }

  private TestNode.Reply declareAmid(Supplier<TestNode.Reply> request) throws InterruptedException {
    var gate = new CompletableFuture<Void>();
    node.service.gate = gate;
    var reply = CompletableFuture.supplyAsync(request, Thread.ofVirtual()::start);
    TestNode.eventually(
        "it asks for a fresh cut", () -> reply.isDone() || gate.getNumberOfDependents() > 0);
    var _ = node.service.declare("turns", Tags.parse("entry:N,exit:W"));
    gate.complete(null);
    return reply.join();
  }
}
