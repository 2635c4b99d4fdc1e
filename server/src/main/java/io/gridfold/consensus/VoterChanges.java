package io.gridfold.consensus;

import io.gridfold.consensus.Group.Swap;
import io.gridfold.env.NodeId;
import io.microraft.RaftNodeStatus;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftState;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a leader's group toward the wanted voters, one entry at a time. A newcomer joins as a
 * learner and catches up. It is then promoted, or if the group is full, swapped for a voter through
 * a joint {@link Group}. Owned by the consensus loop.
 */
final class VoterChanges {
  private static final Logger LOG = LoggerFactory.getLogger(VoterChanges.class);

  /** A learner that is no more entries behind than this has caught up. */
  private static final int NEAR_ENTRIES = 64;

  private final NodeId self;
  private final RaftNodeImpl raft;
  private final Followers followers;
  private List<NodeId> wanted = List.of();
  private int wantedInTerm;
  private boolean maySwap;

  VoterChanges(NodeId self, RaftNodeImpl raft, Followers followers) {
    this.self = self;
    this.raft = raft;
    this.followers = followers;
  }

  /** Sets the goal for the rest of this term. */
  void want(List<NodeId> voters, boolean swapsAllowed) {
    wanted = voters;
    wantedInTerm = raft.state().term();
    maySwap = swapsAllowed;
  }

  /**
   * Takes the next step from the committed group, if one is due. Only for a leader that has
   * committed in its term.
   */
  void step(Group group) {
    RaftState state = raft.state();
    if (raft.getStatus() != RaftNodeStatus.ACTIVE || state.leadershipTransferState() != null) {
      return;
    }
    if (group.swap() instanceof Swap swap) {
      change(group, carryOn(group, swap));
    } else if (!wanted.isEmpty() && wantedInTerm == state.term()) {
      pursue(group);
    }
  }

  /** Gives the lead to a wanted voter that has caught up, unless the group is changing. */
  void handOver(Group group, List<NodeId> candidates) {
    List<NodeId> heirs =
        only(candidates, v -> group.voters().contains(v) && !v.equals(self) && ready(v, group));
    if (raft.getStatus() == RaftNodeStatus.ACTIVE
        && raft.state().leadershipTransferState() == null
        && group.swap() == null
        && !heirs.isEmpty()) {
      var _ = raft.transferLeadership(RaftModels.endpoint(heirs.getFirst()));
    }
  }

  /** Any leader finishes a swap or undoes it, whoever began it. No leader removes itself. */
  private Group carryOn(Group group, Swap swap) {
    NodeId newcomer = swap.newcomer();
    if (self.equals(swap.leaver())) {
      return group.removing(newcomer);
    }
    if (ready(newcomer, group)) {
      return group.isJoint() ? group.removing(swap.leaver()) : group.promoting(newcomer);
    }
    return followers.isLost(newcomer) ? group.removing(newcomer) : group;
  }

  private void pursue(Group group) {
    List<NodeId> heirs = only(group.voters(), v -> wanted.contains(v) && ready(v, group));
    if (!wanted.contains(self) && !heirs.isEmpty()) {
      LOG.info("handing the ledger's lead to {}", heirs.getFirst());
      wanted = List.of();
      var _ = raft.transferLeadership(RaftModels.endpoint(heirs.getFirst()));
    } else if (group.learners().isEmpty()
        && Set.copyOf(wanted).equals(Set.copyOf(group.voters()))) {
      wanted = List.of();
    } else {
      change(group, next(group));
    }
  }

  private Group next(Group group) {
    List<NodeId> voters = group.voters();
    List<NodeId> newcomers =
        only(wanted, node -> !voters.contains(node)).stream().sorted().toList();
    // Learners are in no majority, so any number of them may come and go in one entry.
    if (!newcomers.equals(group.learners())) {
      return new Group(group.index(), voters, newcomers);
    }
    List<NodeId> ready = only(newcomers, node -> ready(node, group));
    boolean full = voters.size() == Group.MAX_VOTERS;
    if (!ready.isEmpty() && !full) {
      return group.promoting(ready.getFirst());
    }
    for (NodeId leaver : only(voters, v -> !wanted.contains(v) && !v.equals(self))) {
      if (!voters.stream().allMatch(voter -> voter.equals(leaver) || ready(voter, group))) {
        continue;
      }
      if (!ready.isEmpty() && maySwap) {
        return group.announcing(new Swap(leaver, ready.getFirst()));
      }
      // A learner cannot settle while a voter is lost, and two voters are no worse off without it.
      boolean replaceable = full && newcomers.stream().anyMatch(node -> caughtUp(node, group));
      if (newcomers.isEmpty() || (replaceable && followers.isLost(leaver))) {
        return group.removing(leaver);
      }
    }
    return group;
  }

  private void change(Group group, Group next) {
    if (!next.equals(group)) {
      LOG.info(
          "changing the ledger to voters {}, learners {}{}",
          next.voters(),
          next.learners(),
          next.swap() instanceof Swap swap
              ? ", to replace " + swap.leaver() + " by " + swap.newcomer()
              : "");
      var _ = raft.replicate(RaftModels.change(next));
    }
  }

  private boolean ready(NodeId node, Group group) {
    return node.equals(self) || (caughtUp(node, group) && followers.counts(node));
  }

  private boolean caughtUp(NodeId node, Group group) {
    long near = Math.max(1, raft.state().commitIndex() - NEAR_ENTRIES);
    return followers.holds(node, Math.max(group.index(), near));
  }

  private static List<NodeId> only(List<NodeId> nodes, Predicate<NodeId> test) {
    return nodes.stream().filter(test).toList();
  }
}
