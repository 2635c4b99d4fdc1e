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
import io.gridfold.tile.replica.Holdings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A leader hears of a made-up feed, with production settings. */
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

  @Test
  void aFullLayerGoesOnWithTheSameBoxesAndNodes() {
    start(30, LARGE_MIB, 5);
    run(200_000, 3);
    List<Tile> before = open();
    rows.merge(before.getFirst().id(), 128_000_000L, Long::sum);
    run(200_000, 5);

    assertEquals(10, map.tiles().size());
    for (Tile tile : open()) {
      Box place = tile.box().during(0, Box.FOREVER);
      assertTrue(
          before.stream()
              .anyMatch(old -> old.box().equals(place) && old.replicas().equals(tile.replicas())));
    }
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
      run(2_000_000, 20);
      assertTrue(open().size() < 80, () -> open().size() + " tiles");
    }

    for (long millis = 0; millis < leader.nowNanos / MILLIS; millis += 1_000) {
      List<Shape> shapes = map.tiling(1).during(millis, millis + 1).toList();
      assertEquals(1, shapes.stream().mapToDouble(RetilerTest::area).sum(), 1e-12);
      assertEquals(shapes.size(), Halves.inOrder(shapes).size());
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

  private void start(int nodes, int memoryMib, int tiles) {
    leader.commit(draft -> {
      for (int i = 0; i < nodes; i++) {
        draft.nodes.add(FakeLeader.node(new NodeId("n" + i), "m" + i, memoryMib));
      }
    });
    var places = Stream.generate(this::place).limit((long) tiles * FirstPlaces.FOR_A_TILE).toList();
    var placer = LayerPlacer.of(leader.context, leader.heartbeats);
    leader.commit(
        draft -> FirstLayers.add(draft, draft.addDataset("d"), Tile.Stage.FIRST, places, placer));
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
      sample.timeMillis()[i] = (leader.nowNanos - SECONDS + i * SECONDS / POINTS) / MILLIS;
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
      var load =
          new Holdings.Load(
              id, rows.getOrDefault(id, 0L), 0, 0, searchNanos.getOrDefault(id, 0L), true);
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
