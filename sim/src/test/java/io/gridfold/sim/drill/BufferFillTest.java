package io.gridfold.sim.drill;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.ClusterStatus;
import io.gridfold.sim.check.Batch;
import io.gridfold.sim.check.Reading;
import io.gridfold.sim.check.Report;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.drill.Fleet.Load;
import io.gridfold.sim.fault.SlowSearches;
import io.gridfold.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The intake buffer fills, because the one tile's checkpoints are a day apart. */
class BufferFillTest {
  private static final long BUFFER_BYTES = 200_000;
  private static final int TOWN_E7 = 2_000_000;
  private static final Settings SETTINGS =
      Settings.standard(1 << 30)
          .with("bufferBytes", BUFFER_BYTES)
          .with("checkpointNanos", 86_400 * SECONDS);

  private final World world = new World(1);
  private Rig rig;

  /** Under load each of 12 nodes writes a stream, and so holds about a quarter of the buffer. */
  @Test
  void theBufferDoesNotShrinkWhenItsStreamsAreClosed() {
    fill(SETTINGS.with("prefixRowsPerSecond", 40), 12, 1.8);
    world.runFor(15 * SECONDS);
    assertTrue(status().bufferBytes() > 1.8 * BUFFER_BYTES);
    assertTrue(takesAWrite());
  }

  @Test
  void writesAreRefusedOnceOneNodeHoldsTheLimit() {
    rig = Rig.start(world, SETTINGS, 4, 4);
    rig.health().await();
    new Fleet(rig, new Load(600, 10, 1, 40, TOWN_E7, 1), 0);
    rig.health().await(() -> status().bufferBytes() > BUFFER_BYTES, "the buffer stays small");
    world.runFor(SECONDS);
    assertFalse(takesAWrite());
    assertTrue(status().bufferBytes() < 1.1 * BUFFER_BYTES);
  }

  /** Of four nodes, one holds all three streams. */
  @ParameterizedTest
  @CsvSource({"0.3, true", "0.6, false"})
  void readersAreAddedOnlyBelowHalfFull(double share, boolean added) {
    fill(SETTINGS, 4, share);
    SlowSearches.start(world, TOWN_E7, 20 * MILLIS);
    var dashboards = new Fleet(rig, new Load(2, 2, 100, 40, TOWN_E7, 1), 0);
    world.runFor(15 * SECONDS);
    dashboards.finish(new Report());
    assertEquals(added, world.meters().count("gridfold_readers_added_total") > 0);
  }

  @Test
  void aDrainGoesOnAboveHalfFull() {
    fill(SETTINGS, 4, 0.6);
    String holder = status().tiles().getFirst().replicas().getFirst();
    Member leaving =
        rig.cluster().members().stream()
            .filter(node -> node.name().equals(holder))
            .findAny()
            .orElseThrow();
    rig.insist("a drain", outcome -> rig.client().drain(rig.anyNode(), leaving, outcome));
    world.runFor(5 * SECONDS);
    assertFalse(status().tiles().getFirst().replicas().contains(holder));
  }

  /** Writes until one copy of the buffer is this share of a node's limit. */
  private void fill(Settings settings, int nodes, double share) {
    rig = Rig.start(world, settings, nodes, nodes);
    rig.health().await();
    var fleet = new Fleet(rig, new Load(600, 10, 1, 40, TOWN_E7, 1), 0);
    rig.health()
        .await(() -> status().bufferBytes() > share * BUFFER_BYTES, "the buffer stays small");
    fleet.finish(new Report());
  }

  private boolean takesAWrite() {
    Batch batch =
        rig.history()
            .dataset("speed")
            .newBatch(List.of(new Reading("car", world.nowMillis(), 0, 0, 1)));
    var outcomes = new ArrayList<Boolean>();
    rig.client().write(rig.anyNode(), batch, outcomes::add);
    world.runUntil(() -> !outcomes.isEmpty(), 5 * SECONDS);
    return outcomes.getFirst();
  }

  private ClusterStatus status() {
    return rig.health().latest().orElseThrow();
  }
}
