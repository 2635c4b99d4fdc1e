package io.gridfold.sim.consensus;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.consensus.ConsensusMessage.RaftAppend;
import io.gridfold.consensus.ConsensusMessage.RaftSnapshot;
import io.gridfold.consensus.ConsensusMessage.Ticket;
import io.gridfold.consensus.Position;
import io.gridfold.consensus.RaftEntry;
import io.gridfold.sim.world.Host;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What commits and elections cost, in fake time and messages. A message takes up to 1 ms. */
final class ReplicationTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void foundersCommitAndRecoverFromAPowerLoss(int founders) {
    var cluster = new Cluster(3, founders, founders).startAll();
    cluster.commit(45);
    cluster.hosts.forEach(Host::losePower);
    cluster.startAll().commit(1);
    cluster.awaitCaughtUp(cluster.hosts);
    assertEquals(46, cluster.history.size());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followersApplyWithinThreeHopsAndAPausedOneSlowsNothing(boolean pauseOne) {
    var cluster = new Cluster(4, 3, 3).startAll();
    cluster.commit(1);
    cluster.awaitCaughtUp(cluster.hosts);
    Host leader = cluster.leader();
    Tape follower = cluster.tape(cluster.others(leader).getFirst());
    if (pauseOne) {
      cluster.others(leader).getLast().pause();
    }
    int[] messages = {0};
    cluster.filter = (_, _, _) -> ++messages[0] > 0;
    for (int i = 2; i <= 500; i++) {
      int count = i;
      var _ = cluster.propose(leader);
      assertTrue(cluster.world.runUntil(() -> follower.count == count, 4 * MILLIS), "entry " + i);
    }
    assertTrue(messages[0] < 500 * 6.2, messages[0] + " messages");
  }

  @Test
  void theLeaderIsReplacedInAboutOneTimeOut() {
    long[] millis =
        LongStream.range(0, 200).map(ReplicationTest::failoverMillis).sorted().toArray();
    String found =
        "failover ms: p50 " + millis[100] + ", p95 " + millis[190] + ", max " + millis[199];
    System.out.println(found);
    assertTrue(millis[100] < 360 && millis[190] < 450 && millis[199] < 900, found);
  }

  private static long failoverMillis(long seed) {
    var cluster = new Cluster(seed, 3, 3);
    cluster.hosts.forEach(
        h -> cluster.world.after(cluster.world.random().nextLong(SECONDS), () -> cluster.start(h)));
    cluster.commit(1);
    cluster.awaitCaughtUp(cluster.hosts);
    cluster.commit(20);
    return failoverMillis(cluster);
  }

  /** A reboot closes no connection, so the others must wait for their time-out. */
  private static long failoverMillis(Cluster cluster) {
    cluster.leader().reboot();
    long startNanos = cluster.world.nowNanos();
    cluster.commit(1);
    return (cluster.world.nowNanos() - startNanos) / MILLIS;
  }

  @Test
  void starvedMembersSettleOnALeaderAndGrowQuickAgainAfterwards() {
    var cluster = new Cluster(8, 3, 3).startAll();
    cluster.commit(1);
    starve(cluster, 120);
    assertTrue(cluster.history.terms() <= 10, cluster.history.terms() + " terms");
    cluster.world.runFor(120 * SECONDS);
    long millis = failoverMillis(cluster);
    assertTrue(millis < 450, millis + " ms");
  }

  @Test
  void aDeadLeaderIsReplacedWithinARequestsTimeAfterAnyNumberOfElections() {
    var cluster = new Cluster(9, 3, 3).startAll();
    for (int i = 0; i < 8; i++) {
      Host leader = cluster.leader();
      cluster.world.network().isolate(List.of(leader));
      cluster.world.runFor(4 * SECONDS);
      cluster.world.network().heal();
      cluster.commit(1);
      cluster.awaitCaughtUp(cluster.hosts);
    }
    long millis = failoverMillis(cluster);
    assertTrue(millis > 2_000 && millis < 3_500, millis + " ms");
  }

  /** Once a second, stops one member for up to 0.9 s. */
  private static void starve(Cluster cluster, int seconds) {
    for (int i = 0; i < seconds; i++) {
      Host host = cluster.world.pick(cluster.hosts);
      long stallNanos = cluster.world.random().nextLong(900 * MILLIS);
      host.pause();
      cluster.world.runFor(stallNanos);
      host.resume();
      cluster.world.runFor(SECONDS - stallNanos);
    }
  }

  @Test
  void anExceptionInsideMicroRaftStopsTheNode() {
    var cluster = new Cluster(10, 3, 3).startAll();
    cluster.commit(1);
    Host leader = cluster.leader();
    Host follower = cluster.others(leader).getFirst();
    cluster.awaitCaughtUp(cluster.hosts);
    // The log ends at entry 2, and MicroRaft throws at an entry that would leave a gap.
    List<RaftEntry> gap = List.of(new RaftEntry(1, 9, new byte[8], null));
    var impossible = new RaftAppend(1, new Position(1, 2), gap, 2, new Ticket(0, 0));
    cluster.tape(follower).consensus.receive(leader.id(), impossible);
    var stop = assertThrows(AssertionError.class, () -> cluster.world.runFor(SECONDS));
    assertTrue(stop.getMessage().contains("AppendEntriesRequestHandler failed"), stop.getMessage());
  }

  @Test
  void aStallOfTheWholeMachineOrACutOffFollowerChangesNoLeader() {
    var cluster = new Cluster(5, 3, 3).startAll();
    cluster.commit(1);
    for (int i = 0; i < 10; i++) {
      cluster.hosts.forEach(Host::pause);
      cluster.world.runFor(2 * SECONDS);
      cluster.hosts.forEach(Host::resume);
      cluster.world.runFor(SECONDS);
    }
    cluster.world.network().isolate(cluster.others(cluster.leader()).subList(0, 1));
    cluster.world.runFor(10 * SECONDS);
    cluster.world.network().heal();
    cluster.commit(10);
    assertEquals(1, cluster.history.terms());
  }

  @Test
  void aCutOffLeaderStepsDownAndDoubtsItsProposal() {
    var cluster = new Cluster(6, 3, 3).startAll();
    cluster.commit(1);
    Host leader = cluster.leader();
    cluster.world.network().isolate(List.of(leader));
    CompletableFuture<Boolean> result = cluster.propose(leader);
    cluster.world.runFor(400 * MILLIS);
    assertEquals(false, result.getNow(null));
    assertNull(cluster.tape(leader).leader);
  }

  @Test
  void aLargeSlowSnapshotIsSentOnceAndTheFileStaysBounded() {
    var cluster = new Cluster(7, 3, 3);
    cluster.snapshotBytes = 5 << 20;
    cluster.snapshotEvery = 100;
    cluster.startAll().commit(1);
    Host leader = cluster.leader();
    Host laggard = cluster.others(leader).getFirst();
    laggard.crash();
    cluster.commit(350);
    int[] sent = {0};
    cluster.filter =
        (from, to, message) -> {
          if (message instanceof RaftSnapshot snapshot) {
            sent[0]++;
            cluster.world.after(
                SECONDS, () -> cluster.tape(to).consensus.receive(from.id(), snapshot));
          }
          return message.bulkBytes() == 0;
        };
    cluster.start(laggard);
    cluster.awaitCaughtUp(cluster.hosts);
    assertEquals(1, sent[0]);
    assertTrue(leader.disk().usedBytes() < cluster.snapshotBytes + 20_000);
  }
}
