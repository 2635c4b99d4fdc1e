package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Selection;
import io.gridfold.region.Region;
import io.gridfold.region.Stroke;
import io.gridfold.sim.check.Dataset;
import io.gridfold.sim.check.Reading;
import io.gridfold.sim.client.Client;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.fault.SlowSearches;
import io.gridfold.sim.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Regions that fit their gateway meet replicas with 96 MiB, of which they may share 6. */
class HugeRegionsTest {
  private final World world = new World(1);
  private final Rig rig = Rig.start(world, Settings.standard(96 << 20), 7, 7);
  private final Dataset dataset = rig.history().dataset("d");

  @Test
  void aReplicaPreparesOneHugeRegionAtATimeAndNoneThatCannotFit() {
    rig.health().await();
    var reading = new Reading("car", world.nowMillis(), 0, 0, 1);
    rig.client().write(rig.anyNode(), dataset.newBatch(List.of(reading)), _ -> {});
    world.runFor(SECONDS);
    SlowSearches.start(world, Integer.MAX_VALUE, 200 * MILLIS);
    Member gateway = withoutTheTile();
    assertEquals(3, answered(gateway, 6, 40_000), "one on each replica");
    assertEquals(6, answered(gateway, 6, 2_000));
    // Those searches have brought the tile readers.
    assertEquals(1, answered(withoutTheTile(), 1, 300_000));
    assertEquals(0, answered(withoutTheTile(), 1, 400_000));
  }

  private Member withoutTheTile() {
    var status = rig.anyNode().service().orElseThrow().status();
    world.runFor(100 * MILLIS);
    List<String> replicas = status.resultNow().tiles().getFirst().replicas();
    return rig.cluster().members().stream()
        .filter(member -> !replicas.contains(member.toString()))
        .findFirst()
        .orElseThrow();
  }

  private int answered(Member gateway, int queries, int corners) {
    // Its corners go up the diagonal, clear of the reading.
    long[] zigzag = LongStream.range(0, 2L * corners).map(i -> 9 + i + i % 3).toArray();
    var region = Region.of(List.of(new Stroke(Stroke.Kind.SHELL, 0, zigzag)));
    Buckets part = Buckets.of(new Box(0, 1 << 20, 0, 1 << 20, 0, Box.FOREVER));
    var outcomes = new ArrayList<Boolean>();
    for (int i = 0; i < queries; i++) {
      rig.client()
          .aggregate(
              gateway,
              dataset,
              List.of(part.selecting(Selection.ALL.in(List.of(region)))),
              Client.Scrutiny.CUT_ONLY,
              _ -> {},
              outcomes::add);
    }
    world.runFor(5 * SECONDS);
    assertEquals(queries, outcomes.size());
    return Collections.frequency(outcomes, true);
  }
}
