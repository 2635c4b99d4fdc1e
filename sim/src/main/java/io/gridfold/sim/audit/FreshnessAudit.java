package io.gridfold.sim.audit;

import io.gridfold.env.Env;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.LedgerView;
import io.gridfold.ledger.Seats;
import io.gridfold.sim.check.History;
import io.gridfold.sim.check.Invariant;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.Host;
import io.gridfold.sim.world.World;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Follows the cut that a majority of the seats know. No reply may have a later cut, since a crash
 * could hide it from the next request. No request that starts now may get an earlier one, since any
 * node could have confirmed it. The world owns it.
 */
public final class FreshnessAudit implements Member.Watcher {
  private final World world;
  private final History history;
  private final Map<NodeId, Long> knownCuts = new HashMap<>();
  private final Map<Long, NodeId> nodesByBoot = new HashMap<>();
  private final Map<NodeId, Host> hosts = new HashMap<>();

  /** A round may hear from the process of such a name that knows less. */
  private final Set<NodeId> sharedNames = new HashSet<>();

  private Seats seats = Seats.NONE;
  private long newestCut;
  private long clusterId;
  private long confirmableCut;

  public FreshnessAudit(World world, History history) {
    this.world = world;
    this.history = history;
  }

  @Override
  public void onStart(Member member, Env env) {
    var name = new NodeId(member.name());
    if (!hosts.computeIfAbsent(name, _ -> member.host()).equals(member.host())) {
      sharedNames.add(name);
    }
  }

  @Override
  public void onLedger(LedgerView view) {
    clusterId = clusterId == 0 ? view.map().header().clusterId() : clusterId;
    if (!view.isRegistered() || view.map().header().clusterId() != clusterId) {
      return;
    }
    if (history.highestCut() > confirmableCut) {
      world.fail(
          Invariant.CUTS_NEVER_GO_BACK.broken(
              "a reply had cut "
                  + history.highestCut()
                  + " while a majority of "
                  + seats
                  + " knew only "
                  + confirmableCut));
    }
    knownCuts.merge(
        nodesByBoot.computeIfAbsent(view.bootNonce(), _ -> owner(view)), view.cut(), Math::max);
    if (view.cut() > newestCut) {
      newestCut = view.cut();
      seats = view.map().header().seats();
    }
    long floor = Long.MAX_VALUE;
    for (List<NodeId> group : seats.groups()) {
      confirmableCut = Math.max(confirmableCut, knownToMost(group, Set.of()));
      floor = Math.min(floor, knownToMost(group, sharedNames));
    }
    history.seeCut("the seats", 0, floor);
  }

  private static NodeId owner(LedgerView view) {
    return view.map().nodes().stream()
        .filter(node -> node.bootNonce() == view.bootNonce())
        .findAny()
        .orElseThrow()
        .id();
  }

  private long knownToMost(List<NodeId> group, Set<NodeId> ignored) {
    long[] cuts =
        group.stream()
            .mapToLong(node -> ignored.contains(node) ? 0 : knownCuts.getOrDefault(node, 0L))
            .sorted()
            .toArray();
    return cuts[(cuts.length - 1) / 2];
  }
}
