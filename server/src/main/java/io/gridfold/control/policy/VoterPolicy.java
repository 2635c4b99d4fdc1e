package io.gridfold.control.policy;

import io.gridfold.consensus.Consensus;
import io.gridfold.consensus.Group;
import io.gridfold.control.health.LastHeartbeats;
import io.gridfold.control.health.Reach;
import io.gridfold.control.placement.Draft;
import io.gridfold.control.placement.Placement;
import io.gridfold.control.placement.Policy;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.Voters;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Keeps the ledger on three or five staying nodes of distinct machines; see {@link VoterChoice}.
 * Raft's voters change first. The voters of the fresh-cut rounds then follow in two steps, the
 * second once both the old and the new know the first, so that a node that still asks the old
 * voters learns of the new. A lone founder's ledger grows with its first two seeds, or with its
 * only one.
 */
public final class VoterPolicy implements Policy {
  private final Context context;
  private final LastHeartbeats heartbeats;
  private final Predicate<NodeId> isLongGone;
  private final Reach reach;
  private final Consensus consensus;

  public VoterPolicy(
      Context context,
      LastHeartbeats heartbeats,
      Predicate<NodeId> isLongGone,
      Reach reach,
      Consensus consensus) {
    this.context = context;
    this.heartbeats = heartbeats;
    this.isLongGone = isLongGone;
    this.reach = reach;
    this.consensus = consensus;
  }

  @Override
  public void plan(Draft draft) {
    Group group = consensus.known();
    Voters voters = draft.voters;
    if (group.step() != null
        || group.voters().stream().anyMatch(node -> draft.map.node(node) == null)) {
      return;
    }
    if (!voters.next().isEmpty()) {
      if (context.freshness().confirmedCut() >= voters.changedAt()) {
        draft.voters = voters.moved(voters.next(), List.of(), draft.cut);
      }
    } else if (!same(group.voters(), voters.current()) && !isGrowing(group)) {
      draft.voters = voters.moved(voters.current(), group.voters(), draft.cut);
    } else if (group.isAlone(context.self())) {
      consensus.changeVoters(
          Stream.concat(Stream.of(context.self()), consensus.seeds().stream())
              .limit(Placement.COPIES)
              .toList());
    } else {
      consensus.changeVoters(new VoterChoice(context, heartbeats, isLongGone, reach, group).next());
    }
  }

  /** Rounds do not follow a pair that is about to get its third. */
  private static boolean isGrowing(Group group) {
    return group.voters().size() < Placement.COPIES && !group.learners().isEmpty();
  }

  private static boolean same(List<NodeId> some, List<NodeId> others) {
    return some.size() == others.size() && some.containsAll(others);
  }
}
