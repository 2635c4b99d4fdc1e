package io.gridfold.sim.drill;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.MergeStage;
import io.gridfold.sim.check.Report;
import io.gridfold.sim.world.World;
import org.junit.jupiter.api.Test;

/**
 * A wrong answer makes a drill throw, so these assert that the feared thing really happened. They
 * are scaled down as their comments say; {@code gridfold sim --drill} runs the full sizes.
 */
class MergeDrillsTest {
  /** At the full rate, for long enough that the first bins of 4 s close. */
  @Test
  void theWholeFeedLandsInTwoCellsThatSplitWhileWritesContinue() {
    Report report = MergeDrills.hotCell(new World(1), 400_000, 6);
    assertTrue(report.get("cell splits while writes went on") > 500, report::toString);
    assertTrue(report.get("mean rows behind the feed in the last beat") < 10_000, report::toString);
    // One beat and 12 ms, at any time of the run.
    assertTrue(report.get("most rows behind the feed") < 12_800, report::toString);
    assertEveryQueryWasExact(report);
  }

  /** Steps 1 to 16 of 120. */
  @Test
  void fortyWorkersFeedASplittingCellAndCrashAtAnyStep() {
    Report report = MergeDrills.crashingWorkers(new World(1), 16);
    assertEquals(40, report.get("workers that fed the spot"));
    assertTrue(report.get("crashes") >= 24, report::toString);
    assertTrue(report.get("cell splits meanwhile") > 100, report::toString);
    assertTrue(report.get("trims meanwhile") > 0, report::toString);
    assertTrue(report.get("answers equal to a scan") > 50, report::toString);
  }

  /** At a hundredth of the rate. */
  @Test
  void slicingStopsForThirtySecondsAndNoAnswerChanges() {
    Report report = MergeDrills.stoppedMerging(new World(1), MergeStage.SLICE, 4_000);
    assertEquals(0, report.get("chunks sliced while stopped"));
    assertTrue(report.get("rows acknowledged while stopped") > 115_000, report::toString);
    assertEveryQueryWasExact(report);
  }

  /** At a hundredth of the rate. */
  @Test
  void foldingStopsForThirtySecondsAndNoAnswerChanges() {
    Report report = MergeDrills.stoppedMerging(new World(1), MergeStage.FOLD, 4_000);
    assertTrue(report.get("most rows that a query found outside cells") > 20_000, report::toString);
    assertTrue(report.get("rows acknowledged while stopped") > 115_000, report::toString);
    assertEveryQueryWasExact(report);
  }

  private static void assertEveryQueryWasExact(Report report) {
    assertEquals(0, report.get("queries refused"));
    assertTrue(report.get("queries answered") >= 5, report::toString);
    assertTrue(report.get("answers equal to a scan") > report.get("queries answered"));
  }
}
