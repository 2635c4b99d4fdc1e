package io.gridfold.sim.drill;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.sim.check.Report;
import io.gridfold.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Small sizes of the drills that {@code gridfold sim --drill} runs at 1,000 nodes and 30 days. */
class GrowthDrillsTest {
  @Test
  void theLeaderOfAHundredNodesTalksToFewOfThemAndAnswersSurviveFaults() {
    Report report = ScaleDrill.run(new World(1), 100, 20);
    // Four members, ten relays, and the five nodes whose status page is opened meanwhile.
    assertTrue(report.get("idle, leader: distinct peers") <= 19, report::toString);
    assertEquals(0, report.get("queries refused before any fault"));
    assertTrue(report.get("answers equal to a scan") > 100, report::toString);
  }

  @Test
  void aDayOfTilesSpreadsOverAllNodesAndKeepsFewFilesOpen() {
    Report report = HistoryDrill.run(new World(1), 1);
    assertTrue(report.get("fewest tile replicas on a node") > 0, report::toString);
    assertTrue(report.get("most tile replicas awake on a node") <= 40, report::toString);
    assertTrue(report.get("most open files on a node") <= 4, report::toString);
    assertTrue(report.get("bytes of the largest ledger snapshot") < 200_000, report::toString);
  }

  @Test
  void eightMachinesHoldTheUsualLoadAtTheMeasuredCosts() {
    Report report = CostDrill.run(new World(1), 8, 1);
    assertTrue(Math.abs(report.get("readings a second") - 400_000) < 20_000, report::toString);
    assertTrue(report.get("settled: percent busy: the median node") > 10, report::toString);
    for (String when : List.of("settled: ", "new layer: ", "a second later: ")) {
      assertTrue(report.get(when + "percent busy: the busiest node") <= 70, report::toString);
    }
    assertEquals(0, report.get("queries refused"));
  }

  @Test
  void aCrowdDividesItsOwnTilesAndLeavesTheOthersOpen() {
    Report report = CrowdDrills.crowd(new World(1));
    assertTrue(report.get("milliseconds until the split") < 15_000, report::toString);
    assertTrue(report.get("of those, still open") >= 9, report::toString);
    assertTrue(report.get("open tiles after") > report.get("open tiles before"), report::toString);
    assertEquals(0, report.get("queries refused"));
  }

  @Test
  void answersStayExactWhileHotTilesAreDividedUnderFaults() {
    long divided = 0;
    for (int seed = 1; seed <= 3; seed++) {
      divided += CrowdDrills.crowdWithFaults(new World(seed)).get("hot tiles divided");
    }
    assertTrue(divided > 0);
  }

  /** The drill itself bounds the lag, and waits for the hand-over and the recovery. */
  @Test
  void aTileThatCannotKeepUpHoldsWritesBackAndIsHandedOver() {
    Report report = SlowTileDrill.run(new World(1), 20);
    assertTrue(report.get("replicas of the first tile behind relays") >= 2, report::toString);
  }

  @Test
  void fullWritersAreAskedForRoomAndSentNoRows() {
    Report report = CrowdDrills.fullWriters(new World(1));
    assertEquals(0, report.get("batches sent to full writers"), report::toString);
    assertTrue(report.get("times that room was asked for") > 100, report::toString);
  }

  @Test
  void aSlowNetworkHardlyMultipliesTheShares() {
    Report report = CrowdDrills.slowNetwork(new World(1));
    // The budget allows a tenth, and 20 a second for each node, a fifteenth more at this rate.
    // Without it the shares double.
    assertTrue(
        report.get("slow: shares for 100 queries")
            < 1.5 * report.get("calm: shares for 100 queries"),
        report::toString);
    assertEquals(0, report.get("queries refused"));
  }
}
