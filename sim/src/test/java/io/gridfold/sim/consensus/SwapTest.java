package io.gridfold.sim.consensus;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.consensus.ConsensusMessage.BootAnswer;
import io.gridfold.consensus.ConsensusMessage.RaftAppend;
import io.gridfold.consensus.Group;
import io.gridfold.consensus.RaftEntry;
import io.gridfold.env.Message;
import io.gridfold.sim.world.Host;
import io.gridfold.sim.world.SimDisk;
import io.gridfold.sim.world.SimNetwork;
import io.gridfold.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One of three voters is replaced. The leaver and the newcomer may share a machine. */
final class SwapTest {
  /** Longer than a whole swap takes. */
  private static final long SWEEP_NANOS = 12 * MILLIS;

  private static final class Stage {
    final Cluster cluster;
    final World world;
    final Host leader;
    final Host stayer;
    final Host leaver;
    final Host newcomer;

    Stage(long seed) {
      cluster = new Cluster(seed, 3, 4).startAll();
      world = cluster.world;
      cluster.commit(2);
      leader = cluster.leader();
      stayer = cluster.others(leader).getFirst();
      leaver = cluster.others(leader).getLast();
      newcomer = cluster.hosts.getLast();
    }

    List<Host> after() {
      return List.of(leader, stayer, newcomer);
    }

    List<Host> named(String names) {
      return Stream.of(names.split(" "))
          .map(name ->
              switch (name) {
                case "leader" -> leader;
                case "stayer" -> stayer;
                case "leaver" -> leaver;
                default -> newcomer;
              })
          .toList();
    }

    void begin() {
      cluster.tape(leader).consensus.changeVoters(Cluster.ids(after()));
    }

    /** Stops once all four know the joint group, by losing what the newcomer says of it. */
    void becomeJoint() {
      var muted = new AtomicBoolean();
      cluster.filter =
          (from, _, message) -> {
            muted.compareAndSet(false, carries(message, Group::isJoint));
            return !(muted.get() && from.equals(newcomer));
          };
      begin();
      cluster.await(
          "the joint group", () -> cluster.hosts.stream().allMatch(host -> known(host).isJoint()));
    }

    /** Begins, and stops as the leader first sends such a group. */
    void beginUntilSent(Predicate<Group> test) {
      var sent = new AtomicBoolean();
      SimNetwork.Filter before = cluster.filter;
      cluster.filter =
          (from, to, message) -> {
            sent.compareAndSet(false, carries(message, test));
            return before.passes(from, to, message);
          };
      begin();
      cluster.await("the group to be sent", sent::get);
    }

    void keepOnly(String side) {
      cluster.hosts.stream().filter(host -> !named(side).contains(host)).forEach(Host::crash);
    }

    /** Whether any command commits within five seconds. */
    boolean commits() {
      int before = cluster.history.size();
      for (int i = 0; i < 100; i++) {
        cluster.offer();
        world.runFor(50 * MILLIS);
      }
      return cluster.history.size() > before;
    }

    Group known(Host host) {
      return cluster.tape(host).consensus.known();
    }
  }

  private static boolean carries(Message message, Predicate<Group> test) {
    return groups(message).anyMatch(test);
  }

  private static Stream<Group> groups(Message message) {
    return message instanceof RaftAppend append
        ? append.entries().stream().map(RaftEntry::group).filter(Objects::nonNull)
        : Stream.empty();
  }

  @Test
  void theVotersAreNeverFewerThanThree() {
    var stage = new Stage(1);
    var groups = new ArrayList<Group>();
    stage.cluster.filter =
        (_, _, message) -> {
          groups(message).filter(group -> !groups.contains(group)).forEach(groups::add);
          return true;
        };
    stage.cluster.changeVoters(stage.after());
    assertEquals(List.of(3, 3, 4, 3), groups.stream().map(g -> g.voters().size()).toList());
  }

  @ParameterizedTest
  @ValueSource(strings = {"leader", "stayer", "leaver", "newcomer", "leaver newcomer"})
  void commitsGoOnWhenOneMachineStopsAtAnyMoment(String victims) {
    var sizes = new ArrayList<Integer>();
    for (long atNanos = 0; atNanos < SWEEP_NANOS; atNanos += MILLIS / 4) {
      var stage = new Stage(atNanos);
      stage.beginUntilSent(group -> group.step() != null);
      stage.world.runFor(atNanos);
      sizes.add(stage.known(stage.leader).voters().size());
      stage.named(victims).forEach(Host::losePower);
      stage.cluster.commit(3);
      stage.world.runFor(2 * SECONDS);
      stage.cluster.commit(3);
      for (Host victim : stage.named(victims)) {
        victim.disk().wipe();
        stage.cluster.start(victim);
      }
      stage.cluster.changeVoters(stage.after());
      stage.cluster.commit(1);
      stage.cluster.awaitCaughtUp(stage.after());
    }
    assertTrue(sizes.contains(4) && sizes.getLast() == 3, "the sweep missed a step: " + sizes);
  }

  @ParameterizedTest
  @CsvSource({
    "leader stayer, true",
    "leader leaver newcomer, true",
    "stayer leaver newcomer, true",
    "leader leaver, false",
    "leader newcomer, false",
    "stayer leaver, false",
    "stayer newcomer, false",
    "leaver newcomer, false"
  })
  void aJointGroupElectsByAMajorityOfTheOldAndOfTheNew(String side, boolean decides) {
    var stage = new Stage(3);
    stage.becomeJoint();
    stage.cluster.filter = (_, _, _) -> false;
    stage.world.runFor(700 * MILLIS);
    assertEquals(List.of(), stage.cluster.leaders());
    stage.cluster.filter = (_, _, _) -> true;
    int terms = stage.cluster.history.terms();
    stage.keepOnly(side);
    assertEquals(decides, stage.commits());
    assertEquals(decides, stage.cluster.history.terms() > terms);
  }

  @ParameterizedTest
  @CsvSource({
    "leader stayer, true",
    "leader leaver newcomer, true",
    "leader leaver, false",
    "leader newcomer, false"
  })
  void andCommitsByThem(String side, boolean decides) {
    var stage = new Stage(3);
    stage.beginUntilSent(Group::isJoint);
    stage.keepOnly(side);
    assertEquals(decides, stage.commits());
  }

  /** Left to itself, MicroRaft would commit on any two of four, once they are committed. */
  @Test
  void theLeaverIsNotEnoughBesideTheLeaderOnceTheJointGroupIsCommitted() {
    var stage = new Stage(3);
    stage.becomeJoint();
    stage.keepOnly("leader leaver");
    assertFalse(stage.commits());
  }

  /** Only the newcomer hears of the joint group, and with that it may stand for election. */
  @Test
  void aRolledBackLeaderWaitsForTheNewcomerOfASwapThatWasAnnounced() {
    var stage = new Stage(5);
    stage.cluster.filter =
        (_, to, message) -> to.equals(stage.newcomer) || !carries(message, Group::isJoint);
    SimDisk.Image old = stage.leader.disk().snapshot();
    stage.beginUntilSent(Group::isJoint);
    stage.world.runFor(5 * MILLIS);
    stage.newcomer.pause();
    stage.leader.reboot();
    stage.leader.disk().rollBack(old);
    // The leaver answers the leader's question, but helps in no election.
    stage.cluster.filter =
        (from, _, message) -> !from.equals(stage.leaver) || message instanceof BootAnswer;
    stage.cluster.start(stage.leader);
    assertFalse(stage.world.runUntil(() -> !stage.cluster.leaders().isEmpty(), 5 * SECONDS));
    stage.newcomer.resume();
    stage.cluster.filter = (_, _, _) -> true;
    stage.cluster.commit(1);
  }

  /** An earlier release could leave such a learner in the group for good. */
  @Test
  void aStartDoesNotWaitForADeadLearnerWhoseSwapWasNeverAnnounced() {
    var stage = new Stage(6);
    stage.newcomer.crash();
    stage.begin();
    stage.world.runFor(SECONDS);
    assertTrue(stage.known(stage.stayer).has(stage.newcomer.id()));
    List<Host> voters = stage.named("leader stayer leaver");
    voters.forEach(Host::losePower);
    voters.forEach(stage.cluster::start);
    stage.cluster.commit(1);
  }
}
