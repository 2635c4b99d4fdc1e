package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.sim.check.Report;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.client.TaggedFeed;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.fault.Faults;
import io.gridfold.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;

class TagsUnderFaultsTest {
  private static final int SEEDS = Integer.getInteger("seeds", 60);

  @Test
  void everyReplicaKeepsTheSameTagsAndEveryNewFigureEqualsAScan() {
    var sweep =
        new Sweep(
            TagsUnderFaultsTest::run,
            1,
            SEEDS,
            Runtime.getRuntime().availableProcessors(),
            1,
            _ -> {});
    sweep
        .failures()
        .forEach((seed, failure) -> {
          throw new AssertionError("seed " + seed, failure);
        });
    assertTrue(sweep.counts().get("checked answers").total() > 10L * SEEDS);
    assertTrue(sweep.counts().get("gridfold_filter_totals_total").seeds() > SEEDS / 2);
    assertTrue(sweep.counts().get("gridfold_tile_splits_total").seeds() > SEEDS / 8);
  }

  private static Report run(World world) {
    int nodes = world.pick(List.of(3, 3, 4, 5));
    world.network().setEncoding(world.chance(0.3));
    Rig rig = Rig.start(world, Settings.vary(world), nodes, nodes);
    var feed = new TaggedFeed(rig);
    var faults = new Faults(rig.cluster(), rig.health(), rig.client());
    world.runFor(6 * SECONDS);
    var counts = new Report();
    world.meters().counts().forEach(counts::put);
    faults.stop();
    world.runFor(SECONDS);
    feed.stop();
    rig.health().await(faults::isDoneDraining, "a drain goes on");
    rig.health().await();
    counts.put("checked answers", (long) feed.check());
    rig.history().check();
    return counts;
  }
}
