package io.gridfold.sim.steps;

import static io.gridfold.env.Tuning.SECONDS;

import io.gridfold.env.NodeId;
import io.gridfold.ledger.map.ClusterMap;
import io.gridfold.sim.check.Invariant;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Cluster;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.steps.Scenario.Fault;
import io.gridfold.sim.steps.Scenario.Result;
import io.gridfold.sim.steps.Scenario.Step;
import io.gridfold.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One world, in which one machine of three goes away and comes back, so that the ledger shrinks to
 * a pair and grows again. A machine may be struck at any step of that. The calling thread owns it.
 */
final class PairTrial {
  /** How the first machine is away. */
  enum Absence {
    POWERED_OFF,
    CUT_OFF,
    /** It runs on with what it knew, and after the fault it can reach the victim alone. */
    STALE
  }

  private static final int MACHINES = 3;
  private static final long SERVE_AGAIN_NANOS = 30 * SECONDS;

  /** Far past every time-out. */
  private static final long MUST_WAIT_NANOS = 15 * SECONDS;

  private final World world;
  private final Absence absence;
  private final @Nullable Fault fault;
  private final Rig rig;
  private final Cluster cluster;
  private final Steps steps;
  private final Striker striker;
  private final Probes probes;
  private final List<Step> taken = new ArrayList<>();
  private List<Member> absent = List.of();
  private List<Member> victims = List.of();
  private boolean isAway;
  private boolean recording;
  private boolean struckAPair;
  private boolean struckThree;

  static Stream<Scenario> scenarios() {
    var scenarios = Stream.<Scenario>builder();
    for (int nodes : List.of(MACHINES, 2 * MACHINES)) {
      for (Absence absence : Absence.values()) {
        for (String role : List.of("leader", "member")) {
          scenarios.add(
              new Scenario(
                  nodes + "_NODES_" + (role.equals("leader") ? "LEADER_" : "MEMBER_") + absence,
                  "PAIR",
                  List.of(Blow.values()),
                  (world, fault) -> new PairTrial(world, nodes, absence, fault).run(role)));
        }
      }
    }
    return scenarios.build();
  }

  private PairTrial(World world, int nodes, Absence absence, @Nullable Fault fault) {
    this.world = world;
    this.absence = absence;
    this.fault = fault;
    Settings settings = Settings.tiny().with("tileRowsPerSecond", 8).with("tileMaxRows", 10_000L);
    rig = Rig.start(world, settings, nodes, MACHINES);
    cluster = rig.cluster();
    striker = new Striker(cluster);
    steps = Steps.watch(cluster, this::onStep, this::checkTwoRemain);
    rig.health().await();
    probes = new Probes(rig, member -> isSecondFault() || !absent.contains(member));
  }

  private Result run(String role) {
    world.runFor(SECONDS);
    striker.rememberDisks();
    world.runFor(2 * SECONDS);
    rig.health().await();
    absent = cluster.on(rig.health().inLedger(role).getFirst().machine());
    recording = true;
    leave();
    await(() -> isPair() && rig.health().shows(absent.getFirst(), "given_up"), "shrink");
    if (victims.isEmpty()) {
      comeBack();
      await(() -> fault == null && steps.areSettledAt(MACHINES), "grow");
    }
    recording = false;
    if (fault != null) {
      goOnAfter(fault.blow());
    }
    comeBack();
    if (cluster.machines().size() == MACHINES) {
      rig.health().await();
    }
    probes.stop();
    probes.checkAllServe();
    rig.history().check();
    return new Result(taken, probes.longestPauseNanos());
  }

  /** Runs until that holds, or to the very moment of the fault. */
  private void await(BooleanSupplier done, String what) {
    if (!world.runUntil(() -> !victims.isEmpty() || done.getAsBoolean(), SERVE_AGAIN_NANOS)) {
      throw Invariant.HEALS.broken("the ledger does not " + what);
    }
  }

  private void leave() {
    isAway = true;
    if (absence == Absence.POWERED_OFF) {
      absent.forEach(cluster::holdDown);
      absent.forEach(member -> member.host().losePower());
    } else {
      striker.cutOff(absent);
    }
  }

  private void comeBack() {
    if (isAway) {
      isAway = false;
      absent.forEach(cluster::release);
      striker.reconnect(absent);
    }
  }

  private void onStep(String what) {
    if (!recording || what.startsWith("tile")) {
      return;
    }
    world.trace(() -> "STEP " + taken.size() + ": " + what);
    if (fault != null && fault.step() == taken.size()) {
      world.after(0, () -> strike(fault));
    }
    Stream<Member> running = cluster.members().stream().filter(member -> member.host().isUp());
    taken.add(new Step(what, running.map(Member::machine).distinct().toList()));
  }

  private void strike(Fault due) {
    victims = cluster.on(due.victim());
    struckAPair = isAway && isPair();
    struckThree = isAway && steps.raftVoters().size() == MACHINES;
    if (isSecondFault()) {
      probes.excuse();
    }
    if (isSecondFault() && due.blow() == Blow.LOST_FOR_GOOD) {
      victims.forEach(striker::destroy);
    } else {
      striker.strike(due.blow(), victims);
    }
  }

  private void goOnAfter(Blow blow) {
    if (!isSecondFault()) {
      world.runFor(Blow.AWAY_NANOS);
      if (blow == Blow.LOST_FOR_GOOD) {
        loseADiskOfThePair();
      }
    } else if (blow == Blow.LOST_FOR_GOOD) {
      // The first machine returns to one survivor. Later the lost name starts on an empty disk.
      comeBack();
      world.runFor(MUST_WAIT_NANOS / 3);
      victims.forEach(cluster::release);
    } else if (absence == Absence.STALE) {
      List<Member> third = stayers().filter(member -> !victims.contains(member)).toList();
      striker.cutOff(third);
      comeBack();
      world.runFor(MUST_WAIT_NANOS / 3);
      striker.reconnect(third);
    } else if (struckAPair || blow == Blow.CRASHED) {
      checkThePairServes();
    } else if (struckThree && blow.leavesItUnproven()) {
      checkAllWait();
    } else {
      world.runFor(MUST_WAIT_NANOS / 3);
    }
  }

  /** At whichever step of its return a machine is lost, the pair is left able to bear a restart. */
  private void loseADiskOfThePair() {
    rig.health().await(this::isPair, "the ledger does not shrink again");
    probes.excuse();
    striker.strike(Blow.DESTROYED, cluster.on(cluster.machines().getFirst()));
    checkThePairServes();
  }

  private void checkThePairServes() {
    long struckNanos = world.nowNanos();
    probes.checkServe(stayers().toList());
    rig.health().await(() -> stayers().allMatch(Member::isReady), "the pair does not get ready");
    if (world.nowNanos() - struckNanos > SERVE_AGAIN_NANOS) {
      throw Invariant.A_PAIR_BEARS_A_RESTART.broken("it took over 30 s to serve again");
    }
  }

  private void checkAllWait() {
    world.runFor(Blow.AWAY_NANOS);
    long successes = probes.successes();
    world.runFor(MUST_WAIT_NANOS);
    if (probes.successes() > successes || steps.raftVoters().size() < MACHINES) {
      throw Invariant.A_PAIR_BEARS_A_RESTART.broken("a restart did not wait for the third voter");
    }
  }

  private void checkTwoRemain(String what, List<NodeId> before, List<NodeId> now, ClusterMap map) {
    if (cluster.members().stream()
            .filter(member -> now.contains(member.host().id()))
            .map(Member::machine)
            .distinct()
            .count()
        < 2) {
      world.fail(Invariant.COPIES_NEVER_THIN.broken(what + " went from " + before + " to " + now));
    }
  }

  private boolean isPair() {
    return steps.areSettledAt(2);
  }

  private boolean isSecondFault() {
    return !victims.isEmpty() && !victims.equals(absent);
  }

  private Stream<Member> stayers() {
    return cluster.members().stream().filter(member -> !absent.contains(member));
  }
}
