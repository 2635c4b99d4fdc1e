package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.AtomicFile;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.Host;
import io.gridfold.sim.world.SimDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A start tells a restart from a rollback unless its machine has rebooted, and then the limits that
 * the guarantees state apply.
 */
final class VoucherTest {
  /** Five readings, and the marker that each batch has. */
  private static final OptionalLong ONE_WRITE = OptionalLong.of(6);

  private static final OptionalLong TWO_WRITES = OptionalLong.of(12);
  private static final OptionalLong REFUSED = OptionalLong.empty();

  private final List<String> stops = new ArrayList<>();
  private Scene scene;

  @Test
  void aLoneNodeOnAnOldFolderDoesNotShowLess() {
    List<SimDisk.Image> newer = putOldFoldersBack(1, false);
    assertEquals(REFUSED, count(node(0)));
    assertTrue(stops.getLast().contains("older than the one that this node last wrote"));

    node(0).host().crash();
    node(0).host().disk().rollBack(newer.getFirst());
    assertEquals(TWO_WRITES, count(node(0)));
  }

  @Test
  void norOnceItHasStoppedAndRebooted() {
    putOldFoldersBack(1, false);
    assertEquals(REFUSED, count(node(0)));
    node(0).host().reboot();
    assertEquals(REFUSED, count(node(0)));
  }

  @Test
  void norDoThreeThoughTheyThenReboot() {
    putOldFoldersBack(3, false);
    assertEquals(REFUSED, count(node(0)));
    scene.nodes().forEach(node -> node.host().reboot());
    assertEquals(REFUSED, count(node(0)));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void anOperatorMayWantTheOldFoldersForOneStart(int nodes) {
    putOldFoldersBack(nodes, false);
    assertEquals(REFUSED, count(node(0)));
    for (Member node : scene.nodes()) {
      stop(node);
      node.host().start(env -> AtomicFile.write(env.disk(), "ledger/trusted", new byte[0]));
      node.host().crash();
    }
    scene.nodes().forEach(scene.rig.cluster()::release);
    assertEquals(ONE_WRITE, count(node(0)));
    assertFalse(node(0).host().disk().paths().contains("ledger/trusted"));
  }

  /** A lone node asks first, and the operator vouches for it. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void afterARebootOfAllTheOldFoldersPassForTheNewest(int nodes) {
    putOldFoldersBack(nodes, true);
    assertEquals(ONE_WRITE, count(node(0)));
  }

  @Test
  void membersThatWaitOnOldFoldersSaySo() {
    putOldFoldersBack(3, false);
    assertEquals(REFUSED, count(node(0)));
    String why = node(0).service().orElseThrow().whyUnready();
    assertTrue(why.contains("ledger/trusted"), why);
  }

  /** The start that fails has a later term than the newest log. */
  @Test
  void aStartThatNeverServedVouchesForNothing() {
    SimDisk.Image newer = putOldFoldersBack(1, true).getFirst();
    SimDisk disk = node(0).host().disk();
    SimDisk.Image old = disk.snapshot();
    disk.rollBack(newer);
    assertEquals(TWO_WRITES, count(node(0)));
    node(0).host().reboot();
    SimDisk.Image newest = disk.snapshot();
    List.of("ledger/log", "ledger/reach").forEach(path -> disk.rollBack(path, old));
    assertEquals(REFUSED, count(node(0)));

    node(0).host().crash();
    disk.rollBack(newest);
    assertEquals(TWO_WRITES, count(node(0)));
  }

  @Test
  void norDoesOneOnAnEmptyFolderEraseTheVoucher() {
    SimDisk.Image newer = putOldFoldersBack(1, false).getFirst();
    SimDisk disk = node(0).host().disk();
    SimDisk.Image old = disk.snapshot();
    disk.wipe();
    assertEquals(REFUSED, count(node(0)));
    node(0).host().crash();
    disk.rollBack(old);
    assertEquals(REFUSED, count(node(0)));
    node(0).host().crash();
    disk.rollBack(newer);
    assertEquals(TWO_WRITES, count(node(0)));
  }

  @Test
  void anotherClustersFolderIsNoOldOne() {
    begin(2, 1);
    SimDisk.Image other = node(0).host().disk().snapshot();
    begin(1, 1);
    scene.passCuts(node(0), 20);
    scene.rig.cluster().unwatch(node(0));
    node(0).host().crash();
    node(0).host().disk().rollBack(other);
    assertEquals(ONE_WRITE, count(node(0)));
  }

  /** With successors that the old disks name, see {@link RevivalTest}. */
  @Test
  void twoOldDisksReviveNoFormerLedger() {
    assertEquals(REFUSED, count(reviveAFormerLedger(false)));
  }

  @Test
  void unlessTheirMachinesHaveRebootedAndNobodyInReachKnowsBetter() {
    assertEquals(ONE_WRITE, count(reviveAFormerLedger(true)));
  }

  @Test
  void aMemberWhoseMachineHasRebootedNeedsBothOthers() {
    begin(1, 3);
    stop(node(2));
    node(1).host().reboot();
    assertEquals(REFUSED, count(node(0)));
    node(1).host().crash();
    assertEquals(REFUSED, count(node(0)));
    scene.rig.cluster().release(node(2));
    assertEquals(ONE_WRITE, count(node(0)));
  }

  static IntStream diskCalls() {
    return IntStream.rangeClosed(1, 12);
  }

  /** Writes to the voucher are among those calls. The later crashes fall into its next starts. */
  @ParameterizedTest
  @MethodSource("diskCalls")
  void oneThatCrashesAtAnyDiskCallNeedsOnlyOne(int call) {
    begin(call, 3);
    stop(node(2));
    Host crashing = node(1).host();
    for (int start = 0; start < 5; start++) {
      long starts = crashing.starts();
      crashing.crashAtDiskCall(call + 12 * start, false);
      assertTrue(scene.world.runUntil(() -> crashing.starts() > starts, 60 * SECONDS));
    }
    assertEquals(ONE_WRITE, count(node(1)));
  }

  private void begin(long seed, int nodes) {
    scene = new Scene(seed, Scene.oneTile().with("dropVoterNanos", 3_600 * SECONDS), nodes);
    scene.write(node(0), scene.newReadings(5));
    scene.world.runFor(100 * MILLIS);
  }

  /** Undoes the second of two writes on every node, and gives the folders that had it. */
  private List<SimDisk.Image> putOldFoldersBack(int nodes, boolean reboots) {
    begin(1, nodes);
    List<SimDisk.Image> old = copyFolders();
    scene.write(node(0), scene.newReadings(5));
    scene.world.runFor(100 * MILLIS);
    List<SimDisk.Image> newer = copyFolders();
    for (int i = 0; i < nodes; i++) {
      scene.rig.cluster().unwatch(node(i));
      node(i).host().disk().allowStops(stops::add);
      node(i).host().stop(reboots);
      node(i).host().disk().rollBack(old.get(i));
    }
    return newer;
  }

  private List<SimDisk.Image> copyFolders() {
    return scene.nodes().stream().map(node -> node.host().disk().snapshot()).toList();
  }

  private Member reviveAFormerLedger(boolean reboots) {
    scene = new Scene(1, Scene.oneTile().with("giveUpNanos", 10 * SECONDS), 3);
    var founders = new FormerMembers(scene);
    for (int i = 3; i < 6; i++) {
      scene.rig.cluster().join("m" + i, founders.nodes.stream().map(n -> n.host().id()).toList());
    }
    founders.replace();
    founders.rollBack(founders.drained, reboots);
    founders.startAlone();
    return founders.away;
  }

  /** How many readings the node shows after half a minute. */
  private OptionalLong count(Member node) {
    scene.world.runFor(30 * SECONDS);
    if (node.service().isEmpty()) {
      return REFUSED;
    }
    var answer =
        node.service().orElseThrow().aggregate(scene.dataset.name(), List.of(Buckets.of(Box.ALL)));
    return scene.world.runUntil(answer::isDone, 5 * SECONDS) && !answer.isCompletedExceptionally()
        ? OptionalLong.of(answer.join().totals().getFirst().count(0))
        : REFUSED;
  }

  private Member node(int index) {
    return scene.nodes().get(index);
  }

  private void stop(Member node) {
    scene.rig.cluster().holdDown(node);
    node.host().crash();
  }
}
