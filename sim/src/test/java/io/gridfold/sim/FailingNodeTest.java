package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.sim.cluster.Health;
import io.gridfold.sim.cluster.Member;
import org.junit.jupiter.api.Test;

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

  private Member replicaOutsideTheLedger() {
    scene.write(leader, scene.newReadings(5));
    return scene.replicas().stream().filter(health.inLedger("none")::contains).findAny().get();
  }

  /** It dies each time that it has joined, and is away for a little longer than {@code down}. */
  private void crashFor(Member node, long nanos) {
    for (long end = scene.world.nowNanos() + nanos; scene.world.nowNanos() < end; ) {
      node.host().crash();
      assertTrue(scene.world.runUntil(node.host()::isUp, 10 * SECONDS));
      node.host().pause();
      scene.feed(leader, 1_200 * MILLIS);
      node.host().resume();
      assertTrue(scene.world.runUntil(node::isReady, 10 * SECONDS));
    }
  }
}
