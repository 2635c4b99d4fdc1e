package io.gridfold.sim.steps;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;

import io.gridfold.env.NodeId;
import io.gridfold.ledger.map.ClusterMap;
import io.gridfold.ledger.map.Tile;
import io.gridfold.sim.check.Batch;
import io.gridfold.sim.check.Reading;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Cluster;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.steps.Scenario.Fault;
import io.gridfold.sim.steps.Scenario.Result;
import io.gridfold.sim.steps.Scenario.Step;
import io.gridfold.sim.world.World;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One world, in which a cluster does a task and may meet a fault at one of its steps. Up to that
 * step it is the same as the world without the fault. The calling thread owns it.
 */
final class Trial {
  private final World world;
  private final Layout layout;
  private final Task task;
  private final @Nullable Fault fault;
  private final Rig rig;
  private final Cluster cluster;
  private final Steps steps;
  private final Spread spread;
  private final Probes probes;
  private final Striker striker;
  private final List<Step> taken = new ArrayList<>();
  private final List<Member> victims = new ArrayList<>();

  /** The node that joins, is drained or is lost. Null until the task begins. */
  private @Nullable Member subject;

  /** A second machine was lost for good just as the ledger had dropped the first. */
  private boolean isPastSaving;

  private boolean recording;
  private boolean mayStopDrained = true;

  static Stream<Scenario> scenarios() {
    var blows =
        List.of(
            Blow.LOST_FOR_GOOD,
            Blow.RESTARTED,
            Blow.CRASHED,
            Blow.DESTROYED,
            Blow.PAUSED,
            Blow.ROLLED_BACK,
            Blow.PUT_BACK);
    return Stream.of(Layout.values())
        .flatMap(layout ->
            Stream.of(Task.values())
                .map(task ->
                    new Scenario(
                        layout.name(),
                        task.name(),
                        blows,
                        (world, fault) -> new Trial(world, layout, task, fault).run())));
  }

  private Trial(World world, Layout layout, Task task, @Nullable Fault fault) {
    this.world = world;
    this.layout = layout;
    this.task = task;
    this.fault = fault;
    Settings settings = Settings.tiny().with("tileRowsPerSecond", 8).with("tileMaxRows", 10_000L);
    rig = Rig.start(world, settings, layout.nodesFor(task), layout.machines, layout::zone);
    cluster = rig.cluster();
    striker = new Striker(cluster);
    spread = new Spread(world, this::isAtFault);
    steps = Steps.watch(cluster, this::onStep, spread);
    rig.health().await();
    if (task.isOfAnOutsider()) {
      // A cluster's first tile is mostly on the voters, and the next goes to the idlest nodes.
      addTile();
    }
    probes = new Probes(rig, member -> !isAtFault(member.host().id()) && isIn(member));
    while (task.isOfAnOutsider() && tilesOf(fullest(rig.health().inLedger("none"))) == 0) {
      addTile();
    }
  }

  private void addTile() {
    int datasets = steps.map().datasets().size();
    if (datasets == 20) {
      throw new IllegalStateException("no node outside the ledger gets a tile");
    }
    Batch batch =
        rig.history()
            .dataset("other" + datasets)
            .newBatch(List.of(new Reading("car", world.nowMillis(), 1, 1, 1)));
    rig.insist("a write", outcome -> rig.client().write(rig.anyNode(), batch, outcome));
    world.runFor(SECONDS);
  }

  private Result run() {

    striker.rememberDisks();
    world.runFor(3 * SECONDS);
    rig.health().await();
    recording = true;
    begin();
    if (fault != null) {
      rig.health().await(() -> !victims.isEmpty(), "step " + fault.step() + " never came");
      world.runFor(Blow.AWAY_NANOS);
    }
    world.runFor(3 * SECONDS);
    if (isPastSaving) {
      rig.history().check();
      return new Result(taken, probes.longestPauseNanos());
    }
    awaitCopies();
    if (fault != null && fault.blow() == Blow.LOST_FOR_GOOD) {
      replaceVictims();
    }
    rig.health().await(this::isDone, "the drain does not end");
    rig.health().await();
    recording = false;
    probes.stop();
    probes.checkAllServe();
    rig.history().check();
    return new Result(taken, probes.longestPauseNanos());
  }

  private void begin() {
    Member chosen =
        switch (task) {
          case JOIN -> join(layout.nodes > layout.machines ? "m1" : layout.machineLike("m1"));
          case DRAIN, REPAIR -> fullest(rig.health().inLedger("none"));
          case HAND_OVER, LEDGER_REPAIR -> fullest(rig.health().inLedger("member"));
          case HAND_OVER_BY_THE_LEADER -> rig.health().inLedger("leader").getFirst();
        };

    subject = chosen;
    if (task.isRepair()) {
      chosen.host().pause();
      removeOnceItHasNoVote(chosen);
    } else if (task != Task.JOIN) {
      drain(chosen);
    }
  }

  /** Until then it is only paused, so that it can return if a second voter is struck. */
  private void removeOnceItHasNoVote(Member lost) {
    if (!isVoter(lost)) {
      cluster.remove(lost);
    } else if (lost.host().isPaused()) {
      world.after(10 * MILLIS, () -> removeOnceItHasNoVote(lost));
    }
  }

  private Member fullest(List<Member> members) {
    return members.stream().max(Comparator.comparingLong(this::tilesOf)).orElseThrow();
  }

  private long tilesOf(Member member) {
    return steps.map().tiles().stream().filter(t -> t.isHeldBy(member.host().id())).count();
  }

  private Member join(String machine) {
    return cluster.join(machine, cluster.members().stream().map(m -> m.host().id()).toList());
  }

  private void drain(Member leaver) {
    askToDrain(leaver);
    stopOnceDrained(leaver);
  }

  /** An unrelated step may come first, and its fault take the request with it. */
  private void askToDrain(Member leaver) {
    rig.client()
        .drain(
            leaver,
            leaver,
            done -> {
              if (!done && isIn(leaver)) {
                world.after(100 * MILLIS, () -> askToDrain(leaver));
              }
            });
  }

  private void stopOnceDrained(Member leaver) {
    if (mayStopDrained && rig.health().shows(leaver, "drained")) {
      cluster.remove(leaver);
    } else if (isIn(leaver)) {
      world.after(100 * MILLIS, () -> stopOnceDrained(leaver));
    }
  }

  private void onStep(String what) {
    // A repair begins when the node is given up, or the ledger starts to replace it.
    boolean repairs = what.contains("GIVEN_UP") || what.endsWith(" is sent");
    if (!recording || (task.isRepair() && taken.isEmpty() && !repairs)) {
      return;
    }
    world.trace(() -> "STEP " + taken.size() + ": " + what);
    if (fault != null && fault.step() == taken.size()) {
      world.after(0, () -> strike(fault));
    }
    Stream<String> sharedMachines =
        cluster.machines().stream().filter(machine -> cluster.on(machine).size() > 1);
    taken.add(new Step(what, Stream.concat(sound().map(Member::name), sharedMachines).toList()));
  }

  private void strike(Fault due) {
    sound()
        .filter(
            member -> member.name().equals(due.victim()) || member.machine().equals(due.victim()))
        .forEach(victims::add);
    // The leaver may be needed again until the lost machine has a successor.
    mayStopDrained = due.blow() != Blow.LOST_FOR_GOOD;
    Member lost = Objects.requireNonNull(subject);
    if (task.isRepair()
        && layout.machines < 5
        && isVoter(lost)
        && victims.stream().anyMatch(this::isVoter)) {
      // Two of three voters are away. Nothing may be lost, and all must heal once one is back.
      probes.excuse();
      isPastSaving = due.blow() == Blow.LOST_FOR_GOOD && steps.raftVoters().size() < 3;
      world.after(2 * Blow.AWAY_NANOS, lost.host()::resume);
    } else if (task.isRepair()) {
      cluster.remove(lost);
    }
    striker.strike(due.blow(), victims);
  }

  private boolean isVoter(Member member) {
    return steps.map().header().voters().current().contains(member.host().id());
  }

  /** With no operator, the ledger and every tile must get back onto all the machines they can. */
  private void awaitCopies() {
    rig.health()
        .await(
            () -> {
              ClusterMap map = steps.map();
              return Stream.concat(
                      Stream.of(map.header().voters().current()),
                      map.tiles().stream().map(Tile::replicas))
                  .allMatch(set -> runningMachines(set) >= Math.min(3, cluster.machines().size()));
            },
            "the copies do not return to all the machines that are left");
  }

  private long runningMachines(List<NodeId> set) {
    return cluster.members().stream()
        .filter(member -> member.isReady() && set.contains(member.host().id()))
        .map(Member::machine)
        .distinct()
        .count();
  }

  private void replaceVictims() {
    String machine = victims.getFirst().machine();
    join(cluster.on(machine).isEmpty() ? layout.machineLike(machine) : machine);
    rig.health().await(() -> cluster.members().getLast().isReady(), "the successor is not ready");
    world.runFor(SECONDS);
    mayStopDrained = true;
  }

  private boolean isDone() {
    return task == Task.JOIN || task.isRepair() || !isIn(Objects.requireNonNull(subject));
  }

  private Stream<Member> sound() {
    return cluster.members().stream().filter(member -> !isAtFault(member.host().id()));
  }

  private boolean isIn(Member member) {
    return cluster.members().contains(member);
  }

  private boolean isAtFault(NodeId node) {
    return Stream.concat(victims.stream(), Stream.ofNullable(task.isRepair() ? subject : null))
        .anyMatch(member -> member.host().id().equals(node));
  }
}
