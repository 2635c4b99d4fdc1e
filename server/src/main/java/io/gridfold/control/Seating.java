package io.gridfold.control;

import io.gridfold.consensus.Consensus;
import io.gridfold.consensus.Group;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.Feature;
import io.gridfold.ledger.Seats;
import java.util.List;

/**
 * Keeps the ledger on three staying nodes of distinct machines, changing one at a time. Raft's
 * voters change first. The seats of the fresh-cut rounds then follow in two steps, the second once
 * both the old and the new know the first, so that a node that still asks the old seats learns of
 * the new.
 */
final class Seating implements Policy {
  private final Context context;
  private final LastHeartbeats heartbeats;
  private final Consensus consensus;

  Seating(Context context, LastHeartbeats heartbeats, Consensus consensus) {
    this.context = context;
    this.heartbeats = heartbeats;
    this.consensus = consensus;
  }

  @Override
  public void plan(Draft draft) {
    Group group = consensus.known();
    Seats seats = draft.seats;
    if (group.swap() != null
        || group.voters().stream().anyMatch(node -> draft.map.node(node) == null)) {
      return;
    }
    if (!seats.next().isEmpty()) {
      if (context.freshness().confirmedCut() >= seats.changedAt()) {
        draft.seats = seats.moved(seats.next(), List.of(), draft.cut);
      }
    } else if (!same(group.voters(), seats.current()) && !isGrowing(group)) {
      draft.seats = seats.moved(seats.current(), group.voters(), draft.cut);
    } else if (seats.current().size() > 1) {
      // A lone founder keeps its ledger to itself: with an empty disk it would found another.
      consensus.seat(
          new VoterChoice(context, heartbeats, group).next(), draft.map.has(Feature.LEDGER_SWAPS));
    }
  }

  /** The seats do not follow a pair that is about to get its third. */
  private static boolean isGrowing(Group group) {
    return group.voters().size() < Placement.COPIES && !group.learners().isEmpty();
  }

  private static boolean same(List<NodeId> some, List<NodeId> others) {
    return some.size() == others.size() && some.containsAll(others);
  }
}
