package io.gridfold.sim.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.consensus.ConsensusMessage.RaftAppend;
import io.gridfold.consensus.ConsensusMessage.RaftReject;
import io.gridfold.sim.world.Host;
import java.util.ArrayList;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Entries as large as one that moves the horizons of 1,000 datasets. */
final class LargeEntriesTest {
  private static final int COMMAND_BYTES = 118_000;

  private final Cluster cluster = new Cluster(1, 3, 3);

  LargeEntriesTest() {
    cluster.snapshotEvery = 5_000;
    cluster.commandBytes = COMMAND_BYTES;
  }

  @Test
  void theyLeadToSnapshotsLongBeforeTheirNumberDoes() {
    cluster.startAll().commit(120);
    for (Host host : cluster.hosts) {
      assertTrue(host.disk().usedBytes() < 6 << 20, host + " has " + host.disk().usedBytes());
    }
  }

  @Test
  void aMemberCatchesUpInSmallMessages() {
    cluster.startAll().commit(1);
    Host laggard = cluster.others(cluster.leader()).getFirst();
    laggard.crash();
    cluster.commit(30);
    cluster.filter =
        (_, _, message) -> {
          assertTrue(!(message instanceof RaftAppend append) || append.entries().size() < 10);
          return true;
        };
    cluster.start(laggard);
    cluster.awaitCaughtUp(cluster.hosts);
  }

  @Test
  void aMemberThatIsSentEntriesWhichItHasCompactedGoesOn() {
    // Each entry is now worth a snapshot, and too large to be kept behind it.
    cluster.snapshotEvery = 100;
    cluster.startAll().commit(1);
    cluster.awaitCaughtUp(cluster.hosts);
    Host leader = cluster.leader();
    Host follower = cluster.others(leader).getFirst();
    var appends = new ArrayList<RaftAppend>();
    int[] refusals = {0};
    cluster.filter =
        (from, to, message) -> {
          if (to.equals(follower) && message instanceof RaftAppend append) {
            appends.add(append);
          }
          refusals[0] += from.equals(follower) && message instanceof RaftReject ? 1 : 0;
          return true;
        };
    cluster.commit(5);
    cluster.awaitCaughtUp(cluster.hosts);
    refusals[0] = 0;
    appends.forEach(append -> cluster.tape(follower).consensus.receive(leader.id(), append));
    cluster.commit(1);
    cluster.awaitCaughtUp(cluster.hosts);
    assertEquals(0, refusals[0]);
  }

  @Test
  void noFaultLosesACommitWhileSnapshotsComeAtAnyIndex() {
    LongStream.range(0, 150)
        .parallel()
        .forEach(seed -> {
          var storm = new Storm(seed);
          storm.cluster.commandBytes = 1_500 << seed % 3;
          storm.run();
        });
  }
}
