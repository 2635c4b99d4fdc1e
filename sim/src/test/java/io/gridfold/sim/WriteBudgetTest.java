package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.RowsCodec;
import io.gridfold.sim.client.Client.Scrutiny;
import io.gridfold.sim.fault.SlowSearches;
import io.gridfold.sim.fault.Swamp;
import io.gridfold.sim.world.Costly;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tiles could add any number of rows, but the feed and the queries share the cores. */
class WriteBudgetTest {
  /** Beside so many rows, 2,000 queries a second take all that is left of the cores. */
  private static final int LIMIT_ROWS_PER_SECOND = 10_000;

  /** At the limit, rows take two thirds of two cores, and two fifths of that to apply and fold. */
  private static final long ROW_NANOS = 2 * SECONDS * 4 / 15 / LIMIT_ROWS_PER_SECOND;

  private Scene scene = new Scene(1, Feed.settings(), 3);
  private final List<Long> queryMillis = new ArrayList<>();
  private long searchNanos = MILLIS;
  private double rowsPerSecond;

  @Test
  void aFloodOfRowsGetsWhatTheQueriesLeave() {
    Feed feed = floodOfRows();
    assertTrue(feed.acknowledgedRows() >= 0.9 * 8 * LIMIT_ROWS_PER_SECOND, feed::toString);
    long p95 = queryMillis.get(queryMillis.size() * 95 / 100);
    assertTrue(p95 < Long.MAX_VALUE, "over a twentieth of the queries were refused");
  }

  @Test
  void andTheQueriesStayQuick() {
    for (int seed = 1; seed <= 8; seed++) {
      scene = new Scene(seed, Feed.settings(), 3);
      var _ = floodOfRows();
      long p99 = queryMillis.get(queryMillis.size() * 99 / 100);
      assertTrue(p99 <= 200, () -> "the queries' p99 was " + p99);
      assertTrue(queryMillis.getLast() < Long.MAX_VALUE, "the queries' p99 hid a refusal");
    }
  }

  /** Leaves the queries' times of its last eight seconds, in order. */
  private Feed floodOfRows() {
    searchNanos = MILLIS;
    rowsPerSecond = 0;
    scene.write(scene.rig.anyNode(), scene.newReadings(1));
    scene.world.setSearchCost((_, _) -> searchNanos);
    var feed = new Feed(scene.rig, "d", scene.nodes(), 2 * LIMIT_ROWS_PER_SECOND, 0);
    setRowCost(ROW_NANOS);
    askBeside(feed, 4);
    feed.startCounting();
    queryMillis.clear();
    askBeside(feed, 8);
    queryMillis.sort(null);
    return feed;
  }

  @Test
  void aFloodOfQueriesLeavesTheFeedItsUsualRate() {
    scene.write(scene.rig.anyNode(), scene.newReadings(1));
    var feed = new Feed(scene.rig, "d", scene.nodes(), LIMIT_ROWS_PER_SECOND, 0);
    setRowCost(ROW_NANOS);
    scene.world.runFor(20 * SECONDS);
    feed.startCounting();
    SlowSearches.start(scene.world, Integer.MAX_VALUE, 4 * MILLIS);
    ask(4_000, 5_000);
    assertTrue(queryMillis.contains(Long.MAX_VALUE), "no query was refused");
    assertEquals(0, feed.refused(), feed::toString);
    assertTrue(feed.millis(0.99) <= 100, feed::toString);
  }

  /** The queries fill three quarters of their threads, however few rows come. */
  @ParameterizedTest
  @ValueSource(longs = {6, 2 * 60})
  void oldRowsKeepTheFloorBesideBusyQueries(long minutesOld) {
    scene.write(scene.rig.anyNode(), scene.newReadings(1));
    searchNanos = 9 * MILLIS / 4;
    scene.world.setSearchCost((_, _) -> searchNanos);
    setRowCost(ROW_NANOS);
    var feed = new Feed(scene.rig, "d", scene.nodes(), LIMIT_ROWS_PER_SECOND, minutesOld * 60_000);
    ask(2_000, 12_000);
    feed.startCounting();
    queryMillis.clear();
    ask(2_000, 4_000);
    // Applying and folding may take an eighth of two cores.
    long floorRowsPerSecond = 2 * SECONDS / 8 / ROW_NANOS;
    assertTrue(feed.acknowledgedRows() >= 0.8 * 4 * floorRowsPerSecond, feed::toString);
    assertTrue(queryMillis.stream().allMatch(millis -> millis <= 200), "a query was slow");
  }

  /** Rows that are sent again out of order cost twice as much here. */
  @ParameterizedTest
  @CsvSource({"2000, 3000", "2000, 10000", "9000, 3000"})
  void refusedQueriesDoNotSlowAFeedThatIsPastItsShare(int firstMillis, int dearMillis) {
    scene.write(scene.rig.anyNode(), scene.newReadings(1));
    var feed = new Feed(scene.rig, "d", scene.nodes(), LIMIT_ROWS_PER_SECOND, 0);
    SlowSearches.start(scene.world, Integer.MAX_VALUE, 4 * MILLIS);
    ask(4_000, firstMillis);
    feed.startCounting();
    setRowCost(2 * ROW_NANOS);
    ask(4_000, dearMillis);
    assertEquals(0, feed.refused(), feed::toString);
    assertTrue(feed.millis(0.99) <= 100, feed::toString);
  }

  /**
   * The nodes are not told of it, but must measure it. A search that is passed on costs as any
   * does.
   */
  private void setRowCost(long nanos) {
    scene
        .world
        .network()
        .setWrapper((to, message) ->
            Swamp.withParts(
                SlowSearches.priced(scene.world, to, message),
                parts ->
                    new Costly<>(to, parts, rows -> nanos * RowsCodec.decode(rows).size())
                        .onlyMeasured()));
  }

  /** A search takes a millisecond of whatever the last half second's rows have left. */
  private void askBeside(Feed feed, int seconds) {
    for (int tenth = 0; tenth < 10 * seconds; tenth++) {
      long before = feed.acknowledgedRows();
      ask(2_000, 100);
      rowsPerSecond += (10.0 * (feed.acknowledgedRows() - before) - rowsPerSecond) / 5;
      double left = 1 - rowsPerSecond / LIMIT_ROWS_PER_SECOND * 2 / 3;
      searchNanos = (long) (MILLIS / Math.max(0.21, left));
    }
  }

  private void ask(int perSecond, int millis) {
    List<Buckets> corner = List.of(Buckets.of(new Box(0, 1, 0, 1, 0, Box.FOREVER)));
    for (int i = 0; i < perSecond * millis / 1_000; i++) {
      long askedAtNanos = scene.world.nowNanos();
      scene
          .rig
          .client()
          .aggregate(
              scene.rig.anyNode(),
              scene.dataset,
              corner,
              Scrutiny.CUT_ONLY,
              _ -> {},
              answered ->
                  queryMillis.add(
                      answered
                          ? (scene.world.nowNanos() - askedAtNanos) / MILLIS
                          : Long.MAX_VALUE));
      scene.world.runFor(SECONDS / perSecond);
    }
  }
}
