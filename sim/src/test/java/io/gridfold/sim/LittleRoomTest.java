package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.SimDisk;
import io.gridfold.tile.TileMessage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk is not full, but has no room for a copy that its node should take. */
class LittleRoomTest {
  private static final long RESERVE_BYTES = 1 << 16;

  private Scene scene;
  private Member small;
  private long tileBytes;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReturningNodeReplacesItsOutdatedCopy(boolean slabs) {
    start(3, slabs);
    leaveBehind(10);
    small.host().disk().fill(RESERVE_BYTES + tileBytes / 2);
    returnAndKeepTheReserve();
    scene.finish();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDamagedCopyMakesRoomToo(boolean slabs) {
    start(3, slabs);
    small.host().disk().fill(RESERVE_BYTES + tileBytes / 2);
    small.host().disk().flipBit(segments(small).getFirst());
    scene.rig.health().await(() -> copies() == 1, "it is not repaired");
    scene.finish();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withRoomForBothTheOldCopyStaysUntilTheNewIsWhole(boolean slabs) {
    start(3, slabs);
    leaveBehind(10);
    small.host().disk().fill(RESERVE_BYTES + 2 * tileBytes);
    List<String> old = segments(small);
    scene.swallow((_, message) -> message instanceof TileMessage.FileBytes);
    returnAndKeepTheReserve();
    assertEquals(old, segments(small));
    scene.finish();
  }

  @Test
  void aCopyThatCannotFitIsNotBegunAndTheStatusNamesTheDisk() {
    start(3);
    leaveBehind(6_000);
    small.host().disk().fill(RESERVE_BYTES + tileBytes / 2);
    List<String> old = segments(small);
    returnAndKeepTheReserve();
    assertEquals(old, segments(small));
    assertTrue(scene.rig.health().warns("node " + small.name() + " has no room"));
    small.host().disk().makeRoom();
    scene.finish();
    assertFalse(scene.rig.health().warns("has no room"));
  }

  @Test
  void aTileThatNoLongerFitsGoesToANodeWithRoom() {
    loseATileThatNoLongerFits(false);
  }

  @Test
  void aTileOfSlabsThatNoLongerFitsGoesToANodeWithRoom() {
    loseATileThatNoLongerFits(true);
  }

  private void loseATileThatNoLongerFits(boolean slabs) {
    start(4, slabs);
    scene.rig.cluster().holdDown(small);
    small.host().crash();
    segments(small).forEach(small.host().disk()::loseFile);
    small.host().disk().fill(RESERVE_BYTES + tileBytes / 2);
    scene.rig.cluster().release(small);
    // The node soon deletes its buffer's spare files, which would make room for the tile.
    SimDisk disk = small.host().disk();
    for (int i = 0; i < 10_000; i++) {
      scene.world.runFor(MILLIS);
      disk.fill(Math.min(disk.freeBytes(), RESERVE_BYTES + tileBytes / 2));
    }
    assertFalse(scene.replicas().contains(small), "the tile stayed");
    scene.finish();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aRepairPassesOverANodeWithoutRoom(int spare) {
    start(5);
    Member tight = spares().get(spare);
    tight.host().disk().fill(RESERVE_BYTES + tileBytes / 2);
    stop(small);
    scene.world.runFor(10 * SECONDS);
    assertEquals(3, scene.status().tiles().getFirst().healthy().size());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aRepairGivesUpOnANodeThatGetsNothing(int spare) {
    start(5);
    Member stuck = spares().get(spare);
    scene.swallow(
        (to, message) -> to.equals(stuck.host()) && message instanceof TileMessage.FileBytes);
    stop(small);
    scene.world.runFor(30 * SECONDS);
    assertEquals(3, scene.status().tiles().getFirst().healthy().size());
    assertFalse(scene.replicas().contains(small));
    scene.finish();
  }

  @Test
  void theBalancerDoesNotFillASmallDisk() {
    scene = new Scene(1, settings().with("tileMaxRows", 1_000L), 3);
    scene.feed(scene.rig.anyNode(), 40 * SECONDS);
    scene.awaitTrim();
    Member first = scene.nodes().getFirst();
    small = scene.rig.cluster().join("another", List.of(first.host().id()));
    small.host().disk().fill(RESERVE_BYTES * 9 / 8);
    int[] offers = {0};
    scene.swallow((_, message) -> {
      offers[0] += message instanceof TileMessage.CopyOffer ? 1 : 0;
      return false;
    });
    scene.world.runFor(30 * SECONDS);
    assertEquals(0, offers[0]);
    small.host().disk().makeRoom();
    scene.world.runFor(20 * SECONDS);
    assertTrue(copies() > 0, "it got no tile");
    scene.finish();
  }

  /** With tiny slabs, a tile's replicas could differ fourfold in size. */
  private static Settings settings() {
    return Scene.oneTile().with("reserveBytes", RESERVE_BYTES).with("hotBytes", 0L);
  }

  private void start(int nodes) {
    start(nodes, false);
  }

  private void start(int nodes, boolean slabs) {
    scene = new Scene(1, slabs ? Scene.withSlabs(settings()) : settings(), nodes);
    grow(scene.rig.anyNode(), 4_000);
    small = scene.replicas().getLast();
    tileBytes = bytes(small);
    assertEquals(slabs, segments(small).stream().anyMatch(path -> path.endsWith(".slab")));
  }

  private void grow(Member gateway, int readings) {
    for (int left = readings; left > 0; left -= 100) {
      scene.write(gateway, scene.newReadings(Math.min(left, 100)));
    }
    scene.awaitTrim();
    scene.world.runFor(2 * SECONDS);
  }

  private void leaveBehind(int readings) {
    stop(small);
    grow(scene.replicas().getFirst(), readings);
  }

  private void stop(Member node) {
    scene.rig.cluster().holdDown(node);
    node.host().crash();
  }

  /** The ledger may take a little of it. */
  private void returnAndKeepTheReserve() {
    scene.rig.cluster().release(small);
    for (int i = 0; i < 10_000; i++) {
      scene.world.runFor(MILLIS);
      assertTrue(small.host().disk().freeBytes() > RESERVE_BYTES * 3 / 4, "it uses the reserve");
    }
  }

  private List<Member> spares() {
    var spares = new ArrayList<>(scene.nodes());
    spares.removeAll(scene.replicas());
    return spares;
  }

  private long copies() {
    return scene.world.meters().count("gridfold_tile_copies_total");
  }

  private static List<String> segments(Member node) {
    return node.host().disk().paths().stream()
        .filter(path -> path.matches(".*\\.(segment|slab|head)") && !path.contains("incoming"))
        .toList();
  }

  private static long bytes(Member node) {
    return segments(node).stream().mapToLong(node.host().disk()::sizeBytes).sum();
  }
}
