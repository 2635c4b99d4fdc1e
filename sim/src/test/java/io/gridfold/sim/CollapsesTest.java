package io.gridfold.sim;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.sim.load.Collapse;
import io.gridfold.sim.world.World;
import java.util.List;
import java.util.stream.IntStream;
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

  /** About one in four misses, so a single seed would pass by chance. */
  private static final int SEEDS_OF_A_LATE_FEED = 10;

  private static final String SLOW_AMID_FIRST_RETRIES = "small queries: outage amid retries 1, p99";

  @ParameterizedTest
  @EnumSource
  void withoutItsTriggerEveryGoalIsMet(Collapse collapse) {
    assertMeetsItsGoals(collapse, false);
  }

  @Test
  @ExpectedToFail(SLOW_AMID_FIRST_RETRIES)
  void aLateFeedAfterAFloodCostsNoQuery() {
    for (int seed = 1; seed <= SEEDS_OF_A_LATE_FEED; seed++) {
      assertEquals(List.of(), misses(Collapse.OUTAGE_AFTER_A_FLOOD, true, seed));
    }
  }

  /** The open one may be missed, but by no p99 of half a second. */
  @Test
  void aLateFeedAfterAFloodMeetsItsOtherGoals() {
    assertEquals(
        List.of(),
        misses(Collapse.OUTAGE_AFTER_A_FLOOD, true, 1).stream()
            .filter(miss -> !miss.matches(SLOW_AMID_FIRST_RETRIES + " ms: [2-4][0-9]{2}, .*"))
            .toList());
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
  @ExpectedToFail("live writes: ms of failures")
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

  @ParameterizedTest
  @MethodSource("seedsOfNewTiles")
  void smallNodesTakeNewTilesUnnoticed(int seed) {
    assertEquals(List.of(), misses(Collapse.NEW_TILES_ON_SMALL_NODES, true, seed));
  }

  static IntStream seedsOfNewTiles() {
    return IntStream.rangeClosed(1, SEEDS_OF_NEW_TILES);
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
