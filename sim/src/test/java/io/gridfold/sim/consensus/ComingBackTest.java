package io.gridfold.sim.consensus;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.consensus.ConsensusMessage.BootAnswer;
import io.gridfold.consensus.ConsensusMessage.BootAsk;
import io.gridfold.consensus.ConsensusMessage.RaftAccept;
import io.gridfold.consensus.Position;
import io.gridfold.sim.world.Host;
import io.gridfold.sim.world.SimDisk;
import io.gridfold.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Members that return with an old or empty disk. */
final class ComingBackTest {
  private final Cluster cluster = new Cluster(1, 3, 3).startAll();
  private final World world = cluster.world;

  /** One member lags, the leader dies, and the third returns rolled back. Returns the leader. */
  private Host hardCase(boolean empty) {
    cluster.commit(5);
    cluster.awaitCaughtUp(cluster.hosts);
    Host leader = cluster.leader();
    Host laggard = cluster.others(leader).getFirst();
    Host third = cluster.others(leader).getLast();
    SimDisk.Image old = third.disk().snapshot();
    world.network().isolate(List.of(laggard));
    cluster.commit(10);
    leader.reboot();
    third.reboot();
    world.runFor(10 * MILLIS);
    if (empty) {
      third.disk().wipe();
    } else {
      third.disk().rollBack(old);
    }
    world.network().heal();
    cluster.start(third);
    return leader;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLaggardAndARolledBackMemberWaitForTheDeadLeader(boolean empty) {
    Host leader = hardCase(empty);
    assertFalse(world.runUntil(() -> !cluster.leaders().isEmpty(), 20 * SECONDS));
    cluster.start(leader);
    cluster.commit(1);
    cluster.awaitCaughtUp(cluster.hosts);
    assertEquals(16, cluster.history.size());
  }

  /** The guard is blinded: the test answers for the dead leader, as if it had never run. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withoutTheGuardTheSameCaseLosesCommits(boolean empty) {
    Host leader = hardCase(empty);
    cluster.filter =
        (from, to, message) -> {
          if (to.equals(leader) && message instanceof BootAsk ask) {
            var lie =
                new BootAnswer(
                    ask.boot(), 0, new Position(0, 0), ask.known(), ask.known(), false, true);
            cluster.tape(from).consensus.receive(leader.id(), lie);
          }
          return true;
        };
    var failure = assertThrows(AssertionError.class, () -> cluster.commit(1));
    assertTrue(failure.getMessage().startsWith("lost commit"), failure.getMessage());
  }

  @Test
  void anEmptiedFollowerCatchesUpUnderTheSameLeaderAndThenCounts() {
    cluster.commit(50);
    Host leader = cluster.leader();
    Host emptied = cluster.others(leader).getFirst();
    emptied.reboot();
    emptied.disk().wipe();
    cluster.start(emptied);
    Tape tape = cluster.tape(emptied);
    assertTrue(world.runUntil(() -> tape.count == 50 && tape.counted, 100 * MILLIS));
    cluster.others(leader).getLast().reboot();
    cluster.commit(5);
    assertEquals(1, cluster.history.terms());
  }

  @Test
  void aReplyFromBeforeARollbackCommitsNothing() {
    cluster.commit(1);
    cluster.awaitCaughtUp(cluster.hosts);
    Host leader = cluster.leader();
    Host follower = cluster.others(leader).getFirst();
    SimDisk.Image old = follower.disk().snapshot();
    var held = new ArrayList<RaftAccept>();
    cluster.filter =
        (from, _, message) -> {
          if (from.equals(follower) && message instanceof RaftAccept accept) {
            held.add(accept);
          }
          return !(message instanceof RaftAccept);
        };
    CompletableFuture<Boolean> result = cluster.propose(leader);
    world.runFor(10 * MILLIS);
    RaftAccept stale = held.getLast();
    follower.reboot();
    follower.disk().rollBack(old);
    cluster.start(follower);
    world.runFor(10 * MILLIS);
    cluster.tape(leader).consensus.receive(follower.id(), stale);
    world.runFor(10 * MILLIS);
    assertEquals(3, stale.index());
    assertFalse(result.isDone());
  }

  @Test
  void aRestartedMemberAppliesCommitsWhileItCannotReachAPeer() {
    cluster.commit(5);
    Host leader = cluster.leader();
    Host restarted = cluster.others(leader).getFirst();
    world.network().block(List.of(restarted), List.of(cluster.others(leader).getLast()));
    restarted.reboot();
    cluster.start(restarted);
    cluster.commit(50);
    world.runFor(10 * MILLIS);
    assertEquals(55, cluster.tape(restarted).count);
    assertFalse(cluster.tape(restarted).counted);
  }

  /** Its disk may have forgotten a vote for a newer leader, which only the third knows of. */
  @Test
  void theCopyOfAMemberThatHasNotHeardFromAllCommitsNothing() {
    cluster.commit(5);
    Host leader = cluster.leader();
    Host restarted = cluster.others(leader).getFirst();
    Host third = cluster.others(leader).getLast();
    world.network().block(List.of(restarted), List.of(third));
    restarted.reboot();
    cluster.start(restarted);
    cluster.commit(5);

    world.network().isolate(List.of(third));
    CompletableFuture<Boolean> result = cluster.propose(leader);
    // The leader counts the copies again when it syncs a later entry.
    world.runFor(20 * MILLIS);
    var _ = cluster.propose(leader);
    world.runFor(5 * SECONDS);

    assertFalse(result.getNow(false));
    assertEquals(10, cluster.history.size());
  }

  @Test
  void allComeBackFromAPowerLossEvenIfOneDiskIsEmpty() {
    cluster.commit(33);
    Host leader = cluster.leader();
    cluster.hosts.forEach(Host::losePower);
    leader.disk().wipe();
    cluster.startAll().commit(1);
    cluster.awaitCaughtUp(cluster.hosts);
    assertEquals(34, cluster.history.size());
  }

  @Test
  void aColdStartWaitsForALostMemberUntilItIsDeclaredAbsent() {
    cluster.commit(5);
    cluster.awaitCaughtUp(cluster.hosts);
    cluster.hosts.forEach(Host::losePower);
    List<Host> survivors = cluster.hosts.subList(0, 2);
    survivors.forEach(cluster::start);
    assertFalse(world.runUntil(() -> !cluster.leaders().isEmpty(), 20 * SECONDS));
    survivors.forEach(Host::reboot);
    cluster.absent = List.of(cluster.hosts.getLast().id());
    survivors.forEach(cluster::start);
    cluster.commit(1);
    assertEquals(6, cluster.history.size());
  }

  @Test
  void twoEmptyDisksAreNotTakenForAFirstStart() {
    cluster.commit(5);
    for (Host host : cluster.others(cluster.leader())) {
      host.reboot();
      host.disk().wipe();
    }
    world.runFor(SECONDS);
    cluster.startAll();
    assertFalse(world.runUntil(() -> !cluster.leaders().isEmpty(), 10 * SECONDS));
    cluster.hosts.forEach(Host::reboot);
    cluster.startAll();
    assertFalse(world.runUntil(() -> !cluster.leaders().isEmpty(), 10 * SECONDS));
  }

  /** The last founder answers the others' roll call, but hears no answer to its own. */
  @Test
  void aDiskLostWhileAnotherFounderHasYetToSettleNeedsNoOperator() {
    Host slow = cluster.hosts.getLast();
    cluster.filter = (_, to, message) -> !to.equals(slow) || message instanceof BootAsk;
    world.runFor(5 * SECONDS);
    cluster.offer();
    world.runFor(SECONDS);
    Host emptied = cluster.hosts.getFirst();
    emptied.reboot();
    emptied.disk().wipe();
    cluster.start(emptied);
    world.runFor(SECONDS);
    cluster.filter = (_, _, _) -> true;
    cluster.commit(1);
    cluster.awaitCaughtUp(cluster.hosts);
  }

  @Test
  void anIdleGroupMendsItsFiles() {
    cluster.commit(5);
    cluster.hosts.forEach(host -> host.disk().loseFile("ledger/log"));
    world.runFor(301 * SECONDS);
    cluster.hosts.forEach(Host::losePower);
    cluster.startAll().commit(1);
    assertEquals(6, cluster.history.size());
  }

  @Test
  void theEmptiedHalfOfAPairCatchesUpThoughNothingIsKnownToBeCommitted() {
    var pair = new Cluster(1, 2, 2);
    pair.snapshotEvery = 5_000;
    pair.startAll().commit(600);
    pair.hosts.forEach(Host::losePower);
    // A heartbeat that is still on its way would tell of the commit.
    pair.world.runFor(10 * MILLIS);
    pair.hosts.getFirst().disk().wipe();
    pair.startAll().commit(1);
    assertEquals(601, pair.history.size());
  }

  @Test
  void aFullDiskSilencesAMemberUntilRoomIsMade() {
    cluster.commit(5);
    cluster.hosts.forEach(host -> host.disk().fill(10));
    CompletableFuture<Boolean> result = cluster.propose(cluster.leader());
    world.runFor(5 * SECONDS);
    assertEquals(false, result.getNow(null));
    assertEquals(5, cluster.history.size());
    assertTrue(cluster.hosts.stream().allMatch(Host::isUp));
    cluster.hosts.forEach(host -> host.disk().makeRoom());
    cluster.commit(5);
    cluster.awaitCaughtUp(cluster.hosts);
  }

  @Test
  void aFailedSyncStopsTheNode() {
    cluster.commit(1);
    Host follower = cluster.others(cluster.leader()).getFirst();
    follower.disk().setFailNextSync(true);
    cluster.commit(3);
    assertFalse(follower.isUp());
  }
}
