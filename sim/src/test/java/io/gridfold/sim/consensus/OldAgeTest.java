package io.gridfold.sim.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.consensus.ConsensusMessage.RaftSnapshot;
import io.gridfold.consensus.ConsensusMessage.Ticket;
import io.gridfold.consensus.Position;
import io.gridfold.consensus.Snapshot;
import io.gridfold.env.Tuning;
import io.gridfold.sim.world.Host;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A ledger so old that any work for each of its entries would take weeks. */
final class OldAgeTest {
  private static final long ENTRIES = 1L << 50;

  private final Cluster cluster = new Cluster(4, 3, 3).startAll();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aMemberWithAnEmptyOrYoungDiskCatchesUp(boolean empty) {
    cluster.commit(3);
    Host member = cluster.hosts.getLast();
    var young = member.disk().snapshot();
    age();
    cluster.commit(2);
    member.reboot();
    if (empty) {
      member.disk().wipe();
    } else {
      member.disk().rollBack(young);
    }
    cluster.start(member);
    cluster.commit(45);
    cluster.awaitCaughtUp(cluster.hosts);
    assertEquals(50, cluster.tape(member).count);
  }

  /** Hands each member the present state, as a snapshot from a later term and a far later entry. */
  private void age() {
    cluster.awaitCaughtUp(cluster.hosts);
    Tape tape = cluster.tape(cluster.leader());
    var snapshot =
        new Snapshot(new Position(9, ENTRIES), tape.consensus.known(), tape.snapshot().get());
    var message = new RaftSnapshot(9, snapshot, new Ticket(0, 0));
    for (Host host : cluster.hosts) {
      List<Host> others = cluster.others(host);
      host.run(() -> cluster.tape(host).consensus.receive(others.getFirst().id(), message));
    }
    cluster.world.runFor(2 * Tuning.SECONDS);
    cluster.hosts.forEach(host -> assertEquals(1, cluster.tape(host).restores));
  }
}
