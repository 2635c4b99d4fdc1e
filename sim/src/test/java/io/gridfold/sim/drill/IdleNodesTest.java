package io.gridfold.sim.drill;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.ClusterStatus.TileStatus;
import io.gridfold.env.NodeId;
import io.gridfold.sim.check.Report;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.drill.Fleet.Load;
import io.gridfold.sim.world.World;
import io.gridfold.tile.TileMessage.ScanPage;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How tiles reach the idle nodes of a large cluster. */
class IdleNodesTest {
  private static final int ROWS_PER_SECOND = 200;
  private static final Settings ONE_TILE = Settings.standard(1 << 30);
  private static final Settings FOUR_TILES =
      ONE_TILE.with("tileRowsPerSecond", ROWS_PER_SECOND / 4);

  private final World world = new World(1);
  private Rig rig;
  private Fleet fleet;

  @ParameterizedTest(name = "among {0} nodes")
  @ValueSource(ints = {13, 12})
  void aNewReplicaServesAtOnce(int nodes) {
    rig = Rig.start(world, ONE_TILE, nodes, nodes);
    feed();
    world.runFor(SECONDS);
    List<String> before = openTiles().getFirst().replicas();
    Member leaving = member(before.getFirst());
    rig.insist("a drain", outcome -> rig.client().drain(rig.anyNode(), leaving, outcome));
    assertQuick(() -> !before.containsAll(openTiles().getFirst().replicas()));
  }

  @Test
  void aLaterLayerTakesOverAtOnce() {
    rig = Rig.start(world, ONE_TILE.with("tileMaxRows", 1_000L), 13, 13);
    feed();
    awaitHandOver();
    assertQuick(this::hasNewLayer);
  }

  @Test
  void theFirstLayerTakesOverAtOnce() {
    rig = Rig.start(world, FOUR_TILES, 13, 13);
    feed();
    awaitHandOver();
    assertQuick(this::hasNewLayer);
  }

  @ParameterizedTest(name = "among {0} nodes, into {1} to {2}")
  @CsvSource({"13, 12, 12", "12, 2, 6"})
  void aLoneTileUnderAHeavyFeedIsDividedIntoTwelveAtOnce(int nodes, int fewest, int most) {
    rig = Rig.start(world, FOUR_TILES, nodes, nodes);
    feed();
    int tiles = awaitFirstLayer().size();
    assertTrue(tiles >= fewest && tiles <= most, tiles + " tiles");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aLayerSpreadsEvenlyOverMachinesThatHaveManyNodes(int founded) {
    rig = Rig.start(world, FOUR_TILES, founded, founded);
    rig.health().await();
    for (int i = 0; i < 72; i++) {
      rig.cluster().join("shared-" + i / 12, List.of(new NodeId("n0")));
    }
    feed();
    Map<String, Long> byMachine =
        awaitFirstLayer().stream()
            .flatMap(tile -> tile.replicas().stream())
            .collect(groupingBy(name -> member(name).machine(), counting()));
    assertEquals(6, byMachine.size(), byMachine::toString);
    // Beside three founders, two of these machines get a voter, whose work counts against them.
    List<String> voting =
        rig.health().inLedger("leader", "member").stream()
            .map(Member::machine)
            .filter(byMachine::containsKey)
            .toList();
    assertEquals(5 - founded, voting.size());
    byMachine.forEach((machine, held) ->
        byMachine.forEach((other, otherHeld) ->
            assertTrue(
                held <= otherHeld + 1 || (voting.contains(other) && !voting.contains(machine)),
                byMachine::toString)));
  }

  @AfterEach
  void everyQueryWasAnsweredExactly() {
    var report = new Report();
    fleet.finish(report);
    assertEquals(0, report.get("queries refused"));
  }

  private void feed() {
    rig.health().await();
    fleet = new Fleet(rig, new Load(ROWS_PER_SECOND, 10, 10, 40, 2_000_000, 1), 0);
  }

  private void awaitHandOver() {
    var begun = new AtomicBoolean();
    world
        .network()
        .setWrapper((_, message) -> {
          begun.compareAndSet(false, message instanceof ScanPage);
          return message;
        });
    assertTrue(world.runUntil(begun::get, 30 * SECONDS), "no layer is planned");
  }

  private boolean hasNewLayer() {
    return world.meters().count("gridfold_tile_splits_total") > 0;
  }

  private List<TileStatus> awaitFirstLayer() {
    rig.health().await(() -> openTiles().size() > 1, "the first tile stays whole");
    return openTiles();
  }

  private void assertQuick(BooleanSupplier done) {
    long startNanos = world.nowNanos();
    rig.health().await(done, "it never happens");
    long millis = (world.nowNanos() - startNanos) / MILLIS;
    assertTrue(millis < 2_000, millis + " ms");
  }

  private List<TileStatus> openTiles() {
    return rig.health().latest().orElseThrow().tiles().stream()
        .filter(tile -> tile.toMs() == null)
        .toList();
  }

  private Member member(String name) {
    return rig.cluster().members().stream()
        .filter(node -> node.name().equals(name))
        .findAny()
        .orElseThrow();
  }
}
