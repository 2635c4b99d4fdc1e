package io.gridfold.sim.consensus;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.gridfold.consensus.ConsensusMessage.RaftAppend;
import io.gridfold.env.NodeId;
import io.gridfold.sim.world.Host;
import io.gridfold.sim.world.SimDisk;
import io.gridfold.sim.world.World;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes of members. Hosts 0 to 2 are the founders, and the others start dormant. */
final class VoterChangesTest {
  private final Cluster cluster = new Cluster(2, 3, 6).startAll();
  private final World world = cluster.world;
  private final List<Host> founders = cluster.hosts.subList(0, 3);
  private final List<Host> spares = cluster.hosts.subList(3, 6);

  @Test
  void aDormantNodeSetsNoTimerAndWritesNothing() {
    founders.forEach(Host::reboot);
    world.runFor(SECONDS);
    long events = world.eventCount();
    world.runFor(60 * SECONDS);
    assertEquals(events, world.eventCount());
    assertEquals(List.of(), spares.getFirst().disk().paths());
  }

  @Test
  void aDeadVoterIsReplacedAndIsNotAwaitedByALaterColdStart() {
    cluster.commit(30);
    founders.getFirst().reboot();
    List<Host> voters = List.of(founders.get(1), founders.get(2), spares.getFirst());
    cluster.changeVoters(voters);
    voters.forEach(Host::losePower);
    voters.forEach(cluster::start);
    cluster.commit(1);
    cluster.awaitCaughtUp(voters);
  }

  @Test
  void deadLearnersDoNotBlockAnother() {
    cluster.commit(1);
    Host leader = cluster.leader();
    Host kept = cluster.others(leader).getFirst();
    for (Host dead : spares.subList(0, 2)) {
      dead.reboot();
      cluster.tape(leader).consensus.changeVoters(Cluster.ids(List.of(leader, kept, dead)));
      world.runFor(2 * SECONDS);
      assertEquals(cluster.founders, cluster.tape(leader).voters);
    }
    cluster.changeVoters(List.of(leader, kept, spares.getLast()));
  }

  @Test
  void replacedFoundersGoDormantAndCanBeInvitedAgain() {
    cluster.commit(30);
    cluster.changeVoters(spares);
    assertQuiet(founders);
    cluster.commit(30);
    cluster.changeVoters(founders);
    cluster.commit(1);
    cluster.awaitCaughtUp(founders);
    assertQuiet(spares);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacedFoundersThatReturnOldOrEmptyDisturbNothing(boolean empty) {
    cluster.commit(5);
    List<SimDisk.Image> old = founders.stream().map(host -> host.disk().snapshot()).toList();
    cluster.changeVoters(spares);
    cluster.commit(5);
    world.runFor(3 * SECONDS);
    int terms = cluster.history.terms();
    for (int i = 0; i < 3; i++) {
      Host founder = founders.get(i);
      founder.reboot();
      if (empty) {
        founder.disk().wipe();
      } else {
        founder.disk().rollBack(old.get(i));
      }
      cluster.start(founder);
      assertQuiet(founders);
      assertFalse(cluster.tape(founder).voters.contains(founder.id()));
    }
    cluster.commit(1);
    assertEquals(terms, cluster.history.terms());
  }

  /** The promotion, and what follows it, is committed by the leader and the newcomer alone. */
  @Test
  void aRolledBackLeaderWaitsForTheLearnerThatItPromoted() {
    cluster.commit(1);
    Host leader = cluster.leader();
    Host laggard = cluster.others(leader).getFirst();
    Host newcomer = spares.getFirst();
    cluster.changeVoters(List.of(leader, laggard));
    world.runFor(10 * MILLIS);
    SimDisk.Image old = leader.disk().snapshot();
    cluster.filter =
        (_, to, message) ->
            !(to.equals(laggard)
                && message instanceof RaftAppend append
                && append.entries().stream()
                    .anyMatch(e -> e.group() != null && e.group().voters().size() == 3));
    cluster.tape(leader).consensus.changeVoters(Cluster.ids(List.of(leader, laggard, newcomer)));
    cluster.await("the promotion", () -> cluster.tape(leader).voters.size() == 3);
    cluster.commit(3);
    newcomer.pause();
    leader.reboot();
    leader.disk().rollBack(old);
    cluster.start(leader);
    assertFalse(world.runUntil(() -> !cluster.leaders().isEmpty(), 10 * SECONDS));
    cluster.filter = (_, _, _) -> true;
    newcomer.resume();
    cluster.commit(1);
    assertEquals(5, cluster.history.size());
  }

  @Test
  void aDiskFromBeforeAReplacementFormsNoRivalWithAnEmptiedFormerMember() {
    Host kept = founders.getFirst();
    Host former = spares.getFirst();
    cluster.commit(1);
    cluster.changeVoters(List.of(kept, former));
    SimDisk.Image old = kept.disk().snapshot();
    founders.subList(1, 3).forEach(Host::reboot);
    List<Host> voters = List.of(kept, spares.getLast());
    cluster.changeVoters(voters);
    cluster.commit(5);
    world.runFor(5 * SECONDS);
    former.reboot();
    former.disk().wipe();
    cluster.start(former);
    kept.reboot();
    kept.disk().rollBack(old);
    spares.getLast().pause();
    cluster.start(kept);
    assertFalse(world.runUntil(() -> cluster.tape(kept).leads(), SECONDS));
    spares.getLast().resume();
    world.runFor(5 * SECONDS);
    cluster.commit(1);
    cluster.awaitCaughtUp(voters);
    assertEquals(7, cluster.history.size());
  }

  @Test
  void twoFormerMembersWithAnOldAndAnEmptyDiskLearnOfTheirSuccessorsFromAFounder() {
    List<Host> pair = spares.subList(0, 2);
    cluster.commit(1);
    cluster.changeVoters(pair);
    SimDisk.Image old = pair.getFirst().disk().snapshot();
    cluster.changeVoters(founders);
    world.runFor(5 * SECONDS);
    pair.forEach(Host::reboot);
    pair.getFirst().disk().rollBack(old);
    pair.getLast().disk().wipe();
    pair.forEach(cluster::start);
    assertFalse(world.runUntil(() -> cluster.tape(pair.getFirst()).leads(), 10 * SECONDS));
    assertQuiet(pair);
  }

  private void assertQuiet(List<Host> hosts) {
    world.runFor(5 * SECONDS);
    var talkers = new HashSet<NodeId>();
    cluster.filter =
        (from, _, _) -> {
          if (hosts.contains(from)) {
            talkers.add(from.id());
          }
          return true;
        };
    world.runFor(5 * SECONDS);
    assertEquals(Set.of(), talkers);
  }
}
