package io.gridfold.sim.cluster;

import static io.gridfold.env.Tuning.MILLIS;

import io.gridfold.api.ClusterStatus;
import io.gridfold.api.ClusterStatus.NodeStatus;
import io.gridfold.api.ClusterStatus.TileStatus;
import io.gridfold.sim.check.Invariant;
import io.gridfold.sim.world.World;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** An operator who keeps looking at the status page of one node or another. The world owns it. */
public final class Health {
  private static final long HEAL_NANOS = 60_000 * MILLIS;

  private final Cluster cluster;
  private final World world;
  private @Nullable ClusterStatus latest;
  private long askedNanos = -1;

  public Health(Cluster cluster, long periodNanos) {
    this.cluster = cluster;
    world = cluster.world();
    poll(periodNanos);
  }

  private void poll(long periodNanos) {
    long now = world.nowNanos();
    Member member = world.pick(cluster.members());
    member
        .service()
        .ifPresent(service ->
            member
                .host()
                .run(() -> {
                  var _ = service.status().thenAccept(status -> see(status, now));
                }));
    world.after(periodNanos, () -> poll(periodNanos));
  }

  private void see(ClusterStatus status, long atNanos) {
    if (status.fresh() && atNanos > askedNanos) {
      latest = status;
      askedNanos = atNanos;
    }
  }

  /** The newest status that a leader vouched for. */
  public Optional<ClusterStatus> latest() {
    return Optional.ofNullable(latest);
  }

  public Optional<NodeStatus> of(Member member) {
    return latest().stream()
        .flatMap(status -> status.nodes().stream())
        .filter(node -> node.name().equals(member.name()))
        .findAny();
  }

  /** Whether the newest status gives the node this health. */
  public boolean shows(Member member, String health) {
    return of(member).filter(node -> node.health().equals(health)).isPresent();
  }

  /** The nodes that were last seen in the ledger with one of these roles. */
  public List<Member> inLedger(String... roles) {
    List<String> names =
        latest().stream()
            .flatMap(status -> status.nodes().stream())
            .filter(node -> List.of(roles).contains(node.ledger()))
            .map(NodeStatus::name)
            .toList();
    return cluster.members().stream().filter(member -> names.contains(member.name())).toList();
  }

  /**
   * What a status that was asked for after this time shows to be wrong, if anything: a node that is
   * not ready, or a tile or the ledger without its replicas on distinct machines.
   */
  public Optional<String> problem(long sinceNanos) {
    ClusterStatus status = latest;
    if (status == null || askedNanos <= sinceNanos) {
      return Optional.of("no fresh status");
    }
    Map<String, NodeStatus> nodes =
        status.nodes().stream().collect(Collectors.toMap(NodeStatus::name, Function.identity()));
    for (Member member : cluster.members()) {
      NodeStatus node = nodes.get(member.name());
      if (node == null || !node.health().equals("up") || !member.isReady()) {
        return Optional.of(member + " is not up and ready: " + node);
      }
    }
    Map<String, String> machines =
        cluster.members().stream().collect(Collectors.toMap(Member::name, Member::machine));
    for (TileStatus tile : status.tiles()) {
      long spread =
          tile.healthy().stream()
              .filter(machines::containsKey)
              .map(machines::get)
              .distinct()
              .count();
      if (spread < cluster.replicas() || !tile.healthy().containsAll(tile.replicas())) {
        return Optional.of("too few healthy replicas: " + tile);
      }
    }
    List<Member> voters = inLedger("leader", "member");
    if (voters.stream().map(Member::machine).distinct().count() < cluster.voters()) {
      return Optional.of("the ledger is only on " + voters);
    }
    for (List<String> zone : cluster.zones()) {
      long votes = cluster.on(zone).stream().filter(voters::contains).count();
      if (cluster.zones().size() >= 3 && voters.size() > 1 && 2 * votes > voters.size()) {
        return Optional.of("the zone of " + zone + " has most of " + voters);
      }
    }
    return Optional.empty();
  }

  /** Runs the world until there is no problem. */
  public void await() {
    long sinceNanos = world.nowNanos();
    await(sinceNanos, () -> problem(sinceNanos));
  }

  /** That is due after ten times {@code give-up}, by a clock that may run half as fast again. */
  private boolean isForgotten(Member node, long lostAtNanos) {
    long dueNanos = 6 * cluster.settings().tuning().giveUpNanos();
    return of(node).isEmpty() && cluster.world().nowNanos() - lostAtNanos > dueNanos;
  }

  /**
   * Runs the world until these nodes are given up, or since forgotten, and there is no problem, all
   * within one time limit from their loss. Before that a new tile may be placed on them, however
   * healed it looks.
   */
  public void awaitWithout(List<Member> lost, long lostAtNanos) {
    await(
        lostAtNanos,
        () ->
            lost.stream()
                    .allMatch(node -> shows(node, "given_up") || isForgotten(node, lostAtNanos))
                ? problem(lostAtNanos)
                : Optional.of("a lost node is not given up"));
  }

  /** Runs the world until the ledger has only two members, within the time limit from a loss. */
  public void awaitPair(long lostAtNanos) {
    await(
        lostAtNanos,
        () ->
            warns("only two members")
                ? Optional.empty()
                : Optional.of("the ledger keeps a lost member"));
  }

  public boolean warns(String words) {
    return latest().stream()
        .flatMap(status -> status.warnings().stream())
        .anyMatch(warning -> warning.contains(words));
  }

  /** Runs the world until the condition holds. */
  public void await(BooleanSupplier fine, String complaint) {
    await(world.nowNanos(), () -> fine.getAsBoolean() ? Optional.empty() : Optional.of(complaint));
  }

  /** Runs the world until the supplier has no complaint. */
  private void await(long sinceNanos, Supplier<Optional<String>> complaint) {
    long endNanos = sinceNanos + HEAL_NANOS;
    if (world.nowNanos() > endNanos) {
      throw Invariant.HEALS.broken("serving again took all the time that healing may");
    }
    for (var wrong = complaint.get(); wrong.isPresent(); wrong = complaint.get()) {
      if (world.nowNanos() >= endNanos) {
        world.trace(() -> "last fresh status: " + latest);
        throw Invariant.HEALS.broken(wrong.get());
      }
      world.runFor(100 * MILLIS);
    }
  }
}
