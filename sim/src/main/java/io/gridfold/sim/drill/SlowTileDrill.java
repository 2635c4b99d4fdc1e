package io.gridfold.sim.drill;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;

import io.gridfold.api.ClusterStatus;
import io.gridfold.api.ClusterStatus.NodeStatus;
import io.gridfold.api.ClusterStatus.TileStatus;
import io.gridfold.sim.check.Invariant;
import io.gridfold.sim.check.Report;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.drill.Fleet.Load;
import io.gridfold.sim.fault.Swamp;
import io.gridfold.sim.world.World;
import java.util.List;

/**
 * A cold start under load: a new dataset is offered four times what its one tile can take, on a
 * {@link Swamp} of nodes that is large enough to use relays. Time-outs are those of production.
 * Rows, and the sizes that are measured in them, are a hundredth.
 */
public final class SlowTileDrill {
  private static final int NODES = 48;
  private static final int OFFERED_ROWS_PER_SECOND = 4_000;
  private static final int TILE_ROWS_PER_SECOND = OFFERED_ROWS_PER_SECOND / 4;

  /** Before a late heartbeat can tell the leader, the tile may fall three times 2 s behind. */
  private static final long MOST_LAG_MILLIS = 10_000;

  private static final long CAUGHT_UP_MILLIS = 1_000;

  private final Rig rig;
  private final Report report = new Report();

  private SlowTileDrill(World world) {
    Settings settings =
        Settings.standard(8 << 20)
            .with("pageBytes", 8 << 10)
            .with("tileRowsPerSecond", 400)
            .with("tileMaxRows", 1_280_000L)
            .with("prefixRowsPerSecond", 2_000)
            .with("leafRows", 64)
            .with("tailRows", 128)
            .with("segmentRows", 8_192);
    rig = Rig.start(world, settings, NODES, NODES);
  }

  /** The load lasts so many seconds, and within them a new layer must have taken over. */
  public static Report run(World world, int seconds) {
    return new SlowTileDrill(world).run(seconds);
  }

  private Report run(int seconds) {
    World world = rig.world();
    rig.health().await();
    var swamp = new Swamp(world, world.hosts(), TILE_ROWS_PER_SECOND);
    var fleet = new Fleet(rig, new Load(OFFERED_ROWS_PER_SECOND, 10, 20, 40, 2_000_000, 1), 0);
    rig.health().await(() -> !status().tiles().isEmpty(), "the dataset has no tile");
    TileStatus first = status().tiles().getLast();
    watch(first, swamp, seconds);
    report.put("rows acknowledged under load", fleet.acknowledgedRows());
    long stoppedNanos = world.nowNanos();
    fleet.finish(report);
    rig.health().await(() -> status().mergeLagMs() < CAUGHT_UP_MILLIS, "a tile stays behind");
    rig.health().await();
    report.put("milliseconds to recover", (world.nowNanos() - stoppedNanos) / MILLIS);
    return report;
  }

  private void watch(TileStatus first, Swamp swamp, int seconds) {
    long mostLagMillis = 0;
    long handedOverMillis = -1;
    for (long millis = 0; millis < seconds * SECONDS / MILLIS; millis += 100) {
      rig.world().runFor(100 * MILLIS);
      if (isOpen(first)) {
        mostLagMillis = Math.max(mostLagMillis, lagMillis(first.replicas()));
      } else if (handedOverMillis < 0) {
        handedOverMillis = millis;
      }
    }
    report.put(
        "replicas of the first tile behind relays",
        swamp.late().stream().filter(host -> first.replicas().contains(host.id().name())).count());
    report.put("most milliseconds that the first tile lagged", mostLagMillis);
    report.put("milliseconds until a new layer took over", handedOverMillis);
    if (mostLagMillis > MOST_LAG_MILLIS || handedOverMillis < 0) {
      throw Invariant.KEEPS_UP.broken("the first tile fell behind, or stayed open\n" + report);
    }
  }

  private boolean isOpen(TileStatus first) {
    return status().tiles().stream()
        .anyMatch(tile -> tile.id() == first.id() && tile.toMs() == null);
  }

  private long lagMillis(List<String> names) {
    return status().nodes().stream()
        .filter(node -> names.contains(node.name()))
        .mapToLong(NodeStatus::mergeLagMs)
        .max()
        .orElseThrow();
  }

  private ClusterStatus status() {
    return rig.health().latest().orElseThrow();
  }
}
