package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.sim.check.Reading;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The files tell which readings came after a cut, wherever those have been moved since. */
class IncrementTest {
  private static final int ROWS = 4;

  private final World world = new World(1);
  private final Settings settings =
      Settings.tiny().with("tileMaxRows", 500L).with("tileRowsPerSecond", 1_000);
  private Rig rig;
  private final List<String> written = new ArrayList<>();
  private final List<Long> cutsBefore = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anIncrementIsWholeAndSmallAfterAHandOverAndADrain(boolean slabs) {
    rig = Rig.start(world, slabs ? settings : settings.with("hotBytes", 0L), 4, 4);
    rig.health().await();
    while (world.meters().count("gridfold_tile_splits_total") == 0) {
      assertTrue(written.size() < 5_000, "no layer took over");
      write();
    }
    world.runFor(3 * SECONDS);
    Member leaving = rig.cluster().members().get(1);
    rig.insist("a drain", outcome -> rig.client().drain(rig.anyNode(), leaving, outcome));
    rig.health().await(() -> rig.health().shows(leaving, "drained"), "it is not drained");
    world.runFor(3 * SECONDS);
    assertTrue(world.meters().count("gridfold_tile_copies_total") > 0);

    for (int write = 0; write < cutsBefore.size(); write++) {
      List<String> added = written.subList(ROWS * write, written.size());
      List<String> found = rig.audit().storedSince(cutsBefore.get(write), write % 3);
      assertTrue(found.containsAll(added), "readings after write " + write + " were missed");
      assertTrue(found.size() < 3 * added.size(), found.size() + " for " + added.size());
    }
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
