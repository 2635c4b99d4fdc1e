package io.gridfold.sim.steps;

import static io.gridfold.env.Tuning.SECONDS;

import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Cluster;
import io.gridfold.sim.cluster.Growing;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.steps.Scenario.Fault;
import io.gridfold.sim.steps.Scenario.Result;
import io.gridfold.sim.steps.Scenario.Step;
import io.gridfold.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One world, in which a lone founder's cluster grows to three and may meet a fault at one of the
 * steps. The last step is the status that shows three copies. Until then the founder's disk has the
 * only one, so its loss may stop the cluster, but must give no wrong answer. The calling thread
 * owns it.
 */
final class GrowthTrial {
  private final World world;
  private final @Nullable Fault fault;
  private final Rig rig;
  private final Cluster cluster;
  private final Member founder;
  private final Striker striker;
  private final Probes probes;
  private final List<Step> taken = new ArrayList<>();
  private @Nullable Member victim;
  private boolean recording;
  private boolean copied;
  private boolean lostTheOnlyCopy;

  static Scenario scenario() {
    var blows = Stream.of(Blow.values()).filter(blow -> blow != Blow.LOST_FOR_GOOD).toList();
    return new Scenario(
        "ONE_MACHINE", "GROWTH", blows, (world, fault) -> new GrowthTrial(world, fault).run());
  }

  private GrowthTrial(World world, @Nullable Fault fault) {
    this.world = world;
    this.fault = fault;
    Settings settings = Settings.tiny().with("tileRowsPerSecond", 8).with("tileMaxRows", 10_000L);
    rig = Rig.start(world, settings, 1, 1);
    cluster = rig.cluster();
    founder = cluster.members().getFirst();
    striker = new Striker(cluster);
    var _ = Steps.watch(cluster, this::onStep, (_, _, _, _) -> {});
    rig.health().await();
    probes = new Probes(rig, member -> member.equals(founder) || !member.equals(victim));
  }

  private Result run() {
    world.runFor(3 * SECONDS);
    var growing = new Growing(cluster, rig.health());
    world.runFor(SECONDS);
    striker.rememberDisks();
    world.runFor(SECONDS);
    probes.excuse();
    founder.host().crash();
    recording = true;
    if (world.runUntil(founder::isReady, 5 * SECONDS) && !founder.equals(victim)) {
      probes.demandAgain();
    }
    rig.health().await(() -> lostTheOnlyCopy || growing.looksDone(), "the cluster does not grow");
    copied = true;
    onStep("the status shows three copies");
    recording = false;
    if (fault != null) {
      rig.health().await(() -> victim != null, "step " + fault.step() + " never came");
    }
    world.runFor(Blow.AWAY_NANOS + 5 * SECONDS);
    if (!lostTheOnlyCopy) {
      rig.health().await(() -> cluster.replicas() == 3, "the copies are not made");
      rig.health().await();
      probes.stop();
      probes.checkAllServe();
    }
    rig.history().check();
    return new Result(taken, probes.longestPauseNanos());
  }

  private void onStep(String what) {
    if (recording) {
      world.trace(() -> "STEP " + taken.size() + ": " + what);
      if (fault != null && fault.step() == taken.size()) {
        world.after(0, () -> strike(fault));
      }
      taken.add(new Step(what, cluster.members().stream().map(Member::name).toList()));
    }
  }

  private void strike(Fault due) {
    Member struck =
        cluster.members().stream()
            .filter(member -> member.name().equals(due.victim()))
            .findAny()
            .orElseThrow();
    victim = struck;
    if (struck.equals(founder)) {
      probes.excuse();
      lostTheOnlyCopy =
          !copied && List.of(Blow.DESTROYED, Blow.ROLLED_BACK, Blow.PUT_BACK).contains(due.blow());
    }
    if (lostTheOnlyCopy) {
      founder.host().disk().allowStops(_ -> {});
    }
    striker.strike(due.blow(), List.of(struck));
  }
}
