package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.consensus.ConsensusMessage.RaftAppend;
import io.gridfold.intake.IntakeMessage.FetchedChunks;
import io.gridfold.intake.IntakeMessage.StoreChunk;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Health;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.World;
import io.gridfold.tile.TileMessage.CopyOffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** When the ledger goes on with two voters, and when it does not. The steps drill has the rest. */
final class PairTest {
  private static final long NEVER = 3_600 * SECONDS;
  private static final String PAIR = "only two members";

  private Scene scene;
  private Health health;
  private Member leader;
  private Member other;
  private Member absent;

  @Test
  void aVoterIsDroppedLongBeforeItIsGivenUp() {
    start(Scene.oneTile().with("giveUpNanos", NEVER));
    leave();
    health.await(() -> health.warns(absent + " is away"), "no warning against a restart");
    health.awaitPair(scene.world.nowNanos());
    assertTrue(health.shows(absent, "down"));
    emptyTheLeaderAndReadAll();
  }

  @Test
  void aShortAbsenceDropsNobody() {
    start(Scene.oneTile().with("dropVoterNanos", 20 * SECONDS));
    leave();
    checkThreeRemainFor(19 * SECONDS);
    scene.finish();
  }

  @Test
  void changesOfLeaderDoNotPutItOff() {
    start(Scene.oneTile().with("dropVoterNanos", 20 * SECONDS));
    leave();
    for (int election = 0; election < 2; election++) {
      scene.world.runFor(6 * SECONDS);
      scene.world.network().isolate(List.of(other.host()));
      scene.world.runFor(2 * SECONDS);
      scene.world.network().heal();
    }
    assertTrue(scene.world.runUntil(() -> health.warns(PAIR), 7 * SECONDS));
  }

  @Test
  void aVoterStaysWhileAnotherLacksAnAcknowledgedChunk() {
    start(Scene.oneTile().with("giveUpNanos", NEVER).with("checkpointNanos", NEVER));
    scene.swallow((to, message) ->
        to.equals(other.host())
            && (message instanceof StoreChunk || message instanceof FetchedChunks));
    scene.write(leader, scene.newReadings(5));
    leave();
    checkThreeRemainFor(20 * SECONDS);
    scene.swallow((_, _) -> false);
    health.awaitPair(scene.world.nowNanos());
    empty(leader);
    scene.export(leader);
    scene.ask(other);
    assertTrue(scene.rig.history().check().exact() >= 2);
  }

  @Test
  void aVoterStaysWhileAnotherLacksATile() {
    start(Scene.oneTile());
    scene.awaitTrim();
    scene.swallow((to, message) -> to.equals(other.host()) && message instanceof CopyOffer);
    empty(other);
    health.await(() -> health.shows(other, "catching_up"), "it does not register");
    scene.world.runFor(SECONDS);
    leave();
    checkThreeRemainFor(20 * SECONDS);
    scene.swallow((_, _) -> false);
    health.awaitPair(scene.world.nowNanos());
    emptyTheLeaderAndReadAll();
  }

  /** Otherwise a rolling restart would go on to the next node, and stop the cluster. */
  @Test
  void aDroppedVoterIsNotReadyUntilItVotesAgain() {
    // With no snapshot, only appends can bring it level.
    start(Scene.oneTile().with("snapshotEvery", 10_000));
    leave();
    health.awaitPair(scene.world.nowNanos());
    scene.swallow((to, message) -> to.equals(absent.host()) && message instanceof RaftAppend);
    scene.rig.cluster().release(absent);
    assertFalse(scene.world.runUntil(absent::isReady, 10 * SECONDS));

    scene.swallow((_, _) -> false);
    assertTrue(scene.world.runUntil(absent::isReady, 10 * SECONDS));
    scene.rig.cluster().holdDown(leader);
    leader.host().reboot();
    scene.write(absent, scene.newReadings(5));
    scene.finish();
  }

  /** Reading the files takes minutes here. A proxy needs both nodes meanwhile. */
  @Test
  void aRestartedPairServesAtOnceAndIsReadyOnceItHasCheckedItsFiles() {
    rebootAPair(Scene.oneTile().with("copyBytesPerSecond", 1L << 8));
    long dueNanos = scene.world.nowNanos() + 5 * SECONDS;
    assertTrue(scene.world.runUntil(() -> leader.serves() && other.serves(), 5 * SECONDS));
    for (Member node : List.of(leader, other)) {
      scene.write(node, scene.newReadings(5));
      scene.export(node);
    }
    assertTrue(scene.world.nowNanos() <= dueNanos, "one serves late");
    assertEquals(0, scene.world.meters().last("gridfold_ready"));
    assertEquals(1, scene.world.meters().last("gridfold_serving"));
    health.await(() -> health.warns("still checking their files"), "the status does not say so");
    for (int i = 0; !leader.isReady() || !other.isReady(); i++) {
      assertTrue(leader.serves() && other.serves(), "one declines requests");
      assertTrue(i < 20_000, "one stays unready");
      scene.world.runFor(SECONDS / 10);
    }
  }

  @Test
  void bothAreReadyWithinFiveSecondsIfTheirFilesAreQuickToCheck() {
    rebootAPair(Scene.oneTile());
    assertTrue(scene.world.runUntil(() -> leader.isReady() && other.isReady(), 5 * SECONDS));
    for (Member node : List.of(leader, other)) {
      scene.write(node, scene.newReadings(5));
      scene.export(node);
    }
  }

  /** It is up, and stores chunks, but cannot be given its vote back. */
  @Test
  void aDroppedVotersCopyDoesNotCountUntilItVotesAgain() {
    start(Scene.oneTile().with("snapshotEvery", 10_000));
    leave();
    health.awaitPair(scene.world.nowNanos());
    scene.swallow((to, message) ->
        to.equals(absent.host())
            ? message instanceof RaftAppend
            : to.equals(leader.host())
                && (message instanceof StoreChunk || message instanceof FetchedChunks));
    scene.rig.cluster().release(absent);
    health.await(() -> health.shows(absent, "catching_up"), "it does not register");
    var outcomes = new ArrayList<Boolean>();
    scene.rig.client().write(other, scene.dataset.newBatch(scene.newReadings(5)), outcomes::add);
    scene.world.runFor(6 * SECONDS);
    assertEquals(List.of(false), outcomes);
    scene.finish();
  }

  /** As a learner it would be waited for, by a member that cannot reach it. */
  @Test
  void aDroppedVoterThatReachesOnlyTheLeaderDoesNotHoldUpARestart() {
    start(Scene.oneTile().with("downNanos", 3 * SECONDS));
    leave();
    health.awaitPair(scene.world.nowNanos());
    Member follower = health.inLedger("member").getFirst();
    scene.world.network().block(List.of(follower.host()), List.of(absent.host()));
    scene.world.network().block(List.of(absent.host()), List.of(follower.host()));
    scene.rig.cluster().release(absent);
    scene.world.runFor(5 * SECONDS);
    follower.host().reboot();
    assertTrue(scene.world.runUntil(follower::isReady, 30 * SECONDS));
    scene.world.network().heal();
    scene.finish();
  }

  /** A cluster that forgot it would count two nodes of one machine as two copies. */
  @Test
  void theLostMachineIsNotForgottenAndNoMachineGetsTwoVotes() {
    var rig = Rig.start(new World(1), Settings.tiny(), 6, 3);
    rig.health().await();
    rig.cluster().on("m2").forEach(rig.cluster()::remove);
    rig.world().runFor(45 * SECONDS);

    List<Member> voters = rig.health().inLedger("leader", "member");
    assertEquals(List.of("m0", "m1"), voters.stream().map(Member::machine).sorted().toList());
    var nodes = rig.health().latest().orElseThrow().nodes();
    assertEquals(1, nodes.stream().filter(node -> node.machine().equals("m2")).count());
  }

  private void start(Settings settings) {
    scene = new Scene(1, settings, 3);
    health = scene.rig.health();
    leader = health.inLedger("leader").getFirst();
    other = health.inLedger("member").getFirst();
    absent = health.inLedger("member").getLast();
    scene.write(leader, scene.newReadings(20));
  }

  private void rebootAPair(Settings settings) {
    start(settings.with("scrubNanos", NEVER));
    for (int i = 0; i < 40; i++) {
      scene.write(leader, scene.newReadings(20));
    }
    scene.awaitTrim();
    leave();
    health.awaitPair(scene.world.nowNanos());
    List.of(leader, other).forEach(node -> node.host().reboot());
  }

  private void leave() {
    scene.rig.cluster().holdDown(absent);
    absent.host().losePower();
  }

  private static void empty(Member node) {
    node.host().reboot();
    node.host().disk().wipe();
  }

  private void checkThreeRemainFor(long nanos) {
    assertFalse(scene.world.runUntil(() -> health.warns(PAIR), nanos));
    assertEquals(3, health.inLedger("leader", "member").size());
  }

  private void emptyTheLeaderAndReadAll() {
    empty(leader);
    scene.write(leader, scene.newReadings(5));
    scene.export(leader);
    scene.finish();
  }
}
