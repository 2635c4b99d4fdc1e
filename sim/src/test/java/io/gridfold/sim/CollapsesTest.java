package io.gridfold.sim;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.gridfold.sim.load.Collapse;
import io.gridfold.sim.world.World;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The known failures under load, on limited cores. Each names the goal that it misses. */
@Execution(ExecutionMode.CONCURRENT)
class CollapsesTest {
  private static final int SEEDS_OF_NEW_TILES = 20;
  private static final NavigableMap<Integer, String> missesOfNewTiles =
      new ConcurrentSkipListMap<>();

  @ParameterizedTest
  @EnumSource
  void withoutItsTriggerEveryGoalIsMet(Collapse collapse) {
    assertMeetsItsGoals(collapse, false);
  }

  @Test
  @ExpectedToFail("small queries: outage amid retries")
  void aLateFeedAfterAFloodCostsNoQuery() {
    assertMeetsItsGoals(Collapse.OUTAGE_AFTER_A_FLOOD, true);
  }

  @Test
  void queriesStayQuickInAFloodOfRows() {
    assertMeetsItsGoals(Collapse.FLOODS_SLOW_QUERIES, true);
  }

  @Test
  void theLoadIsHeldTenSecondsAfterTwoFloodsAreStored() {
    assertMeetsItsGoals(Collapse.TWO_FLOODS, true);
  }

  @Test
  @ExpectedToFail("live writes: afterwards")
  void theLoadIsHeldTenSecondsAfterTwoFloods() {
    assertMeetsItsGoals(Collapse.RETRIES_AFTER_TWO_FLOODS, true);
  }

  @Test
  void coldQueriesCostNoLiveWrite() {
    assertMeetsItsGoals(Collapse.COLD_QUERIES, true);
  }

  @Test
  @ExpectedToFail("small queries: full")
  void aFeedIsHeldOnceItOutgrowsTheMemory() {
    assertMeetsItsGoals(Collapse.FEED_OUTGROWS_MEMORY, true);
  }

  @Test
  @ExpectedToFail("small queries: afterwards, failed")
  void fourTimesTheLoadIsHeldSoonAfterItsQueriesBegin() {
    assertMeetsItsGoals(Collapse.FOUR_TIMES_THE_LOAD, true);
  }

  @Test
  @ExpectedToFail("small queries: ms of failures")
  void requestsWorkFifteenSecondsAfterAPowerLoss() {
    assertMeetsItsGoals(Collapse.SLOW_AFTER_POWER_LOSS, true);
  }

  @Test
  @ExpectedToFail("ms until it is ready")
  void aRestartedNodeIsSoonReady() {
    assertMeetsItsGoals(Collapse.SLOW_TO_RETURN, true);
  }

  @Test
  void oneFaultGoesUnnoticed() {
    assertMeetsItsGoals(Collapse.ONE_FAULT_UNDER_LOAD, true);
  }

  @Test
  void manyColdNodesRefuseNothing() {
    assertMeetsItsGoals(Collapse.MANY_COLD_NODES, true);
  }

  /**
   * About half of the seeds fail, and any change of timing picks other ones. So a seed that misses
   * a goal counts as skipped, and {@link #someSeedsOfNewTilesHoldButNotAll} judges them together.
   */
  @ParameterizedTest
  @MethodSource("seedsOfNewTiles")
  void smallNodesTakeNewTilesUnnoticed(int seed) {
    String misses = String.join("; ", misses(Collapse.NEW_TILES_ON_SMALL_NODES, true, seed));
    missesOfNewTiles.put(seed, misses);
    assumeTrue(misses.isEmpty(), "A known issue: " + misses);
  }

  static IntStream seedsOfNewTiles() {
    return IntStream.rangeClosed(1, SEEDS_OF_NEW_TILES);
  }

  @AfterAll
  static void someSeedsOfNewTilesHoldButNotAll() {
    if (missesOfNewTiles.size() < SEEDS_OF_NEW_TILES) {
      return; // Only some tests were chosen, or one has failed already.
    }
    long held =
        missesOfNewTiles.headMap(10, true).values().stream().filter(String::isEmpty).count();
    assertTrue(held >= 4, "under 4 of the first 10 seeds hold: " + missesOfNewTiles);
    String first =
        missesOfNewTiles.values().stream()
            .filter(misses -> !misses.isEmpty())
            .findFirst()
            .orElse("Every seed holds. If the bug is fixed, require that, and remove its row.");
    assertTrue(first.contains(": twice, "), first);
  }

  private static void assertMeetsItsGoals(Collapse collapse, boolean triggered) {
    assertEquals(List.of(), misses(collapse, triggered, 1));
  }

  private static List<String> misses(Collapse collapse, boolean triggered, long seed) {
    Collapse.Result result = collapse.run(new World(seed), triggered);
    assertTrue(result.report().get("answers equal to a scan") > 0);
    return result.misses();
  }
}
