package io.gridfold.sim.audit;

import io.gridfold.env.NodeId;
import io.gridfold.ledger.cut.LedgerView;
import io.gridfold.ledger.map.Voters;
import io.gridfold.sim.check.History;
import io.gridfold.sim.check.Invariant;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.World;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * Follows the cut that a majority of the voters know. No reply may have a later cut, since a crash
 * could hide it from the next request. No request that starts now may get an earlier one, since any
 * node could have confirmed it. A voter that has restarted can confirm nothing until the others
 * know of that, so until then the second rule goes by what its earlier process knew. The world owns
 * it.
 */
public final class FreshnessAudit implements Member.Watcher {
  private record Restart(long incarnation, long knewBefore) {}

  private final World world;
  private final History history;
  private final Map<NodeId, Long> knownCuts = new HashMap<>();
  private final Map<NodeId, Restart> restarts = new HashMap<>();
  private final Map<Long, NodeId> nodesByBoot = new HashMap<>();
  private Voters voters = Voters.NONE;
  private long newestCut;
  private long clusterId;
  private long confirmableCut;

  public FreshnessAudit(World world, History history) {
    this.world = world;
    this.history = history;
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
                  + voters
                  + " knew only "
                  + confirmableCut));
    }
    knownCuts.merge(
        nodesByBoot.computeIfAbsent(view.bootNonce(), _ -> register(view)), view.cut(), Math::max);
    if (view.cut() > newestCut) {
      newestCut = view.cut();
      voters = view.map().header().voters();
    }
    long floorCut = Long.MAX_VALUE;
    for (List<NodeId> group : voters.groups()) {
      confirmableCut = Math.max(confirmableCut, ofMost(group, this::known));
      floorCut = Math.min(floorCut, ofMost(group, voter -> confirmable(voter, group)));
    }
    history.seeCut("the voters", 0, floorCut);
  }

  private NodeId register(LedgerView view) {
    NodeId node = owner(view);
    if (view.map().header().voters().contains(node)) {
      restarts.merge(
          node,
          new Restart(view.incarnation(), known(node)),
          (last, next) ->
              isKnownToOthers(node, last, voters.current())
                  ? next
                  : new Restart(next.incarnation, last.knewBefore));
    }
    return node;
  }

  private long known(NodeId node) {
    return knownCuts.getOrDefault(node, 0L);
  }

  private long confirmable(NodeId voter, List<NodeId> group) {
    return restarts.get(voter) instanceof Restart restart && !isKnownToOthers(voter, restart, group)
        ? restart.knewBefore
        : known(voter);
  }

  private boolean isKnownToOthers(NodeId voter, Restart restart, List<NodeId> group) {
    return group.stream()
        .allMatch(other -> other.equals(voter) || known(other) >= restart.incarnation);
  }

  private static NodeId owner(LedgerView view) {
    return view.map().nodes().stream()
        .filter(node -> node.bootNonce() == view.bootNonce())
        .findAny()
        .orElseThrow()
        .id();
  }

  private static long ofMost(List<NodeId> group, ToLongFunction<NodeId> cut) {
    long[] cuts = group.stream().mapToLong(cut).sorted().toArray();
    return cuts[(cuts.length - 1) / 2];
  }
}
