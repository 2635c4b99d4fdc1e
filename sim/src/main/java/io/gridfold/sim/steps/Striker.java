package io.gridfold.sim.steps;

import io.gridfold.sim.cluster.Cluster;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.OldDisk;
import io.gridfold.sim.world.SimDisk;
import io.gridfold.sim.world.SimNetwork;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Deals blows, and ends each after {@link Blow#AWAY_NANOS}. The world owns it. */
public final class Striker {
  private final Cluster cluster;
  private final Map<Member, SimDisk.Image> oldDisks = new HashMap<>();
  private final List<List<Member>> cutOff = new ArrayList<>();

  public Striker(Cluster cluster) {
    this.cluster = cluster;
  }

  /** Takes the disks to which victims are rolled back. One that joins later had an empty one. */
  public void rememberDisks() {
    cluster.members().forEach(node -> oldDisks.put(node, node.host().disk().snapshot()));
  }

  public void strike(Blow blow, List<Member> victims) {
    switch (blow) {
      case LOST_FOR_GOOD ->
          victims.forEach(victim -> {
            cluster.remove(victim);
            victim.host().disk().wipe();
          });
      case RESTARTED -> victims.forEach(victim -> victim.host().losePower());
      case CRASHED -> victims.forEach(victim -> victim.host().crash());
      case DESTROYED ->
          victims.forEach(victim -> {
            destroy(victim);
            later(() -> cluster.release(victim));
          });
      case PAUSED ->
          victims.forEach(victim -> {
            victim.host().pause();
            later(victim.host()::resume);
          });
      case ROLLED_BACK, PUT_BACK ->
          victims.forEach(victim -> {
            victim.host().stop(blow == Blow.ROLLED_BACK);
            victim.host().disk().rollBack(oldDisks.getOrDefault(victim, new SimDisk.Image()));
            OldDisk.watch(cluster.world(), victim);
          });
      case CUT_OFF -> {
        cutOff(victims);
        later(() -> reconnect(victims));
      }
    }
  }

  /** Empties its disk, and holds it down until it is released. */
  void destroy(Member victim) {
    cluster.holdDown(victim);
    victim.host().crash();
    victim.host().disk().wipe();
  }

  void cutOff(List<Member> side) {
    cutOff.add(side);
    partition();
  }

  void reconnect(List<Member> side) {
    cutOff.remove(side);
    partition();
  }

  private void partition() {
    SimNetwork network = cluster.world().network();
    network.heal();
    cutOff.forEach(side -> network.isolate(side.stream().map(Member::host).toList()));
  }

  private void later(Runnable undo) {
    cluster.world().after(Blow.AWAY_NANOS, undo);
  }
}
