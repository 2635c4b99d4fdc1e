package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.ClusterStatus.TileStatus;
import io.gridfold.intake.IntakeMessage;
import io.gridfold.ledger.LeaderMessage;
import io.gridfold.merge.MergeMessage;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.RowsCodec;
import io.gridfold.sim.client.Client.Outcome;
import io.gridfold.sim.client.Client.Scrutiny;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.fault.SlowSearches;
import io.gridfold.sim.fault.Swamp;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** More is written than the tiles can take, or the ledger stands still for a while. */
class WriteCreditTest {
  private static final int LIMIT_ROWS_PER_SECOND = 10_000;
  private static final long MINUTE_MILLIS = 60_000;

  private Scene scene;

  /** Clients that hang up after 2 s must still see their writes through, or all is sent twice. */
  @ParameterizedTest
  @ValueSource(ints = {3, 13})
  void twiceTheLimitStoresNearlyAllOfItWhileQueriesStayQuick(int nodes) {
    startWithLimit(nodes);
    Feed feed = feed("d", 2 * LIMIT_ROWS_PER_SECOND, 0);
    scene.world.runFor(4 * SECONDS);
    feed.startCounting();
    long queryMillis = slowestQueryMillis(4);
    assertTrue(feed.acknowledgedRows() >= 0.9 * 4 * LIMIT_ROWS_PER_SECOND, feed::toString);
    assertTrue(feed.millis(1) < 2_000, feed::toString);
    assertTrue(queryMillis <= 200, () -> "a query took " + queryMillis);
    finish(feed);
  }

  /** As on machines that are short of cores. The tiles are not behind, but say so late. */
  @ParameterizedTest
  @ValueSource(ints = {3, 13})
  void slowMessagesCostNoRows(int nodes) {
    scene = new Scene(1, Feed.settings(), nodes);
    Feed feed = feed("d", 2 * LIMIT_ROWS_PER_SECOND, 0);
    scene.world.runFor(3 * SECONDS);
    scene
        .world
        .network()
        .setDelay((_, _, message) ->
            message instanceof IntakeMessage.AskProgress
                    || message instanceof IntakeMessage.Progress
                ? 150 * MILLIS
                : 0);
    scene.world.runFor(6 * SECONDS);
    assertEquals(0, feed.refused(), feed::toString);
    feed.startCounting();
    scene.world.runFor(2 * SECONDS);
    assertTrue(feed.millis(0.99) <= 200, feed::toString);
    finish(feed);
  }

  @ParameterizedTest
  @ValueSource(longs = {10, 2 * 24 * 60})
  void aBackfillGetsWhatTheLiveFeedLeaves(long minutesOld) {
    startWithLimit(3);
    Feed live = feed("d", Feed.USUAL_ROWS_PER_SECOND, 0);
    scene.world.runFor(SECONDS);
    Feed backfill = feed("d", 2 * LIMIT_ROWS_PER_SECOND, minutesOld * MINUTE_MILLIS);
    scene.world.runFor(3 * SECONDS);
    backfill.startCounting();
    long queryMillis = slowestQueryMillis(3);
    assertEquals(0, live.refused(), live::toString);
    assertTrue(live.millis(0.99) <= 50, live::toString);
    int left = LIMIT_ROWS_PER_SECOND - Feed.USUAL_ROWS_PER_SECOND;
    assertTrue(backfill.acknowledgedRows() >= 0.8 * 3 * left, backfill::toString);
    assertTrue(queryMillis <= 200, () -> "a query took " + queryMillis);
    backfill.stop();
    finish(live);
  }

  /** Such are the rows that clients send again after a flood. */
  @Test
  void rowsThatAreHalfAMinuteBehindGetWhatTheLiveFeedLeaves() {
    startWithLimit(3);
    Feed live = feed("d", 7_000, 0);
    scene.world.runFor(SECONDS);
    Feed delayed = feed("d", 2 * LIMIT_ROWS_PER_SECOND, MINUTE_MILLIS / 2);
    scene.world.runFor(4 * SECONDS);
    delayed.startCounting();
    scene.world.runFor(4 * SECONDS);
    assertEquals(0, live.refused(), live::toString);
    assertTrue(live.millis(0.99) <= 200, live::toString);
    assertTrue(delayed.acknowledgedRows() >= 0.8 * 4 * 3_000, delayed::toString);
    assertTrue(delayed.millis(1) < 2_000, delayed::toString);
    delayed.stop();
    finish(live);
  }

  @Test
  void historyGivesWayToQueriesThatWaitForACoreAndNeverStops() {
    scene = new Scene(1, Feed.settings(), 3);
    scene.write(scene.rig.anyNode(), scene.newReadings(1));
    Feed history = feed("d", LIMIT_ROWS_PER_SECOND, 2 * 24 * 60 * MINUTE_MILLIS);
    scene.world.runFor(2 * SECONDS);
    assertEquals(0, history.refused(), history::toString);

    SlowSearches.start(scene.world, Integer.MAX_VALUE, 4 * MILLIS);
    askEachMillisecond(2, 2_000);
    history.startCounting();
    askEachMillisecond(2, 3_000);
    assertTrue(history.acknowledgedRows() < 3 * LIMIT_ROWS_PER_SECOND / 4, history::toString);
    assertTrue(history.acknowledgedRows() >= 3 * 300, history::toString);
    finish(history);
  }

  @Test
  void aBatchThatLeavesAWriterWithoutCreditIsStoredOnce() {
    scene = new Scene(1, Feed.settings(), 3);
    Feed feed = feed("d", Feed.USUAL_ROWS_PER_SECOND, 0);
    scene.world.runFor(2 * SECONDS);
    Member starved = scene.nodes().getFirst();
    var waiting = new HashSet<Long>();
    var unchunked = new HashMap<ByteBuffer, IntakeMessage.Append>();
    var chunkedRows = new HashMap<Long, Integer>();
    var withdrawnTooLate = new AtomicInteger();
    scene.swallow((to, message) -> {
      switch (message) {
        case IntakeMessage.Append append when to.equals(starved.host()) -> {
          waiting.add(append.batch());
          unchunked.put(ByteBuffer.wrap(append.requests().parts().getFirst().rows()), append);
        }
        case IntakeMessage.StoreChunk store -> {
          for (var part : store.chunk().parts()) {
            if (unchunked.get(ByteBuffer.wrap(part.rows())) instanceof IntakeMessage.Append append
                && append.stream() == store.key().stream()) {
              chunkedRows.put(
                  append.batch(),
                  append.requests().parts().stream()
                      .mapToInt(one -> RowsCodec.decode(one.rows()).size())
                      .sum());
            }
          }
        }
        case IntakeMessage.Appended appended -> waiting.remove(appended.batch());
        case IntakeMessage.Withdraw withdraw -> {
          waiting.remove(withdraw.batch());
          // A small batch may fit the credit that is left, once a larger one before it is
          // withdrawn.
          withdrawnTooLate.addAndGet(chunkedRows.getOrDefault(withdraw.batch(), 0));
        }
        default -> {}
      }
      return to.equals(starved.host()) && message instanceof IntakeMessage.Progress;
    });
    scene.world.runFor(2 * SECONDS);
    // Credit that comes before a batch is withdrawn rightly stores it again.
    assertTrue(scene.world.runUntil(waiting::isEmpty, 500 * MILLIS));
    scene.swallow((_, _) -> false);
    scene.world.runFor(2 * SECONDS);

    assertEquals(0, feed.refused(), feed::toString);
    assertTrue(feed.millis(1) > 100 && feed.millis(1) < 500, feed::toString);
    assertEquals(
        3L * withdrawnTooLate.get(),
        scene.world.meters().count("gridfold_store_repeated_rows_total"));
    finish(feed);
  }

  @Test
  void oneLateTileHoldsOnlyItsOwnDataset() {
    scene = new Scene(1, Feed.settings(), 3);
    Feed other = feed("other", Feed.USUAL_ROWS_PER_SECOND / 4, 0);
    Feed held = feed("d", Feed.USUAL_ROWS_PER_SECOND, 0);
    scene.world.runFor(2 * SECONDS);
    List<Integer> late =
        scene.status().tiles().stream()
            .filter(tile -> tile.dataset().equals("d"))
            .map(TileStatus::id)
            .toList();
    scene
        .world
        .network()
        .setWrapper((_, message) ->
            message instanceof MergeMessage.Slices(var cut, var slices)
                ? new MergeMessage.Slices(
                    cut, slices.stream().filter(slice -> !late.contains(slice.tile())).toList())
                : message);
    held.startCounting();
    scene.world.runFor(6 * SECONDS);
    assertEquals(0, other.refused(), other::toString);
    assertTrue(other.millis(0.99) <= 50, other::toString);
    assertTrue(held.acknowledgedRows() < Feed.USUAL_ROWS_PER_SECOND, held::toString);
    other.stop();
    finish(held);
  }

  @Test
  void aLedgerThatStandsStillForTwoSecondsCostsNoWrite() {
    startWithLimit(3);
    Feed feed = feed("d", Feed.USUAL_ROWS_PER_SECOND, 0);
    scene.world.runFor(2 * SECONDS);
    scene.swallow((_, message) -> message instanceof LeaderMessage.Report);
    scene.world.runFor(2 * SECONDS);
    new Swamp(scene.world, scene.world.hosts(), LIMIT_ROWS_PER_SECOND);
    scene.world.runFor(4 * SECONDS);
    assertEquals(0, feed.refused(), feed::toString);
    finish(feed);
  }

  @Test
  void aNodeThatWasCutOffSeesNoOverloadAndRefusesNothingOnceItIsReady() {
    scene = new Scene(3, Feed.settings(), 3);
    Member leader = scene.rig.health().inLedger("leader").getFirst();
    var others = scene.nodes().stream().filter(node -> !node.equals(leader)).toList();
    var feed = new Feed(scene.rig, "d", others, 6_000, 0);
    var own = new Feed(scene.rig, "d", List.of(leader), 3_000, 0);
    scene.world.runFor(3 * SECONDS);
    scene.swallow((_, message) -> {
      assertFalse(message instanceof IntakeMessage.Appended reply && reply.overloaded());
      return false;
    });
    scene.world.network().isolate(List.of(leader.host()));
    scene.world.runFor(6 * SECONDS);
    scene.world.network().heal();
    assertTrue(scene.world.runUntil(leader::isReady, 20 * SECONDS));
    var later = new Feed(scene.rig, "d", List.of(leader), 3_000, 0);
    scene.world.runFor(2 * SECONDS);
    List.of(own, feed, later).forEach(Feed::stop);
    assertEquals(0, feed.refused(), feed::toString);
    assertEquals(0, later.refused(), later::toString);
  }

  @Test
  void aLeaderThatDiesAmidAHandOverCostsNoWrite() {
    scene = new Scene(1, Feed.settings(), 4);
    Member leader = scene.rig.health().inLedger("leader").getFirst();
    Member leaver = scene.rig.health().inLedger("member").getFirst();
    var others = scene.nodes().stream().filter(node -> !node.equals(leader)).toList();
    var feed = new Feed(scene.rig, "d", others, Feed.USUAL_ROWS_PER_SECOND, 0);
    scene.world.runFor(2 * SECONDS);
    scene.rig.insist("a drain", outcome -> scene.rig.client().drain(leaver, leaver, outcome));
    scene.world.runFor(300 * MILLIS);
    scene.rig.cluster().holdDown(leader);
    leader.host().crash();
    scene.world.runFor(4 * SECONDS);
    feed.stop();
    assertEquals(0, feed.refused(), feed::toString);
  }

  /** Its cold code applies the buffer slowly, and the tiles have no third replica to go on with. */
  @Test
  void theRestartedOneOfAPairCostsNoWriteWhileItCatchesUp() {
    scene = new Scene(1, Feed.settings(), 3);
    Member healthy = scene.nodes().get(0);
    Member restarted = scene.nodes().get(1);
    Member gone = scene.nodes().get(2);
    scene.rig.cluster().holdDown(gone);
    gone.host().crash();
    scene.world.runFor(30 * SECONDS);
    var feed = new Feed(scene.rig, "d", List.of(healthy), Feed.USUAL_ROWS_PER_SECOND, 0);
    scene.world.runFor(3 * SECONDS);
    new Swamp(scene.world, List.of(restarted.host()), Feed.USUAL_ROWS_PER_SECOND / 4);
    scene.rig.cluster().holdDown(restarted);
    restarted.host().crash();
    scene.world.runFor(5 * SECONDS);
    scene.rig.cluster().release(restarted);
    feed.startCounting();
    scene.world.runUntil(() -> feed.acknowledgedRows() > 0, 30 * SECONDS);
    scene.world.runFor(SECONDS / 2);
    feed.startCounting();
    scene.world.runFor(2 * SECONDS);
    long earlyRows = feed.acknowledgedRows();
    scene.world.runFor(2 * SECONDS);
    assertFalse(restarted.isReady());
    assertEquals(0, feed.refused(), feed::toString);
    assertTrue(feed.acknowledgedRows() >= 4L * Feed.USUAL_ROWS_PER_SECOND, feed::toString);
    // The writes that had waited for the restart must not hide that later ones fall behind.
    assertTrue(
        feed.acknowledgedRows() - earlyRows >= 1.97 * Feed.USUAL_ROWS_PER_SECOND, feed::toString);
    long endNanos = scene.world.nowNanos();
    feed.stop();
    assertTrue(scene.world.nowNanos() - endNanos < 20 * MILLIS, "the last writes waited");
    assertEquals(0, feed.refused(), feed::toString);
  }

  /** To be level within five minutes, it must go at three times its usual rate. */
  @Test
  void aFeedThatResumesTenMinutesLateGetsAllThatTheTilesCanTake() {
    startWithLimit(3);
    Feed feed = feed("d", 2 * LIMIT_ROWS_PER_SECOND, 10 * MINUTE_MILLIS);
    scene.world.runFor(3 * SECONDS);
    feed.startCounting();
    assertTrue(slowestQueryMillis(2) <= 200);
    assertTrue(feed.acknowledgedRows() >= 0.9 * 2 * LIMIT_ROWS_PER_SECOND, feed::toString);
    scene.world.runFor(4 * SECONDS);
    assertTrue(feed.acknowledgedRows() >= 0.9 * 6 * LIMIT_ROWS_PER_SECOND, feed::toString);
    finish(feed);
  }

  /** Left behind, it would have to be copied afresh at the end of every long import. */
  @Test
  void aBackfillWaitsForAReplicaThatIsNearlyAsQuick() {
    scene = new Scene(1, Feed.settings(), 3);
    scene.write(scene.rig.anyNode(), scene.newReadings(1));
    new Swamp(scene.world, List.of(scene.nodes().getLast().host()), LIMIT_ROWS_PER_SECOND / 2);
    Feed feed = feed("d", LIMIT_ROWS_PER_SECOND, 10 * MINUTE_MILLIS);
    scene.world.runFor(4 * SECONDS);
    assertTrue(scene.status().mergeLagMs() < 1_000, () -> scene.status().mergeLagMs() + " ms");
    finish(feed);
  }

  /** A commit then takes most of a second, and an election several. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void slowDisksOnEveryNodeStillStoreTheUsualFeed(long seed) {
    scene = new Scene(seed, Feed.settings(), 3);
    scene.write(scene.rig.anyNode(), scene.newReadings(1));
    scene.world.hosts().forEach(host -> host.setSyncNanos(150 * MILLIS));
    Feed feed = feed("d", 2 * LIMIT_ROWS_PER_SECOND, 0);
    scene.world.runFor(8 * SECONDS);
    feed.startCounting();
    scene.world.runFor(4 * SECONDS);
    assertEquals(0, scene.world.meters().count("client write UNAVAILABLE"), "left in doubt");
    assertTrue(feed.acknowledgedRows() >= 4L * Feed.USUAL_ROWS_PER_SECOND, feed::toString);
    scene.world.hosts().forEach(host -> host.setSyncNanos(0));
    finish(feed);
  }

  /**
   * It spans the first checkpoint, which stops every disk for seconds. About three seeds in four
   * fail, and any change of timing picks other ones.
   */
  @Test
  @ExpectedToFail("writes are left in doubt")
  void moreThanSlowDisksTakeGets429() {
    for (int seed = 1; seed <= 100; seed++) {
      scene = new Scene(seed, Feed.settings(), 3);
      assertEquals(0, overloadSlowDisks(250), "writes are left in doubt, with 503");
    }
  }

  @ParameterizedTest
  @MethodSource("manySeeds")
  @Execution(ExecutionMode.CONCURRENT)
  void itDoesIfNoCheckpointKeepsTheDiskToItself(long seed) {
    scene = new Scene(seed, Feed.settings(), 3);
    scene.world.hosts().forEach(host -> host.letSyncsTakeTurns());
    assertEquals(0, overloadSlowDisks(150), "writes are left in doubt, with 503");
  }

  static LongStream manySeeds() {
    return LongStream.rangeClosed(1, 100);
  }

  /** Returns how many writes got 503. */
  private long overloadSlowDisks(long syncMillis) {
    scene.write(scene.rig.anyNode(), scene.newReadings(1));
    scene.world.hosts().forEach(host -> host.setSyncNanos(syncMillis * MILLIS));
    var feed = new Feed(scene.rig, "d", scene.nodes(), 20_000, 0);
    scene.world.runFor(8 * SECONDS);
    long before = scene.world.meters().count("client write UNAVAILABLE");
    scene.world.runFor(10 * SECONDS);
    feed.stop();
    return scene.world.meters().count("client write UNAVAILABLE") - before;
  }

  /** Its writer has by then forgotten its reply. */
  @Test
  void aWriteThatGot429StaysOutThoughTheNetworkRepeatsItsBatchMuchLater() {
    scene = new Scene(1, Feed.settings(), 3);
    scene.write(scene.rig.anyNode(), scene.newReadings(1));
    scene.world.hosts().forEach(host -> host.setSyncNanos(150 * MILLIS));
    scene.world.network().setEcho(10 * SECONDS);
    Feed feed = feed("d", LIMIT_ROWS_PER_SECOND, 0);
    scene.world.runFor(3 * SECONDS);
    feed.stop();
    assertTrue(scene.world.meters().count("client write OVERLOADED") > 100, feed::toString);
    scene.world.network().setEcho(0);
    scene.world.hosts().forEach(host -> host.setSyncNanos(0));
    feed = feed("d", 100, 0);
    scene.world.runFor(12 * SECONDS);
    finish(feed);
  }

  private void startWithLimit(int nodes) {
    scene = new Scene(1, Feed.settings(), nodes);
    scene.write(scene.rig.anyNode(), scene.newReadings(1));
    new Swamp(scene.world, scene.world.hosts(), LIMIT_ROWS_PER_SECOND);
  }

  private Feed feed(String dataset, int rowsPerSecond, long ageMillis) {
    return new Feed(scene.rig, dataset, scene.nodes(), rowsPerSecond, ageMillis);
  }

  /** Asks 20 queries a second, all of which must be answered. */
  private long slowestQueryMillis(int seconds) {
    var tookMillis = new ArrayList<Long>();
    for (int i = 0; i < 20 * seconds; i++) {
      long askedAtNanos = scene.world.nowNanos();
      ask(answered ->
          tookMillis.add(
              answered ? (scene.world.nowNanos() - askedAtNanos) / MILLIS : Long.MAX_VALUE));
      scene.world.runFor(50 * MILLIS);
    }
    return tookMillis.size() < 20 * seconds - 10 ? Long.MAX_VALUE : Collections.max(tookMillis);
  }

  private void askEachMillisecond(int queries, int millis) {
    for (int i = 0; i < queries * millis; i++) {
      ask(Outcome.IGNORE);
      scene.world.runFor(MILLIS / queries);
    }
  }

  private void ask(Outcome outcome) {
    List<Buckets> corner = List.of(Buckets.of(new Box(0, 1, 0, 1, 0, Box.FOREVER)));
    scene
        .rig
        .client()
        .aggregate(scene.rig.anyNode(), scene.dataset, corner, Scrutiny.CUT_ONLY, _ -> {}, outcome);
  }

  private void finish(Feed feed) {
    scene.swallow((_, _) -> false);
    feed.stop();
    Member node = scene.rig.anyNode();
    scene.write(node, scene.newReadings(1));
    scene.ask(node);
    assertTrue(scene.rig.history().check().exact() > 0);
  }
}
