package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.sim.client.Client;
import io.gridfold.sim.cluster.Health;
import io.gridfold.sim.cluster.Member;
import io.gridfold.tile.TileMessage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node is of no use, but never silent for long. Others must take over as if it were dead. */
final class FailingNodeTest {
  private final Scene scene = new Scene(1, Scene.oneTile().with("giveUpNanos", 10 * SECONDS), 7);
  private final Health health = scene.rig.health();
  private final Member leader = health.inLedger("leader").getFirst();

  @Test
  void aMemberInACrashLoopLosesItsVote() {
    Member faulty = health.inLedger("member").getFirst();
    crashFor(faulty, 25 * SECONDS);
    assertFalse(health.inLedger("member", "leader").contains(faulty), "it still votes");
    scene.finish();
  }

  @Test
  void aReplicaInACrashLoopLosesItsCopy() {
    Member faulty = replicaOutsideTheLedger();
    crashFor(faulty, 25 * SECONDS);
    assertFalse(scene.replicas().contains(faulty), "it still counts as a copy");
    scene.finish();
  }

  @Test
  void butNotOneThatIsRestartedAFewTimes() {
    Member restarted = health.inLedger("member").getFirst();
    crashFor(restarted, 7 * SECONDS);
    scene.feed(leader, 20 * SECONDS);
    assertTrue(health.inLedger("member", "leader").contains(restarted));
  }

  @Test
  void aReplicaThatAlwaysDiesBeforeItHasCaughtUpLosesItsCopy() {
    Member faulty = replicaOutsideTheLedger();
    scene.awaitTrim();
    // Its copy of the tile takes longer than it lives.
    scene.swallow((to, message) -> to.equals(faulty.host()) && message instanceof TileMessage);
    scene.rig.cluster().holdDown(faulty);
    faulty.host().crash();
    faulty.host().disk().wipe();
    scene.rig.cluster().release(faulty);
    for (int start = 0; start < 8; start++) {
      scene.feed(leader, 7 * SECONDS);
      assertFalse(faulty.isReady() && start == 0, "it has caught up");
      restart(faulty);
    }
    assertFalse(scene.replicas().contains(faulty), "it still counts as a copy");
    scene.finish();
  }

  @ParameterizedTest
  @ValueSource(strings = {"member", "none"})
  void oneThatCatchesUpBetweenItsCrashesCostsNoCopyAndNoWrite(String role) {
    Member faulty =
        role.equals("none") ? replicaOutsideTheLedger() : health.inLedger(role).getFirst();
    for (int start = 0; start < 6; start++) {
      restart(faulty);
      scene.write(leader, scene.newReadings(5));
      scene.ask(leader);
      scene.feed(leader, 7 * SECONDS);
      scene.awaitTrim();
      scene.rig.audit().checkHealed();
    }
    scene.finish();
  }

  @Test
  void aReplicaWhoseDiskHangsIsUnreadyAndLosesItsCopy() {
    Member faulty = replicaOutsideTheLedger();
    faulty.host().setSyncNanos(1_000 * SECONDS);
    scene.feed(leader, 35 * SECONDS);
    assertFalse(faulty.isReady(), "it is ready");
    assertFalse(scene.replicas().contains(faulty), "it still counts as a copy");
  }

  @Test
  void membersGoOnBesideOneLongCallToTheirDisks() {
    var members = health.inLedger("member", "leader");
    members.forEach(member -> member.host().hangOneDiskCall());
    scene.feed(leader, 15 * SECONDS);
    assertTrue(members.stream().allMatch(Member::isReady), "a member is unready");
  }

  @Test
  void aMemberWhoseTilesHangDoesNotLookWell() {
    Member faulty = health.inLedger("member").getFirst();
    faulty.host().hangOneDiskCall();
    scene.feed(leader, 35 * SECONDS);
    boolean named = health.warns("disk") || !health.shows(faulty, "up");
    assertTrue(named || !faulty.isReady(), "it looks well");
    assertTrue(scene.world.meters().count("gridfold_disk_hung_checks_total") > 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"member", "leader"})
  void norDoesItHoldUpAnothersDrain(String role) {
    var grown = new Scene(1, Scene.oneTile(), 3);
    Member faulty = grown.rig.health().inLedger(role).getFirst();
    Member leaver = grown.rig.health().inLedger("member").getLast();
    grown.write(leaver, grown.newReadings(20));
    grown.rig.cluster().join("m3", List.of(leaver.host().id()));
    Member gateway = grown.rig.cluster().join("m4", List.of(leaver.host().id()));
    grown.rig.health().await();
    faulty.host().hangOneDiskCall();
    grown.swallow(
        (to, message) -> to.equals(faulty.host()) && message instanceof TileMessage.Verify);
    var _ = Client.naming(gateway.service().orElseThrow()).drain(leaver.name());
    grown.feed(gateway, 2 * SECONDS);
    grown.world.runFor(40 * SECONDS);
    assertTrue(grown.rig.health().shows(leaver, "drained"), "the drain waits");
    grown.write(gateway, grown.newReadings(5));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 4, 5})
  void writesGoOnWhileEveryMembersDiskHasALongCall(int nodes) {
    var slow = new Scene(1, Scene.oneTile(), nodes);
    slow.rig.health().inLedger("member", "leader").forEach(node -> node.host().hangOneDiskCall());
    for (int i = 0; i < 60; i++) {
      slow.world.runFor(SECONDS);
      var ready = slow.nodes().stream().filter(Member::isReady).toList();
      assertTrue(ready.size() >= Math.min(nodes, 3), "too few are ready");
      slow.write(ready.getLast(), slow.newReadings(1));
    }
    assertTrue(slow.rig.health().warns("stands still"));
  }

  private Member replicaOutsideTheLedger() {
    scene.write(leader, scene.newReadings(5));
    return scene.replicas().stream().filter(health.inLedger("none")::contains).findAny().get();
  }

  /** It dies each time that it has joined, and is away for a little longer than {@code down}. */
  private void crashFor(Member node, long nanos) {
    for (long end = scene.world.nowNanos() + nanos; scene.world.nowNanos() < end; ) {
      restart(node);
      assertTrue(scene.world.runUntil(node::isReady, 10 * SECONDS));
    }
  }

  private void restart(Member node) {
    node.host().crash();
    assertTrue(scene.world.runUntil(node.host()::isUp, 10 * SECONDS));
    node.host().pause();
    scene.feed(leader, 1_200 * MILLIS);
    node.host().resume();
  }
}
