package io.gridfold.sim.drill;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.ClusterStatus.TileStatus;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.sim.check.Report;
import io.gridfold.sim.client.Client.Scrutiny;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.drill.Fleet.Load;
import io.gridfold.sim.world.World;
import io.gridfold.tile.TileMessage;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * How a large cluster of small nodes comes by its tiles and streams. Each is sized for 400 rows a
 * second.
 */
class NewLayersTest {
  private static final Settings SETTINGS =
      Settings.standard(32 << 20).with("tileRowsPerSecond", 400).with("retileNanos", 4 * SECONDS);

  private World world = new World(1);

  private Rig start(int nodes) {
    Rig rig = Rig.start(world, SETTINGS, nodes, nodes);
    rig.health().await();
    return rig;
  }

  private static Fleet feed(Rig rig, int rowsPerSecond, int rowsPerRequest, long ageMillis) {
    var load = new Load(rowsPerSecond, rowsPerRequest, 5, 40, 2_000_000, 1);
    return new Fleet(rig, load, ageMillis, Scrutiny.SCAN);
  }

  private static List<TileStatus> tiles(Rig rig) {
    return rig.health().latest().orElseThrow().tiles();
  }

  private static void finish(Fleet fleet) {
    var report = new Report();
    fleet.finish(report);
    assertEquals(0, report.get("queries refused"), "queries are refused");
    assertTrue(report.get("answers equal to a scan") > 5, report::toString);
  }

  @Test
  void aLargeFirstWriteDrawsALayerThatNeedsNoHandOver() {
    Rig rig = start(16);
    Fleet fleet = feed(rig, 4_000, 500, 0);
    world.runFor(3 * SECONDS);

    assertEquals(12, tiles(rig).size());
    assertEquals(0, world.meters().count("gridfold_tile_splits_total"));
    finish(fleet);
    rig.cluster().members().forEach(node -> node.host().losePower());
    rig.health().await();
    finish(fleet);
  }

  /** With large nodes' settings. A second such feed finds the room for tiles taken. */
  @ParameterizedTest
  @CsvSource({"3, 1", "13, 12"})
  void aLiveFeedInLargeRequestsBeginsOnAllTheTilesThatTheCoresCanUse(int nodes, int secondTiles) {
    Settings large = Settings.standard(4L << 30);
    Rig rig = Rig.start(world, new Settings(large.tuning(), large.store(), 4), nodes, nodes);
    rig.health().await();
    Fleet fleet = feed(rig, 4_000, 1_000, 0);
    world.runFor(SECONDS);
    int first = tiles(rig).size();
    assertEquals(Math.max(12, 2 * nodes), first);
    assertEquals(0, world.meters().count("gridfold_tile_splits_total"));

    var batch =
        rig.history()
            .dataset("other")
            .newBatch(rig.history().dataset("speed").readings().stream().limit(1_000).toList());
    rig.insist("a write", outcome -> rig.client().write(rig.anyNode(), batch, outcome));
    rig.health().await(() -> tiles(rig).size() > first, "it has no tile");
    assertEquals(first + secondTiles, tiles(rig).size());
    finish(fleet);
  }

  @Test
  void aDatasetThatWasCreatedEmptyGetsItsLayerBeforeAnyRow() {
    Rig rig = start(16);
    var created = rig.anyNode().service().orElseThrow().create("speed");
    rig.health().await(() -> created.isDone() && tiles(rig).size() == 1, "it is not created");
    long[] handedOverBytes = {0};
    world
        .network()
        .setSpy((_, _, message) -> {
          if (message instanceof TileMessage.ScanPage page) {
            handedOverBytes[0] += page.rows().length;
          }
        });
    Fleet fleet = feed(rig, 4_000, 500, 0);
    assertTrue(world.runUntil(() -> fleet.acknowledgedRows() > 0, 1_200 * MILLIS));
    world.runFor(2 * SECONDS);
    assertEquals(12, tiles(rig).size());
    assertEquals(0, handedOverBytes[0]);
    finish(fleet);
  }

  @Test
  void aFirstLayerAlsoUsesTheMachinesOfTheVoters() {
    Rig rig = Rig.start(world, SETTINGS, 60, 6);
    rig.health().await();
    Fleet fleet = feed(rig, 4_000, 500, 0);
    world.runFor(2 * SECONDS);

    var holders = tiles(rig).stream().flatMap(tile -> tile.replicas().stream()).toList();
    for (String machine : rig.cluster().machines()) {
      long held =
          rig.cluster().on(machine).stream().map(Member::name).filter(holders::contains).count();
      assertTrue(held >= 4, () -> machine + " has " + held + " of 36 replicas");
    }
    finish(fleet);
  }

  @Test
  void nodesThatJoinGetTheirShareOfTheFeedByOneNewLayer() {
    joinThreeToThree();
  }

  private void joinThreeToThree() {
    Rig rig = start(3);
    Fleet fleet = feed(rig, 2_400, 100, 0);
    world.runFor(6 * SECONDS);
    long layers = world.meters().count("gridfold_tile_splits_total");
    for (int i = 0; i < 3; i++) {
      rig.cluster().join("new" + i, List.of(rig.cluster().members().getFirst().host().id()));
    }
    world.runFor(40 * SECONDS);
    assertEquals(layers + 1, world.meters().count("gridfold_tile_splits_total"));
    var open = tiles(rig).stream().filter(tile -> tile.toMs() == null).toList();
    for (Member node : rig.cluster().members()) {
      long held = open.stream().filter(tile -> tile.replicas().contains(node.name())).count();
      assertEquals(open.size() / 2.0, (double) held, 1, open::toString);
    }
    finish(fleet);
  }

  @Test
  void noJoinCostsAQuery() {
    for (int seed = 2; seed <= 21; seed++) {
      world = new World(seed);
      joinThreeToThree();
    }
  }

  @Test
  void aSmallFirstWriteMakesOneTile() {
    Rig rig = start(16);
    Fleet fleet = feed(rig, 20, 20, 0);
    world.runFor(3 * SECONDS);

    assertEquals(1, tiles(rig).size());
    finish(fleet);
  }

  @Test
  void mostReplicasOfEachNewTileAreOnNodesThatHeldTheLastLayer() {
    Rig rig = Rig.start(world, SETTINGS.with("tileMaxRows", 2_000L), 80, 40);
    rig.health().await();
    Fleet fleet = feed(rig, 4_000, 500, 0);
    world.runFor(2 * SECONDS);
    List<TileStatus> first = tiles(rig);
    rig.health().await(() -> tiles(rig).size() > first.size(), "no layer follows");

    var warm = first.stream().flatMap(tile -> tile.replicas().stream()).toList();
    for (TileStatus tile : tiles(rig)) {
      assertTrue(tile.replicas().stream().filter(warm::contains).count() >= 2, tile::toString);
    }
    finish(fleet);
  }

  @Test
  void queriesThatCoverWholeTilesAreSpreadOverTheirReplicas() {
    Rig rig = start(48);
    Fleet fleet = feed(rig, 4_000, 500, 0);
    world.runFor(2 * SECONDS);
    var reads = new TreeMap<String, Integer>();
    world
        .network()
        .setSpy((_, to, message) -> {
          if (message instanceof TileMessage.Read) {
            reads.merge(to.id().name(), 1, Integer::sum);
          }
        });
    var dataset = rig.history().dataset("speed");
    for (Member node : rig.cluster().members()) {
      rig.insist(
          "a query",
          outcome ->
              rig.client()
                  .aggregate(
                      node,
                      dataset,
                      List.of(Buckets.of(Box.ALL)),
                      Scrutiny.SCAN,
                      _ -> {},
                      outcome));
    }

    assertEquals(36, reads.size(), reads::toString);
    assertTrue(Collections.max(reads.values()) < 2 * 48 / 3, reads::toString);
    finish(fleet);
  }

  /** Sizes and rates are a tenth of those of nodes of 512 MiB, on starved machines. */
  @Test
  void smallNodesOpenStreamsEnoughForTheirFeedWhileCutsAreSlow() {
    // Single seconds range from half of the mean to half as much again.
    long rate = rateWhileCutsAreSlow(world, 12);
    assertTrue(rate > 80_000, () -> rate + " rows a second");
  }

  @Test
  void andKeepUpWithItFromTheEighthSecondOn() {
    for (long seed = 1; seed <= 10; seed++) {
      long rate = rateWhileCutsAreSlow(new World(seed), 3);
      assertTrue(rate > 75_000, () -> rate + " rows a second");
    }
  }

  private long rateWhileCutsAreSlow(World world, int seconds) {
    Settings small = Settings.standard(256 << 20);
    Settings settings =
        small
            .with("pageBytes", small.tuning().pageBytes() / 10)
            .with("prefixRowsPerSecond", small.tuning().prefixRowsPerSecond() / 10);
    Rig rig = Rig.start(world, settings, 16, 16);
    rig.health().await();
    world.network().setDelay((_, _, _) -> 60 * MILLIS);
    Fleet fleet = feed(rig, 80_000, 100, 0);
    world.runFor(8 * SECONDS);
    long before = fleet.acknowledgedRows();
    world.runFor(seconds * SECONDS);
    return (fleet.acknowledgedRows() - before) / seconds;
  }

  /** The few pulls that remain are those of tiles that are being moved. */
  @Test
  void aNewLayersReplicasDoNotPullFromEveryStream() {
    Report report = CostDrill.run(world, 16, 2);
    assertTrue(report.get("new layer: pulls") < 3 * report.get("open tiles"), report::toString);
  }
}
