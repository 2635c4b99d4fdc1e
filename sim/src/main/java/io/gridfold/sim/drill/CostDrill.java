package io.gridfold.sim.drill;

import static io.gridfold.env.Tuning.SECONDS;
import static io.gridfold.sim.drill.Bill.SHRINK;

import io.gridfold.ledger.cut.LedgerView;
import io.gridfold.ledger.map.ClusterMap;
import io.gridfold.reading.Box;
import io.gridfold.sim.check.Invariant;
import io.gridfold.sim.check.Report;
import io.gridfold.sim.client.Client.Scrutiny;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.drill.Fleet.Load;
import io.gridfold.sim.world.World;
import java.util.function.BooleanSupplier;

/**
 * Works out how busy each machine of a large cluster would be: on a settled map, and in the two
 * seconds in which a full layer gives way to the next. It runs all the requests of a load, each
 * with a hundredth of its rows, and draws up a {@link Bill}. Work takes no fake time.
 */
public final class CostDrill implements Member.Watcher {
  /** A tile of the usual rate is full after so long. */
  private static final int LAYER_SECONDS = 8;

  private final Rig rig;
  private final int scale;
  private final Report report = new Report();
  private long mapCut;
  private long openTiles;
  private boolean planning;

  private CostDrill(Rig rig, int scale) {
    this.rig = rig;
    this.scale = scale;
  }

  /** The scale multiplies 400,000 readings and 2,000 queries a second. */
  public static Report run(World world, int nodes, int scale) {
    return start(world, nodes, scale, LAYER_SECONDS).changeLayers();
  }

  /** The same for a crowd, once its tile is divided. No layer gets full. */
  public static Report crowd(World world, int nodes, int scale) {
    return start(world, nodes, scale, 3_600).gather();
  }

  private static CostDrill start(World world, int nodes, int scale, int layerSeconds) {
    Settings settings = Settings.standard(1L << 30);
    int tileRowsPerSecond = settings.tuning().tileRowsPerSecond() / SHRINK;
    settings =
        new Settings(settings.tuning(), settings.store(), Bill.CORES)
            .with("tileRowsPerSecond", tileRowsPerSecond)
            .with("tileMaxRows", (long) layerSeconds * tileRowsPerSecond)
            .with("prefixRowsPerSecond", settings.tuning().prefixRowsPerSecond() / SHRINK)
            .with("retileNanos", 4 * SECONDS)
            .with("pageBytes", settings.tuning().pageBytes() / SHRINK)
            .with("checkpointNanos", SECONDS);
    return new CostDrill(Rig.start(world, settings, nodes, nodes), scale);
  }

  @Override
  public void onLedger(LedgerView view) {
    ClusterMap map = view.map();
    if (map.tilesChangedAt() > mapCut) {
      mapCut = map.tilesChangedAt();
      planning = !map.plannedTiles().isEmpty();
      openTiles =
          map.tiles().stream().filter(tile -> tile.box().untilMillis() == Box.FOREVER).count();
    }
  }

  private Fleet feed() {
    rig.cluster().watch(this);
    rig.health().await();
    var load = new Load(scale * 400_000 / SHRINK, 1_000 / SHRINK, 10, 160, 2_000_000, 1);
    var fleet = new Fleet(rig, load, 0, Scrutiny.SCAN);
    long leastTiles = Math.min(5L * scale, rig.world().hosts().size());
    await(() -> !planning && openTiles >= leastTiles, "the feed gets too few tiles");
    return fleet;
  }

  private Report gather() {
    Fleet fleet = feed();
    rig.world().runFor(3 * SECONDS);
    fleet.crowd();
    rig.world().runFor(9 * SECONDS);
    report.put("open tiles", openTiles);
    measure("crowd: ", fleet);
    fleet.finish(report);
    return report;
  }

  private Report changeLayers() {
    Fleet fleet = feed();
    // The first layer is drawn from a short sample, and is soon replaced.
    await(() -> planning, "no layer follows a full one");
    await(() -> !planning, "the new layer does not take over");
    rig.world().runFor(2 * SECONDS);

    long rowsBefore = fleet.acknowledgedRows();
    report.put("open tiles", openTiles);
    measure("settled: ", fleet);
    report.put("readings a second", (fleet.acknowledgedRows() - rowsBefore) * SHRINK);

    await(() -> planning, "no layer follows a full one");
    measure("new layer: ", fleet);
    measure("a second later: ", fleet);
    await(() -> !planning, "the new layer does not take over");
    fleet.finish(report);
    return report;
  }

  private void await(BooleanSupplier condition, String complaint) {
    if (!rig.world().runUntil(condition, 30 * SECONDS)) {
      throw Invariant.KEEPS_UP.broken(complaint);
    }
  }

  private void measure(String when, Fleet fleet) {
    fleet.askMore(scale * 2_000, SECONDS);
    Bill.ofASecond(rig.world(), scale * 400_000L, scale * 2_400L)
        .report(when, rig.health().inLedger("leader").getFirst().host(), report);
  }
}
