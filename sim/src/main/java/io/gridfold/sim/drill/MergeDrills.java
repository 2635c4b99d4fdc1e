package io.gridfold.sim.drill;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;

import io.gridfold.api.MergeStage;
import io.gridfold.ledger.Beat;
import io.gridfold.merge.MergeMessage;
import io.gridfold.sim.check.Report;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.drill.Fleet.Load;
import io.gridfold.sim.world.Host;
import io.gridfold.sim.world.World;
import java.time.Duration;
import java.util.HashSet;
import java.util.LongSummaryStatistics;
import java.util.Set;

/** The three ways in which merging is feared to fail. */
public final class MergeDrills {
  private static final long HEAP_BYTES = 3L << 30;
  private static final int WORKERS = 40;
  private static final String CELL_SPLITS = "gridfold_cell_splits_total";
  private static final String SLICED = "gridfold_chunks_sliced_total";

  private MergeDrills() {}

  /** With production settings, the whole feed lands in two spots a metre wide. */
  public static Report hotCell(World world, int rowsPerSecond, int seconds) {
    Rig rig = Rig.start(world, Settings.standard(HEAP_BYTES), 3, 3);
    rig.health().await();
    var fleet = new Fleet(rig, new Load(rowsPerSecond, 1_000, 5, 2, 100, 1), 0);
    var report = new Report();
    // Acknowledgements come once a beat, so a single look at the backlog shows mostly its phase.
    var all = new LongSummaryStatistics();
    var lastBeat = new LongSummaryStatistics();
    for (long nanos = MILLIS; nanos <= seconds * SECONDS; nanos += MILLIS) {
      world.runFor(MILLIS);
      long behind = rowsPerSecond * nanos / SECONDS - fleet.acknowledgedRows();
      all.accept(behind);
      if (nanos > seconds * SECONDS - Beat.LOADED_NANOS) {
        lastBeat.accept(behind);
      }
    }
    report.put("most rows behind the feed", all.getMax());
    report.put("mean rows behind the feed in the last beat", Math.round(lastBeat.getAverage()));
    report.put("cell splits while writes went on", world.meters().count(CELL_SPLITS));
    report.put("rows acknowledged meanwhile", fleet.acknowledgedRows());
    fleet.finish(report);
    return report;
  }

  /**
   * Forty nodes' workers feed one spot, whose cells keep splitting. Workers and the spot's replicas
   * take turns to crash 1, 2, 3 and more disk calls or sends from now, with and without power loss.
   */
  public static Report crashingWorkers(World world, int steps) {
    Settings settings =
        Settings.tiny()
            .with("prefixRowsPerSecond", 5)
            .with("tileRowsPerSecond", 1_000_000)
            .with("tileMaxRows", 1_000_000L)
            .with("giveUpNanos", 60 * SECONDS)
            .with("checkpointNanos", 200 * MILLIS);
    Rig rig = Rig.start(world, settings, WORKERS, WORKERS);
    rig.health().await();
    Set<Host> feeders = new HashSet<>();
    world
        .network()
        .setFilter((from, _, message) -> {
          if (message instanceof MergeMessage.Slices slices && slices.mapCut() > 0) {
            feeders.add(from);
          }
          return true;
        });
    var fleet = new Fleet(rig, new Load(600, 4, 10, 1, 100, 1), 0);
    rig.health().await(() -> feeders.size() >= WORKERS, "fewer than 40 workers feed the spot");
    long startsBefore = starts(world);
    long splitsBefore = world.meters().count(CELL_SPLITS);
    long trimsBefore = world.meters().count("gridfold_buffer_trims_total");
    for (int step = 1; step <= steps; step++) {
      rig.anyNode().host().crashAtStep(step, world.chance(0.5));
      world.runFor(150 * MILLIS);
      replicaOfTheSpot(rig).crashAtDiskCall(step, world.chance(0.5));
      world.runFor(350 * MILLIS);
    }
    var report = new Report();
    report.put("workers that fed the spot", feeders.size());
    report.put("crashes", starts(world) - startsBefore);
    report.put("cell splits meanwhile", world.meters().count(CELL_SPLITS) - splitsBefore);
    report.put(
        "trims meanwhile", world.meters().count("gridfold_buffer_trims_total") - trimsBefore);
    world.hosts().forEach(Host::disarm);
    fleet.finish(report);
    return report;
  }

  private static long starts(World world) {
    return world.hosts().stream().mapToLong(Host::starts).sum();
  }

  private static Host replicaOfTheSpot(Rig rig) {
    var replicas = rig.health().latest().orElseThrow().tiles().getFirst().replicas();
    String name = rig.world().pick(replicas);
    return rig.cluster().members().stream()
        .filter(member -> member.name().equals(name))
        .map(Member::host)
        .findAny()
        .orElseThrow();
  }

  /** With production settings, one stage of merging stops on every node for 30 seconds. */
  public static Report stoppedMerging(World world, MergeStage stage, int rowsPerSecond) {
    Rig rig = Rig.start(world, Settings.standard(HEAP_BYTES), 3, 3);
    rig.health().await();
    var fleet = new Fleet(rig, new Load(rowsPerSecond, 1_000, 1, 2, 1_000_000, 1), 0);
    world.runFor(SECONDS);
    var stop = Duration.ofSeconds(30);
    rig.cluster().members().forEach(node -> node.service().orElseThrow().pauseMerging(stage, stop));
    world.runFor(100 * MILLIS);
    long rowsBefore = fleet.acknowledgedRows();
    long slicedBefore = world.meters().count(SLICED);
    world.runFor(stop.toNanos() - 200 * MILLIS);
    var report = new Report();
    report.put("rows acknowledged while stopped", fleet.acknowledgedRows() - rowsBefore);
    report.put("chunks sliced while stopped", world.meters().count(SLICED) - slicedBefore);
    report.put("most rows that a query found outside cells", fleet.mostRowsBuffered());
    world.runFor(2 * SECONDS);
    fleet.finish(report);
    return report;
  }
}
