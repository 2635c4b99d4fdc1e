package io.gridfold.sim.drill;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;

import io.gridfold.api.ClusterStatus.TileStatus;
import io.gridfold.intake.IntakeMessage;
import io.gridfold.ledger.LeaderMessage;
import io.gridfold.merge.MergeMessage;
import io.gridfold.sim.check.Report;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.drill.Fleet.Load;
import io.gridfold.sim.fault.Faults;
import io.gridfold.sim.world.SimNetwork.Weather;
import io.gridfold.sim.world.World;
import io.gridfold.tile.TileMessage;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/** Traffic that piles up in one place, and a cluster in which everything is slow at once. */
public final class CrowdDrills {
  private static final int NODES = 12;
  private static final String HOT_TILES = "gridfold_hot_tiles_total";

  private CrowdDrills() {}

  /** With production time-outs, a third of the rows move into one town. */
  public static Report crowd(World world) {
    Rig rig = start(world, Settings.standard(256 << 20).with("tileMaxRows", 200_000L));
    var fleet = new Fleet(rig, new Load(1_000, 10, 50, 40, 2_000_000, 1), 0);
    world.runFor(20 * SECONDS);
    List<Integer> before = openTiles(rig);
    long startNanos = world.nowNanos();
    fleet.crowd();
    rig.health().await(() -> !openTiles(rig).containsAll(before), "the crowd's tile stays open");
    var report = new Report();
    report.put("milliseconds until the split", (world.nowNanos() - startNanos) / MILLIS);
    world.runFor(20 * SECONDS);
    List<Integer> after = openTiles(rig);
    report.put("open tiles before", before.size());
    report.put("of those, still open", before.stream().filter(after::contains).count());
    report.put("open tiles after", after.size());
    fleet.finish(report);
    return report;
  }

  /** The crowd moves on every two seconds while faults run, and tiles also close by size. */
  public static Report crowdWithFaults(World world) {
    long tileRows = world.pick(List.of(400L, 2_000L, 20_000L));
    Rig rig =
        start(world, Settings.tiny().with("tileMaxRows", tileRows).with("retileNanos", SECONDS));
    var fleet = new Fleet(rig, new Load(600, 6, 30, 40, 2_000_000, 1), 0);
    world.runFor(2 * SECONDS);
    var faults = new Faults(rig.cluster(), rig.health(), rig.client());
    for (int moves = 0; moves < 4; moves++) {
      fleet.crowd();
      world.runFor(2 * SECONDS);
    }
    faults.stop();
    rig.health().await(faults::isDoneDraining, "a drain goes on");
    var report = new Report();
    report.put("hot tiles divided", world.meters().count(HOT_TILES));
    fleet.finish(report);
    rig.health().await();
    return report;
  }

  /** Messages take up to 40 ms and most slices are lost, so every replica is behind at once. */
  public static Report slowNetwork(World world) {
    Rig rig = start(world, Settings.standard(256 << 20));
    var fleet = new Fleet(rig, new Load(1_000, 10, 4_000, 40, 2_000_000, 1), 0);
    var shares = new AtomicLong();
    var slow = new AtomicBoolean();
    world
        .network()
        .setFilter((_, _, message) -> {
          if (message instanceof TileMessage.Read read) {
            shares.addAndGet(read.shares().size());
          }
          return !(slow.get() && message instanceof MergeMessage.Slices && world.chance(0.7));
        });
    var report = new Report();
    for (String when : List.of("calm", "slow")) {
      world.runFor(3 * SECONDS);
      shares.set(0);
      long asked = fleet.asked();
      world.runFor(SECONDS);
      report.put(when + ": shares for 100 queries", 100 * shares.get() / (fleet.asked() - asked));
      slow.set(true);
      world.network().setWeather(new Weather(40 * MILLIS, 0, 0, 0, 1));
    }
    slow.set(false);
    world.network().setWeather(Weather.CALM);
    fleet.finish(report);
    return report;
  }

  /** No chunk is committed for ten seconds, while clients keep writing and sending again. */
  public static Report fullWriters(World world) {
    Rig rig = start(world, Settings.standard(2 << 20));
    var fleet = new Fleet(rig, new Load(2_000, 20, 1, 40, 2_000_000, 1), 0);
    world.runFor(2 * SECONDS);
    var batches = new AtomicLong();
    var asks = new AtomicLong();
    world
        .network()
        .setFilter((_, _, message) -> {
          batches.addAndGet(message instanceof IntakeMessage.Append ? 1 : 0);
          asks.addAndGet(message instanceof IntakeMessage.AskCredit ? 1 : 0);
          return true;
        });
    // A filter would let through what a writer that also leads reports to itself.
    world
        .network()
        .setWrapper((_, message) ->
            message instanceof LeaderMessage.Report
                ? new LeaderMessage.Report(List.of(), 0, false)
                : message);
    world.runFor(7 * SECONDS);
    batches.set(0);
    asks.set(0);
    world.runFor(3 * SECONDS);
    var report = new Report();
    report.put("batches sent to full writers", batches.get());
    report.put("times that room was asked for", asks.get());
    world.network().setWrapper((_, message) -> message);
    fleet.finish(report);
    return report;
  }

  private static Rig start(World world, Settings settings) {
    Rig rig = Rig.start(world, settings.with("tileRowsPerSecond", 10), NODES, NODES);
    rig.health().await();
    return rig;
  }

  private static List<Integer> openTiles(Rig rig) {
    return rig.health().latest().orElseThrow().tiles().stream()
        .filter(tile -> tile.toMs() == null)
        .map(TileStatus::id)
        .toList();
  }
}
