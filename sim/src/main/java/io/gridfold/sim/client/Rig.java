package io.gridfold.sim.client;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;

import io.gridfold.sim.audit.Audit;
import io.gridfold.sim.audit.FreshnessAudit;
import io.gridfold.sim.audit.HorizonAudit;
import io.gridfold.sim.check.History;
import io.gridfold.sim.check.Invariant;
import io.gridfold.sim.client.Client.Outcome;
import io.gridfold.sim.cluster.Cluster;
import io.gridfold.sim.cluster.Health;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.World;
import java.util.ArrayList;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** A cluster with its operator, its client and their record: what every kind of run starts from. */
public record Rig(
    World world, Cluster cluster, Health health, History history, Client client, Audit audit) {
  private static final long INSIST_NANOS = 20 * SECONDS;

  /** The audit reads files again and again, which takes too long at their production size. */
  private static final long MOST_AUDITED_FILE_BYTES = 1 << 20;

  public static Rig start(World world, Settings settings, int nodes, int machines) {
    return start(world, settings, nodes, machines, _ -> "");
  }

  public static Rig start(
      World world,
      Settings settings,
      int nodes,
      int machines,
      UnaryOperator<String> zoneOfMachine) {
    world.trace(() -> nodes + " nodes on " + machines + " machines, " + settings);
    var cluster = new Cluster(world, settings, nodes, machines, zoneOfMachine);
    var history = new History();
    var health = new Health(cluster, nodes < 100 ? 200 * MILLIS : SECONDS);
    cluster.watch(new HorizonAudit(world, history));
    cluster.watch(new FreshnessAudit(world, history));
    var audit = new Audit(cluster, health);
    if (settings.tuning().logFileBytes() <= MOST_AUDITED_FILE_BYTES) {
      audit.start();
    }
    return new Rig(world, cluster, health, history, new Client(cluster, history), audit);
  }

  public Member anyNode() {
    return world.pick(cluster.members());
  }

  /** Runs the world, sending a request again and again until it succeeds. */
  public void insist(String what, Consumer<Outcome> request) {
    long endNanos = world.nowNanos() + INSIST_NANOS;
    var outcomes = new ArrayList<Boolean>();
    while (!outcomes.contains(true)) {
      if (world.nowNanos() >= endNanos) {
        throw Invariant.HEALS.broken(what + " keeps failing");
      }
      world.runFor(outcomes.isEmpty() ? 0 : 200 * MILLIS);
      outcomes.clear();
      request.accept(outcomes::add);
      world.runUntil(() -> !outcomes.isEmpty(), INSIST_NANOS);
    }
  }
}
