package io.gridfold.sim.consensus;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.gridfold.consensus.ConsensusMessage.RaftAppend;
import io.gridfold.consensus.ConsensusMessage.RaftPreVoteAsk;
import io.gridfold.consensus.ConsensusMessage.RaftVote;
import io.gridfold.consensus.Position;
import io.gridfold.sim.world.Host;
import io.gridfold.sim.world.SimDisk;
import io.gridfold.sim.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import org.junit.jupiter.api.Test;

/** When a member that has started counts, and what is left of its earlier process. */
final class NumberedStartsTest {
  private Cluster cluster;
  private World world;
  private Host leader;
  private List<Host> others;

  @Test
  void oneOfFiveThatHasRebootedNeedsThreeOthers() {
    begin(5);
    others.get(0).crash();
    others.get(1).crash();
    restart(others.get(2), true);
    assertFalse(settles(others.get(2)));
    restart(others.get(2), false);
    assertFalse(settles(others.get(2)));
    cluster.start(others.get(1));
    cluster.awaitCaughtUp(others.subList(1, 4));
    others.get(1).crash();
    cluster.commit(3);
  }

  @Test
  void threeOfFiveMayRestartWhileTheOthersAreAway() {
    begin(5);
    cluster.hosts.forEach(Host::crash);
    others.subList(0, 3).forEach(cluster::start);
    cluster.commit(3);
  }

  /** The leader is the one that the roll call has spared, and hears of it from a follower. */
  @Test
  void aCopyThatWasLostSinceCommitsNothing() {
    begin(5);
    Host forgetful = others.getFirst();
    SimDisk.Image old = forgetful.disk().snapshot();
    var unfed = new HashSet<>(others.subList(1, 4));
    world
        .network()
        .setWrapper((to, message) ->
            unfed.contains(to) && message instanceof RaftAppend append
                ? new RaftAppend(append.term(), new Position(0, 0), List.of(), 0, append.ticket())
                : message);
    int committed = cluster.history.size();
    var result = cluster.propose(leader);
    world.runFor(100 * MILLIS);

    cluster.filter = (from, to, _) -> !List.of(from, to).containsAll(List.of(leader, forgetful));
    forgetful.reboot();
    forgetful.disk().rollBack(old);
    cluster.start(forgetful);
    cluster.await("the roll call", () -> cluster.tape(forgetful).consensus.isSettled());
    unfed.remove(others.get(1));
    world.runFor(SECONDS);
    assertEquals(committed, cluster.history.size());

    unfed.remove(others.get(2));
    cluster.await("the same leader's commit", () -> result.getNow(false));
  }

  @Test
  void aVoteOfAReplacedProcessElectsNobody() {
    begin(5);
    Host candidate = others.getFirst();
    var votes = new LinkedHashMap<Host, RaftVote>();
    var ledTerms = new ArrayList<Integer>();
    leader.crash();
    cluster.filter =
        (from, _, message) -> {
          if (message instanceof RaftVote vote && vote.granted()) {
            votes.put(from, vote);
            return false;
          }
          return message instanceof RaftAppend append
              ? ledTerms.add(append.term())
              : from.equals(candidate) || !(message instanceof RaftPreVoteAsk);
        };
    cluster.await("two votes", () -> votes.size() == 2);
    var consensus = cluster.tape(candidate).consensus;
    RaftVote vote = votes.lastEntry().getValue();
    consensus.receive(votes.firstEntry().getKey().id(), vote);
    consensus.forget(votes.firstEntry().getKey().id());
    consensus.receive(votes.lastEntry().getKey().id(), vote);
    world.runFor(SECONDS);
    assertFalse(ledTerms.contains(vote.term()));
  }

  /** It might otherwise listen to a process that it has shut out. */
  @Test
  void aVoucherProvesNothingOnceTheStoredStartsAreLost() {
    begin(3);
    Host member = others.getFirst();
    others.getLast().crash();
    member.crash();
    member.disk().loseFile("starts");
    cluster.start(member);
    assertFalse(settles(member));
  }

  @Test
  void norOnceTheNameHasRunOnAnotherMachine() {
    begin(3);
    Host first = others.getFirst();
    first.crash();
    Host second = world.addHost("elsewhere", first.id());
    cluster.start(second);
    cluster.await("the roll call", () -> cluster.tape(second).consensus.isSettled());
    second.crash();
    others.getLast().crash();
    for (int start = 0; start < 2; start++) {
      restart(first, false);
      assertFalse(settles(first));
    }
  }

  private void begin(int voters) {
    cluster = new Cluster(1, voters, voters);
    cluster.fenced = true;
    world = cluster.world;
    cluster.startAll().commit(3);
    cluster.awaitCaughtUp(cluster.hosts);
    world.runFor(SECONDS);
    leader = cluster.leader();
    others = cluster.others(leader);
  }

  private void restart(Host host, boolean reboots) {
    host.stop(reboots);
    cluster.start(host);
  }

  private boolean settles(Host host) {
    world.runFor(5 * SECONDS);
    return cluster.tape(host).consensus.isSettled();
  }
}
