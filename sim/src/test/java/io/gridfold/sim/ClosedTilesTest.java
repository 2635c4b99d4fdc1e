package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.ClusterStatus;
import io.gridfold.control.health.ControlMessage;
import io.gridfold.sim.check.Reading;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.SimDisk;
import io.gridfold.store.StoredTile;
import io.gridfold.tile.TileMessage;
import io.gridfold.tile.replica.Holdings;
import io.gridfold.tile.replica.Loads;
import java.util.HashSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a cluster does, and does not do, with the tiles that nobody writes any more. */
class ClosedTilesTest {
  private static final long NEVER = 1_000_000 * SECONDS;
  private static final String COPIES = "gridfold_tile_copies_total";

  /** Copying a tile of 200 readings takes several seconds, and a round of scrubbing minutes. */
  private static final Settings SLOW_DISKS =
      Scene.oneTile().with("copyBytesPerSecond", 2_000L).with("scrubNanos", NEVER);

  private static Scene withOneSealedTile(Settings settings, int nodes) {
    var scene = new Scene(1, settings, nodes);
    scene.write(scene.rig.anyNode(), scene.newReadings(200));
    scene.awaitTrim();
    scene.world.runFor(SECONDS);
    return scene;
  }

  private static List<String> segments(Member node) {
    return node.host().disk().paths().stream()
        .filter(path -> path.matches(".*\\.(segment|slab|head)"))
        .toList();
  }

  private static void await(Scene scene, String complaint, BooleanSupplier fine) {
    scene.rig.health().await(fine, complaint);
  }

  private static void stop(Scene scene, Member node) {
    scene.rig.cluster().holdDown(node);
    node.host().crash();
    await(scene, "it is not given up", () -> scene.rig.health().shows(node, "given_up"));
  }

  @Test
  void aNodeIsReadyBeforeItHasReadItsFiles() {
    Scene scene = withOneSealedTile(SLOW_DISKS, 3);
    Member node = scene.rig.anyNode();
    long before = scene.world.meters().count("gridfold_store_scrubbed_bytes_total");
    node.host().losePower();
    scene.world.runFor(2 * SECONDS);
    await(scene, "it is not ready", () -> node.isReady() && scene.rig.health().shows(node, "up"));
    ClusterStatus.NodeStatus status = scene.rig.health().of(node).orElseThrow();
    assertEquals(1, status.uncheckedTiles());
    long read = scene.world.meters().count("gridfold_store_scrubbed_bytes_total") - before;
    assertTrue(read < status.sealedBytes() / 2, read + " of " + status);
    scene.ask(node);
    assertTrue(scene.rig.history().check().exact() > 0);
  }

  @Test
  void aCorruptCopyIsNotShownAsHealthyUntilItIsRepaired() {
    Scene scene = withOneSealedTile(SLOW_DISKS, 3);
    Member node = scene.rig.health().inLedger("member").getFirst();
    node.host().crash();
    node.host().disk().flipBit(segments(node).getLast());
    scene.world.runFor(2 * SECONDS);
    await(scene, "it is not ready", () -> node.isReady() && scene.rig.health().shows(node, "up"));
    assertEquals(0, scene.world.meters().count("gridfold_damaged_tiles_total"));
    assertEquals(2, scene.status().tiles().getFirst().healthy().size());
    String warnings = String.join(" ", scene.status().warnings());
    assertTrue(warnings.contains("1 of 1 tiles have fewer than 3 healthy replicas"), warnings);
    assertTrue(warnings.contains("checking their files after a start: " + node.name()), warnings);

    await(
        scene, "it is not healthy", () -> scene.status().tiles().getFirst().healthy().size() == 3);
    assertEquals(1, scene.world.meters().count("gridfold_damaged_tiles_total"));
    new StoredTile(node.host().disk().durable(), "tiles/1-1").verify();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1 << 20})
  void copiesTurnHealthyOneByOneAsTheyAreChecked(long hotBytes) {
    var scene =
        new Scene(
            1,
            Settings.tiny()
                .with("tileMaxRows", 30L)
                .with("hotBytes", hotBytes)
                .with("copyBytesPerSecond", 10_000L)
                .with("scrubNanos", NEVER),
            3);
    scene.feed(scene.rig.anyNode(), 8 * SECONDS);
    scene.awaitTrim();
    scene.rig.health().await();
    Member node = scene.rig.health().inLedger("member").getFirst();
    node.host().crash();
    scene.world.runFor(2 * SECONDS);
    await(scene, "it is not ready", () -> node.isReady() && scene.rig.health().shows(node, "up"));
    var counts = new HashSet<Long>();
    await(
        scene,
        "it is not checked",
        () -> {
          ClusterStatus status = scene.status();
          long unhealthy =
              status.tiles().stream().filter(tile -> !tile.healthy().contains(node.name())).count();
          int unchecked =
              status.nodes().stream().mapToInt(ClusterStatus.NodeStatus::uncheckedTiles).sum();
          assertTrue(unhealthy >= unchecked, unhealthy + " unhealthy, " + unchecked + " unchecked");
          counts.add(unhealthy);
          return unhealthy == 0;
        });
    assertTrue(counts.size() > 3, "unhealthy tiles: " + counts);
  }

  @Test
  void damageThatNobodyReadsIsFoundWithinOneRound() {
    Scene scene = withOneSealedTile(SLOW_DISKS.with("scrubNanos", 5 * SECONDS), 3);
    Member node = scene.rig.anyNode();
    node.host().crash();
    node.host().disk().flipBit(segments(node).getLast());
    await(scene, "it is not ready", node::isReady);
    scene.world.runFor(5 * SECONDS + 500 * MILLIS);
    assertEquals(1, scene.world.meters().count("gridfold_damaged_tiles_total"));
    scene.finish();
  }

  /** An order that depends on the time can repeat with rounds of one length, but not of all. */
  @ParameterizedTest
  @ValueSource(longs = {3_000, 3_300, 3_700, 4_200, 5_000})
  void noTileWaitsLongerThanOneRoundForItsNextTurn(long roundMillis) {
    Settings settings =
        Settings.tiny()
            .with("tileMaxRows", 30L)
            .with("copyBytesPerSecond", 10_000L)
            .with("scrubNanos", roundMillis * MILLIS);
    var scene = new Scene(1, settings, 3);
    scene.feed(scene.rig.anyNode(), 5 * SECONDS);
    scene.awaitTrim();
    scene.rig.health().await();
    Member node = scene.rig.anyNode();
    for (int flips = 1; flips <= 12; flips++) {
      List<String> files = segments(node);
      node.host().disk().flipBit(files.get(scene.world.random().nextInt(files.size())));
      scene.world.runFor((roundMillis + 500) * MILLIS);
      assertEquals(flips, scene.world.meters().count("gridfold_damaged_tiles_total"));
      scene.rig.health().await();
    }
  }

  @Test
  void aDrainDropsNoCopyWhileOneThatStaysIsDamaged() {
    Scene scene = withOneSealedTile(SLOW_DISKS, 4);
    List<Member> replicas = scene.replicas();
    Member leaving = replicas.get(0);
    Member damaged = replicas.get(1);
    SimDisk disk = damaged.host().disk();
    disk.flipBit(segments(damaged).getLast());
    // The newcomer must not meet the damage, by copying from there.
    scene.swallow(
        (to, message) -> to.equals(damaged.host()) && message instanceof TileMessage.AskCopy);
    scene.rig.insist("a drain", outcome -> scene.rig.client().drain(damaged, leaving, outcome));
    await(scene, "the drain goes on", () -> !scene.replicas().contains(leaving));
    for (Member node : scene.replicas()) {
      new StoredTile(node.host().disk().durable(), "tiles/1-1").verify();
    }
    assertEquals(1, scene.world.meters().count("gridfold_damaged_tiles_total"));
  }

  @Test
  void aRebootCopiesNothing() {
    Scene scene = withOneSealedTile(slowToCopy(), 4);
    Member away = scene.replicas().getFirst();
    stop(scene, away);
    scene.world.runFor(4 * SECONDS);
    scene.ask(scene.replicas().getLast());
    assertEquals(0, scene.world.meters().count("gridfold_copied_bytes_total"));
    scene.finish();
    assertEquals(0, scene.world.meters().count(COPIES));
  }

  private static Settings slowToCopy() {
    return Scene.oneTile().with("copyBytesPerSecond", 1_000L).with("rebootNanos", 6 * SECONDS);
  }

  @Test
  void aLostMachineIsRepairedAfterTheWaitThoughLeadersChange() {
    Scene scene = withOneSealedTile(slowToCopy(), 5);
    Member lost = scene.replicas().getFirst();
    stop(scene, lost);
    scene.world.runFor(3 * SECONDS);
    Member leader = scene.rig.health().inLedger("leader").getFirst();
    scene.world.network().isolate(List.of(leader.host()));
    scene.world.runFor(900 * MILLIS);
    scene.world.network().heal();
    scene.world.runFor(3 * SECONDS);
    assertTrue(scene.world.meters().count("gridfold_copied_bytes_total") > 0);
    await(scene, "it keeps its replica", () -> !scene.replicas().contains(lost));
    scene.rig.cluster().remove(lost);
    scene.finish();
  }

  @Test
  void nothingWaitsOnceOnlyOneCopyIsUp() {
    Scene scene = withOneSealedTile(slowToCopy().with("rebootNanos", NEVER), 6);
    List<Member> replicas = scene.replicas();
    stop(scene, replicas.get(0));
    scene.world.runFor(3 * SECONDS);
    assertEquals(0, scene.world.meters().count("gridfold_copied_bytes_total"));
    scene.rig.cluster().remove(replicas.get(1));
    await(scene, "it is not down", () -> scene.rig.health().shows(replicas.get(1), "down"));
    scene.world.runFor(SECONDS);
    assertTrue(scene.rig.health().shows(replicas.get(1), "down"));
    assertTrue(scene.world.meters().count("gridfold_copied_bytes_total") > 0);
  }

  @Test
  void aDrainOfAnAbsentNodeEndsTheWait() {
    Scene scene = withOneSealedTile(slowToCopy().with("rebootNanos", NEVER), 4);
    List<Member> replicas = scene.replicas();
    stop(scene, replicas.get(0));
    scene.rig.insist(
        "a drain", outcome -> scene.rig.client().drain(replicas.get(1), replicas.get(0), outcome));
    scene.world.runFor(SECONDS);
    assertTrue(scene.world.meters().count("gridfold_copied_bytes_total") > 0);
  }

  @Test
  void closedTilesRestUntilALateRowComes() {
    var scene = new Scene(1, Settings.tiny().with("tileMaxRows", 30L), 3);
    Reading first = scene.newReadings(1).getFirst();
    scene.feed(scene.rig.anyNode(), 15 * SECONDS);
    scene.awaitTrim();
    scene.world.runFor(2 * SECONDS);
    assertTrue(scene.status().tileCount() > 20, scene.status().tileCount() + " tiles");

    int[] most = {0};
    var sizes = new HashSet<Holdings.Load>();
    scene.swallow((_, message) -> {
      if (message instanceof ControlMessage.Heartbeats beats
          && beats.beats().getFirst().loads() instanceof Loads loads) {
        most[0] = Math.max(most[0], loads.changed().size());
        sizes.addAll(loads.changed());
      }
      return false;
    });
    scene.world.runFor(2 * SECONDS);
    assertTrue(most[0] > 0 && most[0] <= 5, most[0] + " loads in a heartbeat");

    // The leader hears nothing of what the row changes, until after its tile rests again.
    scene.world.runFor(scene.status().tileCount() * 100L * MILLIS);

    scene.swallow((_, message) ->
        message instanceof ControlMessage.Heartbeats beats
            && beats.beats().getFirst().loads() instanceof Loads loads
            && !sizes.containsAll(loads.changed()));
    scene.write(scene.rig.anyNode(), List.of(first));
    scene.awaitTrim();
    scene.world.runFor(SECONDS);
    scene.swallow((_, _) -> false);
    scene.world.runFor(SECONDS);
    for (Member node : scene.nodes()) {
      long bytes = segments(node).stream().mapToLong(node.host().disk().durable()::size).sum();
      assertEquals(bytes, scene.rig.health().of(node).orElseThrow().sealedBytes());
    }
    scene.finish();
  }
}
