package io.gridfold.sim.load;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A node restarts under a feed, while other programs keep its machine busy. */
@Execution(ExecutionMode.CONCURRENT)
class BusyCoresTest {
  private static final String WARNING = "still catching up";

  @Test
  void aNodeThatKeptUpBeforeItsRestartCatchesUp() {
    try (var site = new Site(new World(1), Size.THREE_NODES)) {
      Member node = crowdAFollower(site, 16);
      site.world.runFor(10 * SECONDS);
      assertTrue(site.rig.health().of(node).orElseThrow().mergeLagMs() < 500);

      restart(site, node);
      long endNanos = site.world.nowNanos() + 45 * SECONDS;
      site.await(() -> node.isReady() || site.world.nowNanos() > endNanos, "time stands still");
      assertTrue(node.isReady());
      assertFalse(site.rig.health().warns(WARNING));
      site.finish();
    }
  }

  @Test
  void theStatusNamesOneThatCannot() {
    try (var site = new Site(new World(1), Size.THREE_NODES)) {
      Member node = crowdAFollower(site, 60);
      restart(site, node);
      site.await(() -> site.rig.health().warns(WARNING), "the status does not warn");
      assertFalse(node.isReady());
    }
  }

  private static Member crowdAFollower(Site site, int threads) {
    site.preload(site.size.rowsPerSecond(), 5);
    site.world.runFor(5 * SECONDS);
    Member node = site.rig.health().inLedger("member").getFirst();
    site.hardware.occupy(node.host(), threads);
    return node;
  }

  private static void restart(Site site, Member node) {
    node.host().crash();
    site.holdDown(List.of(node), 5);
  }
}
