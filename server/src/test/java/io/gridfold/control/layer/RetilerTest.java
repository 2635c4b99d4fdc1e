package io.gridfold.control.layer;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.control.FakeLeader;
import io.gridfold.control.health.Traffic;
import io.gridfold.env.NodeId;
import io.gridfold.intake.gateway.TrafficSampler;
import io.gridfold.ledger.LeaderMessage.AdminCommand.Place;
import io.gridfold.ledger.LeaderMessage.FirstPlaces;
import io.gridfold.ledger.map.ClusterMap;
import io.gridfold.ledger.map.FeatureLevel;
import io.gridfold.ledger.map.Halves;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.ledger.map.Shape;
import io.gridfold.ledger.map.Tile;
import io.gridfold.reading.Box;
import io.gridfold.tile.Ranking;
import io.gridfold.tile.replica.Holdings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A leader hears of a made-up feed, of which one row in a hundred is late. */
class RetilerTest {
  private static final int SIDE_E7 = 100_000_000;
  private static final int POINTS = 2_000;
  private static final int SMALL_MIB = 512;
  private static final int LARGE_MIB = 13_312;

  private final FakeLeader leader = new FakeLeader();
  private final ClusterMap map = leader.context.map();
  private final Traffic traffic = new Traffic(leader.context);
  private final Retiler retiler = new Retiler(leader.context, leader.heartbeats, traffic);
  private final LayerSwitch switcher = new LayerSwitch(leader.context, leader.heartbeats);
  private final Random random = new Random(1);
  private final Map<Integer, Long> rows = new HashMap<>();
  private final Map<Integer, Long> searchNanos = new HashMap<>();

  private int storedRate;
  private int timesSent = 1;
  private int disorderMillis;

  /** The crowd's rows are late by anything up to this. */
  private int backlogMillis;

  private long keptRows = Long.MAX_VALUE;
  private double searchCores;
  private double crowdShare;
  private Place crowd = new Place(0, 0);
  private int mostReplacedAtOnce;

  @Test
  void aGrowingFeedDividesATenthOfTheTilesAtATime() {
    start(200, SMALL_MIB, 12);
    run(2_400_000, 25);

    assertTrue(open().size() >= 45 && open().size() <= 75, () -> open().size() + " tiles");
    assertTrue(mostReplacedAtOnce <= 6, () -> mostReplacedAtOnce + " at once");
    assertEquals(3 * open().size(), holders(open()).size());
  }

  @Test
  void rowsThatAreSentAgainAreNoLoad() {
    start(200, SMALL_MIB, 12);
    timesSent = 6;
    run(400_000, 40);

    assertEquals(12, map.tiles().size());
  }

  @Test
  void searchesCountToo() {
    start(200, SMALL_MIB, 12);
    run(620_000, 30);
    assertEquals(12, open().size());

    searchCores = 18;
    run(620_000, 30);
    assertTrue(open().size() >= 20, () -> open().size() + " tiles");
  }

  @Test
  void aHotSpotIsTooMuchForASmallNode() {
    start(200, SMALL_MIB, 12);
    crowdShare = 0.25;
    run(480_000, 20);

    assertTrue(open().size() > 12);
  }

  @Test
  void butNotForALargeOne() {
    start(200, LARGE_MIB, 12);
    crowdShare = 0.25;
    run(480_000, 20);

    assertEquals(12, map.tiles().size());
  }

  @Test
  void eachPieceKeepsANodeOfItsTile() {
    start(200, SMALL_MIB, 12);
    List<Tile> before = open();
    run(1_400_000, 25);

    assertTrue(open().size() >= 30);
    for (Tile old : before) {
      var pieces = open().stream().filter(tile -> meet(tile, old)).toList();
      assertEquals(
          Math.min(3, pieces.size()),
          pieces.stream().filter(tile -> old.replicas().stream().anyMatch(tile::isHeldBy)).count());
    }
  }

  @ParameterizedTest
  @CsvSource({"3, 12, 12", "30, 60, 10"})
  void fullTilesGoOnOneAtATimeOnEachNodeWithTheSameRanks(int nodes, int tiles, int mostWaves) {
    start(nodes, LARGE_MIB, tiles);
    run(tiles * 40_000, 3);
    List<Tile> before = open();
    before.forEach(tile -> rows.merge(tile.id(), leader.context.tuning().tileMaxRows(), Long::sum));
    run(tiles * 40_000, 30 * mostWaves + 10);

    assertEquals(2 * tiles, map.tiles().size());
    for (Tile old : before) {
      Tile next = open().stream().filter(tile -> meet(tile, old)).findAny().orElseThrow();
      assertEquals(old.box(), next.box().during(0, Box.FOREVER));
      for (NodeId node : holders(before)) {
        assertEquals(Ranking.of(old, node, map), Ranking.of(next, node, map));
      }
      for (Tile other : open()) {
        assertTrue(
            other.equals(next)
                || other.replicas().stream().noneMatch(next::isHeldBy)
                || Math.abs(other.box().fromMillis() - next.box().fromMillis()) > 29_000);
      }
    }
  }

  @Test
  void aFullTileGoesOnAheadOfALiveFeedThatIsOutOfOrder() {
    start(3, LARGE_MIB, 12);
    disorderMillis = 15_000;
    run(480_000, 30);
    rows.merge(open().getFirst().id(), leader.context.tuning().tileMaxRows(), Long::sum);
    run(480_000, 1);

    assertTrue(map.plannedTiles().iterator().next().box().fromMillis() > leader.nowNanos / MILLIS);
  }

  @Test
  void aBacklogBesideALiveFeedHasNoRowsHandedOver() {
    assertTrue(earliestTakeOverAmidABacklog(20) >= 0);
  }

  @Test
  void butAnImportOfHistoryHas() {
    assertTrue(earliestTakeOverAmidABacklog(600) < -3_600_000);
  }

  /** When new tiles begin, counted from the moment at which they are planned. */
  private long earliestTakeOverAmidABacklog(int minutes) {
    leader.nowNanos += 86_400 * SECONDS;
    start(3, LARGE_MIB, 12);
    run(400_000, 60);
    crowdShare = 0.8;
    backlogMillis = minutes * 60_000;
    long earliest = 0;
    for (int second = 0; second < 60; second++) {
      run(2_000_000, 1);
      for (Tile tile : map.plannedTiles()) {
        earliest = Math.min(earliest, tile.box().fromMillis() - leader.nowNanos / MILLIS);
      }
    }
    return earliest;
  }

  @Test
  void nodesThatJoinGetTheirShareATenthOfTheTilesAtATime() {
    start(30, LARGE_MIB, 60);
    run(2_400_000, 10);
    join(30, 60, LARGE_MIB);
    run(2_400_000, 200);

    assertTrue(mostReplacedAtOnce <= 6, () -> mostReplacedAtOnce + " at once");
    for (NodeId node : holders(open())) {
      assertTrue(open().stream().filter(tile -> tile.isHeldBy(node)).count() <= 4, node::name);
    }
    int settled = map.tiles().size();
    assertTrue(settled <= 150, () -> settled + " tiles");
    run(2_400_000, 60);
    assertEquals(settled, map.tiles().size());
  }

  @Test
  void aBusyNodeGetsNoTileFromOneThatIsNoBusier() {
    start(30, LARGE_MIB, 60);
    searchCores = 36;
    run(2_400_000, 10);
    List<Tile> before = open();
    List<NodeId> old = holders(before);
    join(30, 60, LARGE_MIB);
    for (int second = 0; second < 60 && open().equals(before); second++) {
      run(2_400_000, 1);
    }

    assertTrue(holders(open()).size() > 30);
    for (Tile tile : open()) {
      Tile last = before.stream().filter(one -> meet(tile, one)).findAny().orElseThrow();
      assertTrue(tile.replicas().stream().filter(old::contains).allMatch(last::isHeldBy));
    }
    run(2_400_000, 300);
    long onOld =
        open().stream().flatMap(tile -> tile.replicas().stream()).filter(old::contains).count();
    assertTrue(onOld <= 0.6 * 3 * open().size(), () -> onOld + " replicas are on old nodes");
  }

  @Test
  void rowsThatExpireAsFastAsTheyComeAreStillLoad() {
    start(3, LARGE_MIB, 12);
    keptRows = 100_000;
    run(480_000, 100);

    assertEquals(12, map.tiles().size());
  }

  @Test
  void tilesAreJoinedOnlyAfterALongLull() {
    start(30, LARGE_MIB, 60);
    run(200_000, 50);
    assertEquals(60, open().size());

    run(200_000, 30);
    assertTrue(open().size() >= 4 && open().size() <= 10, () -> open().size() + " tiles");
  }

  @Test
  void aWanderingCrowdLeavesEachTimeAKdTreeOfFewTiles() {
    start(12, LARGE_MIB, 24);
    crowdShare = 0.4;
    for (int move = 0; move < 30; move++) {
      crowd = new Place(random.nextInt(SIDE_E7), random.nextInt(SIDE_E7));
      for (int second = 0; second < 20; second++) {
        run(2_000_000, 1);
        assertRoutesAsAScan();
      }
      assertTrue(open().size() < 80, () -> open().size() + " tiles");
    }

    for (long millis = 0; millis < leader.nowNanos / MILLIS; millis += 1_000) {
      List<Shape> shapes = map.tiling(1).during(millis, millis + 1).toList();
      assertEquals(1, shapes.stream().mapToDouble(RetilerTest::area).sum(), 1e-12);
      assertEquals(shapes.size(), Halves.inOrder(shapes).size());
    }
  }

  /** Rows around the present, where planned tiles overlap the others. */
  private void assertRoutesAsAScan() {
    var points = new ArrayList<Traffic.Point>();
    for (int i = 0; i < 200; i++) {
      Place at = place();
      long millis = Math.max(0, leader.nowNanos / MILLIS + random.nextInt(-10_000, 10_000));
      points.add(new Traffic.Point(at.lonE7(), at.latE7(), millis, 1));
    }
    var routed = OldLayer.byTile(map.tiling(1), points);
    for (Tile tile : map.tiles()) {
      assertEquals(
          points.stream()
              .filter(one -> tile.box().contains(one.lonE7(), one.latE7(), one.timeMillis()))
              .toList(),
          routed.getOrDefault(tile.shape(), List.of()));
    }
  }

  private static boolean meet(Tile one, Tile other) {
    return !one.box().intersect(other.box()).isEmpty();
  }

  /** As a share of the world's. */
  private static double area(Shape shape) {
    Box box = shape.box();
    Box all = Box.ALL;
    return ((double) box.lonUntilE7() - box.lonFromE7())
        / ((double) all.lonUntilE7() - all.lonFromE7())
        * ((double) box.latUntilE7() - box.latFromE7())
        / ((double) all.latUntilE7() - all.latFromE7());
  }

  private void join(int from, int until, int memoryMib) {
    leader.commit(draft -> {
      for (int i = from; i < until; i++) {
        draft.nodes.add(FakeLeader.node(new NodeId("n" + i), "m" + i, memoryMib));
      }
    });
  }

  private void start(int nodes, int memoryMib, int tiles) {
    join(0, nodes, memoryMib);
    var places = Stream.generate(this::place).limit((long) tiles * FirstPlaces.FOR_A_TILE).toList();
    var placer = LayerPlacer.of(leader.context, leader.heartbeats);
    leader.commit(draft ->
        FirstLayers.add(draft, draft.addDataset("d", 0, 0), Tile.Stage.FIRST, places, placer));
  }

  private Place place() {
    return random.nextDouble() < crowdShare
        ? new Place(
            crowd.lonE7() + random.nextInt(300_000), crowd.latE7() + random.nextInt(300_000))
        : new Place(random.nextInt(SIDE_E7), random.nextInt(SIDE_E7));
  }

  private void run(int rowsPerSecond, int seconds) {
    storedRate = rowsPerSecond;
    for (int second = 0; second < seconds; second++) {
      leader.nowNanos += SECONDS;
      store();
      report();
      leader.commit(switcher::plan);
      leader.commit(retiler::plan);
      var planned = map.plannedTiles();
      long replaced =
          open().stream().filter(old -> planned.stream().anyMatch(tile -> meet(tile, old))).count();
      mostReplacedAtOnce = Math.max(mostReplacedAtOnce, (int) replaced);
    }
  }

  private void store() {
    var sample =
        new TrafficSampler.Sample(
            1, (long) storedRate * timesSent, new int[POINTS], new int[POINTS], new long[POINTS]);
    var points = new ArrayList<Traffic.Point>();
    for (int i = 0; i < POINTS; i++) {
      Place place = place();
      sample.lonE7()[i] = place.lonE7();
      sample.latE7()[i] = place.latE7();
      long lateMillis =
          random.nextInt(100) == 0 ? random.nextInt(60_000) : random.nextInt(disorderMillis + 1);
      if (backlogMillis > 0 && Math.max(place.lonE7(), place.latE7()) < 300_000) {
        lateMillis = random.nextInt(backlogMillis);
      }
      long millis = (leader.nowNanos - SECONDS + i * SECONDS / POINTS) / MILLIS;
      sample.timeMillis()[i] = Math.max(0, millis - lateMillis);
      points.add(new Traffic.Point(place.lonE7(), place.latE7(), sample.timeMillis()[i], 1));
    }
    traffic.take(List.of(sample));
    traffic.expire();
    OldLayer.byTile(map.tiling(1), points)
        .forEach((shape, own) -> {
          rows.merge(shape.tile(), (long) storedRate * own.size() / POINTS, Long::sum);
          searchNanos.merge(
              shape.tile(), (long) (searchCores * SECONDS / 3 * own.size() / POINTS), Long::sum);
        });
  }

  private void report() {
    var loads = new HashMap<NodeId, List<Holdings.Load>>();
    for (Tile tile : map.tiles()) {
      int id = tile.id();
      long added = rows.getOrDefault(id, 0L);
      var load =
          new Holdings.Load(
              id, Math.min(keptRows, added), added, 0, 0, searchNanos.getOrDefault(id, 0L), true);
      tile.replicas()
          .forEach(node -> loads.computeIfAbsent(node, _ -> new ArrayList<>()).add(load));
    }
    for (NodeInfo node : map.nodes()) {
      leader.beat(
          node.id(), FeatureLevel.NEWEST, loads.getOrDefault(node.id(), List.of()), List.of());
    }
  }

  private List<Tile> open() {
    return map.tiles().stream()
        .filter(tile -> !tile.isPlanned() && tile.box().untilMillis() == Box.FOREVER)
        .toList();
  }

  private static List<NodeId> holders(List<Tile> tiles) {
    return tiles.stream().flatMap(tile -> tile.replicas().stream()).distinct().toList();
  }
}
