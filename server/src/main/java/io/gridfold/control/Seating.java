package io.gridfold.control;

import static io.gridfold.control.NodeLists.with;

import io.gridfold.consensus.Consensus;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.NodeInfo;
import io.gridfold.ledger.Seats;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Keeps the ledger on three staying nodes of distinct machines. Raft's voters change first. The
 * seats of the fresh-cut rounds then follow in two steps, the second once both the old and the new
 * know the first, so that a node that still asks the old seats learns of the new.
 */
final class Seating implements Policy {
  private final Context context;
  private final LastHeartbeats heartbeats;
  private final Consensus consensus;
  private final Supplier<List<NodeId>> voters;
  private List<NodeId> target = List.of();

  Seating(
      Context context,
      LastHeartbeats heartbeats,
      Consensus consensus,
      Supplier<List<NodeId>> voters) {
    this.context = context;
    this.heartbeats = heartbeats;
    this.consensus = consensus;
    this.voters = voters;
  }

  @Override
  public void plan(Draft draft) {
    List<NodeId> now = voters.get();
    var known = now.stream().filter(node -> draft.map.node(node) != null).toList();
    Seats seats = draft.seats;
    if (!seats.next().isEmpty()) {
      if (context.freshness().confirmedCut() >= seats.changedAt()) {
        draft.seats = seats.moved(seats.next(), List.of(), draft.cut);
      }
    } else if (now.size() <= Placement.COPIES
        && known.size() == now.size()
        && !same(now, seats.current())) {
      draft.seats = seats.moved(seats.current(), now, draft.cut);
    } else if (seats.current().size() > 1) {
      // A lone founder keeps its ledger to itself: with an empty disk it would found another.
      choose(known);
      if (!target.isEmpty() && !same(target, now)) {
        consensus.seat(target);
      }
    }
  }

  private void choose(List<NodeId> now) {
    var placement = new Placement(context, heartbeats);
    boolean underWay =
        !target.isEmpty()
            && !same(target, now)
            && target.stream()
                .allMatch(node ->
                    context.map().node(node) instanceof NodeInfo info
                        && !info.isLeaving()
                        && (info.isUp() || now.contains(node)));
    if (underWay) {
      return;
    }
    var chosen = new ArrayList<NodeId>();
    // Sitting members first, this one before the others, as long as each adds to the spread.
    var staying =
        now.stream()
            .filter(node -> !placement.info(node).isLeaving())
            .sorted(
                Comparator.comparing((NodeId node) -> !node.equals(context.self()))
                    .thenComparing(node -> !context.map().isUp(node)))
            .collect(Collectors.toCollection(ArrayList::new));
    while (chosen.size() < Placement.COPIES) {
      NodeId sitting =
          staying.stream()
              .max(Comparator.comparingInt(node -> placement.spread(with(chosen, node))))
              .orElse(null);
      NodeId other = placement.next(chosen, node -> !now.contains(node), Placement.Measure.STREAMS);
      NodeId next =
          other != null
                  && (sitting == null
                      || placement.spread(with(chosen, other))
                          > placement.spread(with(chosen, sitting)))
              ? other
              : sitting;
      if (next == null) {
        target = List.of();
        return;
      }
      chosen.add(next);
      staying.remove(next);
    }
    // Two seats on one machine are a majority, so a vacant seat is safer than a doubled one.
    boolean doubles =
        context.map().isOnThreeMachines() && placement.machines(chosen) < Placement.COPIES;
    target = doubles ? List.of() : List.copyOf(chosen);
  }

  private static boolean same(List<NodeId> some, List<NodeId> others) {
    return some.size() == others.size() && some.containsAll(others);
  }
}
