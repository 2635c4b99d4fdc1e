package io.gridfold.sim.fault;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;

import io.gridfold.sim.client.Client;
import io.gridfold.sim.cluster.Cluster;
import io.gridfold.sim.cluster.Health;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.World;
import java.util.ArrayList;
import java.util.List;

/**
 * An operator who adds nodes, and who drains others and removes them once the status allows it,
 * leaving three machines at least. The world owns it.
 */
final class Resizing {
  private static final int MAX_HOSTS = 10;

  private final Cluster cluster;
  private final World world;
  private final Health health;
  private final Client client;
  private final List<Member> leaving = new ArrayList<>();

  Resizing(Cluster cluster, Health health, Client client) {
    this.cluster = cluster;
    this.health = health;
    this.client = client;
    world = cluster.world();
  }

  boolean isDone() {
    return leaving.isEmpty();
  }

  /** Adds a machine at once, and drains one of the first nodes as soon as it can be spared. */
  void replaceANode() {
    Member target = world.pick(cluster.members());
    join("m" + world.hosts().size());
    leaving.add(target);
    world.after(SECONDS, () -> drain(target));
  }

  void step() {
    Member target = world.pick(cluster.members());
    long machinesLeft =
        cluster.members().stream()
            .filter(member -> !member.equals(target) && !leaving.contains(member))
            .filter(member -> health.of(member).isPresent())
            .map(Member::machine)
            .distinct()
            .count();
    if (machinesLeft >= cluster.replicas() && leaving.isEmpty() && world.chance(0.6)) {
      leaving.add(target);
      drain(target);
    } else if (world.hosts().size() < MAX_HOSTS) {
      join(world.chance(0.5) ? target.machine() : "m" + world.hosts().size());
    }
  }

  private void join(String machine) {
    cluster.join(machine, cluster.members().stream().map(each -> each.host().id()).toList());
  }

  private void drain(Member target) {
    client.drain(
        world.pick(cluster.members()),
        target,
        accepted ->
            world.after(
                200 * MILLIS, accepted ? () -> removeOnceDrained(target) : () -> drain(target)));
  }

  private void removeOnceDrained(Member target) {
    if (health.shows(target, "drained")) {
      cluster.remove(target);
      leaving.remove(target);
    } else {
      world.after(100 * MILLIS, () -> removeOnceDrained(target));
    }
  }
}
