package io.gridfold.sim.fault;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;

import io.gridfold.sim.cluster.Cluster;
import io.gridfold.sim.cluster.Health;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.OldDisk;
import io.gridfold.sim.world.SimDisk;
import io.gridfold.sim.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Brings nodes back with empty, old or damaged disks: on one machine at a time, until the status
 * shows that the cluster has caught up. The world owns it.
 */
final class DiskLoss {
  private static final int ROT = 5;
  private static final long SCRUB_ROUND_NANOS = 20 * SECONDS;

  private final Cluster cluster;
  private final World world;
  private final Health health;
  private final Map<Member, SimDisk.Image> backups = new HashMap<>();
  private final List<Member> toRestart = new ArrayList<>();
  private final List<Member> clones = new ArrayList<>();
  private @Nullable String stricken;
  private long struckNanos;
  private boolean stopped;

  DiskLoss(Cluster cluster, Health health) {
    this.cluster = cluster;
    this.health = health;
    world = cluster.world();
    backUp();
  }

  void stop() {
    stopped = true;
    clones.forEach(cluster::remove);
    List.copyOf(toRestart).forEach(this::restart);
  }

  private void backUp() {
    Member member = world.pick(cluster.members());
    backups.put(member, member.host().disk().snapshot());
    if (!stopped) {
      world.after(world.random().nextLong(SECONDS), this::backUp);
    }
  }

  /** The machine whose disks may be harmed: the last one again, unless it has caught up. */
  private String machine(String wanted) {
    boolean caughtUp = health.problem(struckNanos + SECONDS).isEmpty();
    return stricken == null || caughtUp ? wanted : stricken;
  }

  void strike(Member wanted) {
    List<Member> there = cluster.on(machine(wanted.machine()));
    for (Member member : there) {
      if (there.size() == 1 || world.chance(0.7)) {
        harm(member, world.random().nextInt(5));
      }
    }
  }

  /** Flips a bit in each file that a running node has mapped, so that its next reads meet it. */
  void rot(Member wanted) {
    cluster.on(machine(wanted.machine())).forEach(member -> harm(member, ROT));
  }

  /**
   * Runs a clone beside a node for a while. If other faults let it take the name, the original's
   * disk is an old one from then on.
   */
  void runClone(Member original) {
    if (!machine(original.machine()).equals(original.machine())) {
      return;
    }
    long lifeNanos = world.random().nextLong(5 * SECONDS);
    stricken = original.machine();
    struckNanos = Math.max(struckNanos, world.nowNanos() + lifeNanos);
    Member clone = cluster.startClone(original);
    clones.add(clone);
    if (world.chance(0.5)) {
      world.network().isolate(List.of(original.host()));
      world.after(world.random().nextLong(3 * SECONDS), world.network()::heal);
    }
    world.after(
        lifeNanos,
        () -> {
          cluster.remove(clone);
          OldDisk.watch(world, original);
        });
  }

  /**
   * The hard case: a minority of the ledger lags, the others commit, then the leader goes away and
   * one of those returns without what it committed.
   */
  void strikeBehindLaggard() {
    List<Member> leaders = health.inLedger("leader");
    List<Member> followers = health.inLedger("member");
    if (leaders.size() != 1 || (followers.size() != 2 && followers.size() != 4)) {
      return;
    }
    Member leader = leaders.getFirst();
    List<Member> inTurn = world.random().nextInt(2) == 0 ? followers : followers.reversed();
    Member third = inTurn.getFirst();
    backups.put(third, third.host().disk().snapshot());
    world.network().isolate(inTurn.stream().skip(inTurn.size() / 2).map(Member::host).toList());
    world.after(
        world.random().nextLong(100 * MILLIS, SECONDS),
        () -> {
          world.network().heal();
          if (!stopped && machine(third.machine()).equals(third.machine())) {
            cluster.holdDown(leader);
            leader.host().crash();
            harm(third, world.random().nextInt(3));
            world.after(world.random().nextLong(4 * SECONDS), () -> cluster.release(leader));
          }
        });
  }

  private void harm(Member member, int how) {
    stricken = member.machine();
    // Another node of the machine may still be running on damage that it has not met.
    struckNanos = Math.max(struckNanos, world.nowNanos());
    world.meters().counter("fault disks harmed", "").accept(1);
    SimDisk disk = member.host().disk();
    SimDisk.Image backup = backups.get(member);
    if (how <= 2) {
      member.host().stop(world.chance(0.5));
      if (how == 0 || backup == null) {
        disk.wipe();
      } else {
        disk.rollBack(backup);
        OldDisk.watch(world, member);
      }
      return;
    }
    if (how == ROT) {
      disk.mappedPaths().forEach(disk::flipBit);
    }
    for (int files = how == ROT ? 0 : world.random().nextInt(1, 6);
        files > 0 && !disk.paths().isEmpty();
        files--) {
      if (how == 3) {
        disk.flipBit(world.pick(disk.paths()));
      } else {
        disk.loseFile(world.pick(disk.paths()));
      }
    }
    if (world.chance(0.3)) {
      // Left running, the node must find the harm by itself.
      struckNanos = Math.max(struckNanos, world.nowNanos() + SCRUB_ROUND_NANOS);
      return;
    }
    long runsOnNanos = how != ROT && world.chance(0.5) ? 0 : world.random().nextLong(2 * SECONDS);
    struckNanos = Math.max(struckNanos, world.nowNanos() + runsOnNanos);
    toRestart.add(member);
    world.after(runsOnNanos, () -> restart(member));
  }

  private void restart(Member member) {
    if (toRestart.remove(member)) {
      member.host().stop(world.chance(0.5));
    }
  }
}
