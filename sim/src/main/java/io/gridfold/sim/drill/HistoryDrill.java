package io.gridfold.sim.drill;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;

import io.gridfold.api.ClusterStatus;
import io.gridfold.sim.check.Report;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.drill.Fleet.Load;
import io.gridfold.sim.world.Host;
import io.gridfold.sim.world.World;
import java.util.ArrayList;

/**
 * Loads days of history into 30 nodes, as many tiles as 400,000 readings a second would fill at 128
 * million each, though each holds only a few dozen. It reports what grows with the tiles.
 */
public final class HistoryDrill {
  private static final int NODES = 30;
  private static final int TILES_PER_DAY = 270;
  private static final long DAY_MILLIS = 86_400_000;
  private static final int TILES_PER_LAYER = 40;

  private HistoryDrill() {}

  public static Report run(World world, int days) {
    Settings settings =
        Settings.standard(256 << 20)
            .with("retileNanos", SECONDS)
            .with("checkpointNanos", 500 * MILLIS)
            .with("snapshotEvery", 500)
            .with("tileMaxRows", 10L)
            .with("tileRowsPerSecond", 25);
    Rig rig = Rig.start(world, settings, NODES, NODES);
    rig.health().await();
    // A layer closes about every second and a half.
    long timeScale = DAY_MILLIS * TILES_PER_LAYER / TILES_PER_DAY / 1_500;
    var load = new Load(25 * TILES_PER_LAYER, 50, 2, 40, 2_000_000, timeScale);
    var fleet = new Fleet(rig, load, 2L * days * DAY_MILLIS);
    for (int tiles = 0; tiles < days * TILES_PER_DAY; tiles = status(rig).tileCount()) {
      int before = tiles;
      rig.health().await(() -> status(rig).tileCount() > before, "no more tiles are made");
    }
    var report = new Report();
    report.put("most tile replicas awake on a node", world.meters().peak("gridfold_awake_tiles"));
    fleet.finish(report);
    rig.health().await(() -> status(rig).bufferBytes() == 0, "the buffer is not trimmed");
    report.put("tiles", status(rig).tileCount());
    report.put(
        "bytes of the largest ledger snapshot",
        world.meters().peak("gridfold_ledger_snapshot_bytes"));
    report.put(
        "most tile replicas on a node",
        status(rig).nodes().stream()
            .mapToLong(ClusterStatus.NodeStatus::tiles)
            .max()
            .orElseThrow());
    report.put(
        "fewest tile replicas on a node",
        status(rig).nodes().stream()
            .mapToLong(ClusterStatus.NodeStatus::tiles)
            .min()
            .orElseThrow());
    report.put(
        "most files on a node",
        world.hosts().stream().mapToLong(host -> host.disk().paths().size()).max().orElseThrow());
    report.put(
        "most mapped files on a node",
        world.hosts().stream()
            .mapToLong(host -> host.disk().mappedPaths().size())
            .max()
            .orElseThrow());
    report.put(
        "most open files on a node",
        world.hosts().stream().mapToLong(Host::openFiles).max().orElseThrow());

    long restartNanos = world.nowNanos();
    world.hosts().forEach(Host::losePower);
    rig.health()
        .await(
            () -> rig.cluster().members().stream().allMatch(Member::isReady),
            "the nodes are not ready");
    report.put(
        "milliseconds to ready after a power loss of all",
        (world.nowNanos() - restartNanos) / MILLIS);
    rig.health().await();
    report.put(
        "milliseconds until every file was read again", (world.nowNanos() - restartNanos) / MILLIS);
    long exportNanos = world.nowNanos();
    var outcomes = new ArrayList<Boolean>();
    rig.client().exportAll(rig.anyNode(), outcomes::add);
    rig.health().await(() -> outcomes.contains(true), "the export of everything does not finish");
    report.put("milliseconds to export everything", (world.nowNanos() - exportNanos) / MILLIS);
    report.put("answers equal to a scan", rig.history().check().exact());
    return report;
  }

  private static ClusterStatus status(Rig rig) {
    return rig.health().latest().orElseThrow();
  }
}
