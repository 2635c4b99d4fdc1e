package io.gridfold.sim;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

class SimulationTest {
  /** The quick check asks for fewer. */
  private static final int SEEDS = Integer.getInteger("gridfold.seeds", 1_000);

  private static final int CROWD_SEEDS = 12;

  @Test
  void thePromisesHoldWhileEveryMechanismMeetsFaults() {
    Sweep sweep = sweep(1, SEEDS);
    for (String mechanism :
        List.of(
            "cell_splits",
            "tile_splits",
            "tile_moves",
            "tile_copies",
            "seals",
            "compactions",
            "slab_parts",
            "slab_joins",
            "slab_drops",
            "slab_loads",
            "side_rows",
            "buffer_trims",
            "ledger_snapshots")) {
      long seeds = sweep.counts().get("gridfold_" + mechanism + "_total").seeds();
      assertTrue(seeds >= SEEDS / 8, mechanism + " happened in only " + seeds + " seeds");
    }
    long answers = sweep.counts().get("checked answers").total();
    long exact = sweep.counts().get("checked answers equal to a scan").total();
    assertTrue(answers > 20L * SEEDS && exact > answers * 0.95, exact + " of " + answers);
  }

  @Test
  void thePromisesHoldWhileACrowdHasItsTilesDivided() {
    long seeds = sweep(-CROWD_SEEDS, -1).counts().get("gridfold_hot_tiles_total").seeds();
    assertTrue(seeds >= CROWD_SEEDS / 6, "hot tiles were divided in only " + seeds + " seeds");
  }

  private static Sweep sweep(long first, long last) {
    var sweep =
        new Sweep(
            Simulation::run, first, last, Runtime.getRuntime().availableProcessors(), 1, _ -> {});
    sweep
        .failures()
        .forEach((seed, failure) -> {
          throw new AssertionError("replay with: gridfold sim --trace --seed " + seed, failure);
        });
    return sweep;
  }

  @ParameterizedTest(name = "{0}: {1}")
  @CsvFileSource(resources = "/seeds-that-failed.csv")
  void aSeedThatOnceFailedPasses(long seed, String cause) {
    assertTrue(Simulation.run(new World(seed)).get("checked answers") > 0, cause);
  }

  @Test
  void aHealedClusterHasThreeCopiesAfterAClone() {
    assertTrue(Simulation.run(new World(8081002)).get("checked answers") > 0);
  }

  @Test
  void aCrowdsTileGetsItsCopyAfterAMachineIsLost() {
    assertTrue(Simulation.run(new World(-8087080)).get("checked answers") > 0);
  }

  @Test
  void aSeedReplaysExactlyWithOrWithoutATrace() {
    for (long seed : List.of(1, 2, 3, -1)) {
      var plain = new World(seed);
      var traced = new World(seed);
      var lines = new ArrayList<String>();
      traced.traceTo(lines::add);
      assertEquals(Simulation.run(plain).figures(), Simulation.run(traced).figures());
      assertEquals(plain.fingerprint(), traced.fingerprint());
      assertTrue(lines.stream().anyMatch(line -> line.matches(" *[0-9.]+ n\\d+ +INFO .*")));
    }
  }
}
