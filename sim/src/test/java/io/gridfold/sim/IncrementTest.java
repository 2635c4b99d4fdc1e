package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.sim.check.Reading;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The files tell which readings came after a cut, wherever those have been moved since. */
class IncrementTest {
  private static final int ROWS = 4;
  private static final int SEEDS = 10;

  private World world;
  private final Settings settings =
      Settings.tiny().with("tileMaxRows", 500L).with("tileRowsPerSecond", 1_000);
  private Rig rig;
  private final List<String> written = new ArrayList<>();
  private final List<Long> cutsBefore = new ArrayList<>();
  private long cutAfterTheFeed;

  @Test
  void anIncrementIsWholeAndSmallAfterAHandOverAndADrain() {
    handOverAndDrain(1, settings.with("hotBytes", 0L));
    assertEachIsWhole();
    assertEachIsSmall();
  }

  /** A head's rows share the cut of its newest, but moving them gives them no later one. */
  @Test
  void withSlabsItIsWholeAndHasNothingForTheMoves() {
    for (long seed = 1; seed <= SEEDS; seed++) {
      handOverAndDrain(seed, settings);
      assertEachIsWhole();
      for (int replica = 0; replica < 3; replica++) {
        assertEquals(List.of(), rig.audit().storedSince(cutAfterTheFeed, replica), "seed " + seed);
      }
    }
  }

  @Test
  @ExpectedToFail("readings are found for")
  void withSlabsItIsAsSmall() {
    for (long seed = 1; seed <= SEEDS; seed++) {
      handOverAndDrain(seed, settings);
      assertEachIsSmall();
    }
  }

  private void handOverAndDrain(long seed, Settings chosen) {
    world = new World(seed);
    written.clear();
    cutsBefore.clear();
    rig = Rig.start(world, chosen, 4, 4);
    rig.health().await();
    while (world.meters().count("gridfold_tile_splits_total") == 0) {
      assertTrue(written.size() < 5_000, "no layer took over");
      write();
    }
    cutAfterTheFeed = rig.audit().cut();
    world.runFor(3 * SECONDS);
    Member leaving = rig.cluster().members().get(1);
    rig.insist("a drain", outcome -> rig.client().drain(rig.anyNode(), leaving, outcome));
    rig.health().await(() -> rig.health().shows(leaving, "drained"), "it is not drained");
    world.runFor(3 * SECONDS);
    assertTrue(world.meters().count("gridfold_tile_copies_total") > 0);
  }

  private void assertEachIsWhole() {
    for (int write = 0; write < cutsBefore.size(); write++) {
      assertTrue(
          found(write).containsAll(added(write)), "readings after write " + write + " were missed");
    }
  }

  private void assertEachIsSmall() {
    for (int write = 0; write < cutsBefore.size(); write++) {
      int found = found(write).size();
      int added = added(write).size();
      assertTrue(found < 3 * added, found + " readings are found for " + added);
    }
  }

  private List<String> added(int write) {
    return written.subList(ROWS * write, written.size());
  }

  private List<String> found(int write) {
    return rig.audit().storedSince(cutsBefore.get(write), write % 3);
  }

  /** Half are late. The others are ahead of the feed, so the next layer takes them over. */
  private void write() {
    var readings = new ArrayList<Reading>();
    for (int row = 0; row < ROWS; row++) {
      long offMillis = written.size() * 7_919L % 3_600_000 * (row % 2 == 0 ? -1 : 1);
      int place = written.size() * 104_729 % 1_000_000;
      readings.add(new Reading("car" + row, world.nowMillis() + offMillis, place, -place, 1));
      written.add(readings.getLast().toString());
    }
    cutsBefore.add(rig.audit().cut());
    var batch = rig.history().dataset("d").newBatch(readings);
    rig.insist("a write", outcome -> rig.client().write(rig.anyNode(), batch, outcome));
    world.runFor(50 * MILLIS);
  }
}
