package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;

import io.gridfold.api.ClusterStatus;
import io.gridfold.sim.check.Batch;
import io.gridfold.sim.check.History;
import io.gridfold.sim.check.Report;
import io.gridfold.sim.client.Crowd;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.client.SteadyFeed;
import io.gridfold.sim.client.Workload;
import io.gridfold.sim.cluster.Cluster;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.drill.ErasingDrill;
import io.gridfold.sim.fault.Faults;
import io.gridfold.sim.fault.OnlyDisk;
import io.gridfold.sim.fault.SlowSearches;
import io.gridfold.sim.steps.Blow;
import io.gridfold.sim.steps.Striker;
import io.gridfold.sim.world.SimDisk;
import io.gridfold.sim.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * One seed: a cluster under clients and faults, then left to heal, then checked. A negative seed
 * also has a {@link Crowd}. The calling thread owns it.
 */
public final class Simulation {

  private final World world;
  private final Rig rig;
  private final Cluster cluster;

  private final boolean oldHours;

  private Simulation(World world, boolean oldHours) {
    this.world = world;
    this.oldHours = oldHours;
    int nodes = world.pick(List.of(1, 3, 3, 3, 3, 3, 4, 4, 5, 5, 6, 7, 9));
    int machines = world.random().nextInt(Math.min(3, nodes), nodes + 1);
    world.network().setEncoding(world.chance(0.1));
    Settings settings = isCrowded() ? Settings.varyForACrowd(world) : Settings.vary(world);
    rig =
        Rig.start(
            world,
            oldHours ? settings.withOldHours(world) : settings,
            nodes,
            machines,
            machine -> hasZones() ? "z" + Integer.parseInt(machine.substring(1)) % 3 : "");
    cluster = rig.cluster();
  }

  /**
   * Runs a new world, and gives its counters as they were when the faults ended, or throws an
   * {@link AssertionError} that names the broken invariant.
   */
  public static Report run(World world) {
    return new Simulation(world, false).run();
  }

  /** The same with old hours that are busy. Every fourth seed is one of the erasing drill. */
  public static Report runWithOldHours(World world) {
    return world.seed() % 4 == 0
        ? ErasingDrill.run(world, settings -> settings.withOldHours(world))
        : new Simulation(world, true).run();
  }

  private boolean isCrowded() {
    return world.seed() < 0;
  }

  private boolean hasZones() {
    return world.seed() % 3 == 0;
  }

  private Report run() {
    var workload = new Workload(cluster, rig.client(), rig.history());
    workload.backUpOften();
    if (isCrowded()) {
      new Crowd(world, workload);
      SlowSearches.start(world, Crowd.WIDTH_E7, world.pick(List.of(0L, 10L, 25L)) * MILLIS);
    }
    if (oldHours) {
      new SteadyFeed(world, workload);
      world.runFor(world.random().nextLong(3 * SECONDS));
    }
    var faults = new Faults(cluster, rig.health(), rig.client());
    var counts = new Report();
    try {
      Member first = cluster.members().getFirst();
      SimDisk.Image whileAlone = null;
      if (cluster.replicas() == 1 && world.chance(0.5)) {
        world.runFor(world.random().nextLong(3 * SECONDS));
        whileAlone = first.host().disk().snapshot();
        faults.grow();
      }
      world.runFor(world.random().nextLong(3 * SECONDS, (world.chance(0.1) ? 14 : 7) * SECONDS));
      world.meters().counts().forEach(counts::put);
      faults.stop();
      world.runFor(SECONDS);
      workload.stop();
      rig.health().await(faults::isDoneDraining, "a drain goes on");
      if (whileAlone != null) {
        rig.health().await(() -> cluster.replicas() > 1, "the cluster does not grow");
      }
      rig.health().await();
      checkCopies(workload);
      if (whileAlone != null) {
        first.host().stop(world.chance(0.5));
        first.host().disk().rollBack(whileAlone);
        rig.health().await();
        checkCopies(workload);
        counts.put("fault founder's disk from before the growth, after healing", 1L);
      }
      if (cluster.replicas() > 1 && world.chance(0.15)) {
        lose(List.of(world.pick(cluster.machines())), workload);
        counts.put("fault machine lost for good, after healing", 1L);
      } else if (cluster.zones().size() == 3 && world.chance(0.15)) {
        lose(world.pick(cluster.zones()), workload);
        counts.put("fault zone lost for good, after healing", 1L);
      } else if (cluster.voters() == 5 && world.chance(0.5)) {
        var machines = new ArrayList<>(cluster.machines());
        Collections.shuffle(machines, world.random());
        lose(machines.subList(0, 2), workload);
        counts.put("fault two machines lost for good, after healing", 1L);
      }
      if (cluster.members().size() == 1 && cluster.replicas() == 1) {
        harmTheOnlyDisk(workload);
        counts.put("fault only disk harmed, after healing", 1L);
      }
    } catch (AssertionError failure) {
      // A wrong answer is often the cause of what failed later, so it is reported first.
      rig.history().check();
      throw failure;
    }
    History.Checked checked = rig.history().check();
    counts.put("checked answers", checked.answers());
    counts.put("checked answers equal to a scan", checked.exact());
    counts.put("events", world.eventCount());
    return counts;
  }

  /**
   * The rest must go on, and where machines are left for it, make three copies again. Two that are
   * left must bear a restart.
   */
  private void lose(List<String> machines, Workload workload) {
    List<Member> lost = cluster.on(machines);
    var striker = new Striker(cluster);
    striker.rememberDisks();
    lost.forEach(cluster::remove);
    long lostAtNanos = world.nowNanos();
    checkServes(workload);
    if (cluster.machines().size() >= cluster.replicas()) {
      rig.health().awaitWithout(lost, lostAtNanos);
      checkCopies(workload);
    } else {
      rig.health().awaitPair(lostAtNanos);
      Blow blow =
          world.pick(
              List.of(
                  Blow.RESTARTED, Blow.CRASHED, Blow.ROLLED_BACK, Blow.PUT_BACK, Blow.DESTROYED));
      striker.strike(blow, cluster.on(world.pick(cluster.machines())));
      checkServes(workload);
    }
  }

  private void harmTheOnlyDisk(Workload workload) {
    checkServes(workload);
    var disk = new OnlyDisk(rig, rig.anyNode());
    disk.strike();
    disk.await();
  }

  private void checkServes(Workload workload) {
    for (Member node : List.copyOf(cluster.members())) {
      Batch batch = workload.newBatch();
      rig.insist("a write via " + node, outcome -> rig.client().write(node, batch, outcome));
    }
    rig.insist("an export", outcome -> rig.client().exportAll(rig.anyNode(), outcome));
  }

  /** For a cluster that looks healed. */
  private void checkCopies(Workload workload) {
    checkServes(workload);
    long writtenCut = rig.history().highestCut();
    rig.health().await(() -> isTrimmed(writtenCut), "the buffer is not trimmed");
    rig.audit().checkHealed();
    if (world.chance(0.3)) {
      // With the buffer empty, only what the tiles made durable can answer now.
      cluster.members().forEach(member -> member.host().losePower());
      rig.health().await();
      rig.insist("an export", outcome -> rig.client().exportAll(rig.anyNode(), outcome));
    }
  }

  private boolean isTrimmed(long writtenCut) {
    ClusterStatus status = rig.health().latest().orElseThrow();
    return status.cut() >= writtenCut && status.bufferBytes() == 0;
  }
}
