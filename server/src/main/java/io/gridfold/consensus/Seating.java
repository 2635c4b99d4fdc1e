package io.gridfold.consensus;

import io.gridfold.env.NodeId;
import io.microraft.RaftNodeStatus;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftState;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a leader's group toward the wanted voters, one entry at a time. A newcomer joins as a
 * learner and catches up; then a voter leaves, if the group is full, and the learner is promoted.
 * Owned by the consensus loop.
 */
final class Seating {
  private static final Logger LOG = LoggerFactory.getLogger(Seating.class);

  /** A learner that is no more entries behind than this has caught up. */
  private static final int NEAR_ENTRIES = 64;

  private final NodeId self;
  private final RaftNodeImpl raft;
  private final Followers followers;
  private List<NodeId> wanted = List.of();
  private int wantedInTerm;

  Seating(NodeId self, RaftNodeImpl raft, Followers followers) {
    this.self = self;
    this.raft = raft;
    this.followers = followers;
  }

  /** Sets the goal for the rest of this term. */
  void want(List<NodeId> voters) {
    wanted = voters;
    wantedInTerm = raft.state().term();
  }

  /** Takes the next step, if one is due. Only for a leader that has committed in its term. */
  void step() {
    RaftState state = raft.state();
    if (wanted.isEmpty()
        || wantedInTerm != state.term()
        || raft.getStatus() != RaftNodeStatus.ACTIVE
        || state.leadershipTransferState() != null) {
      return;
    }
    Group group = RaftModels.group(state.committedGroupMembers());
    List<NodeId> heirs = only(group.voters(), v -> wanted.contains(v) && ready(v, group));
    if (!wanted.contains(self) && !heirs.isEmpty()) {
      LOG.info("handing the ledger's lead to {}", heirs.getFirst());
      wanted = List.of();
      var _ = raft.transferLeadership(RaftModels.endpoint(heirs.getFirst()));
      return;
    }
    Group next = next(group);
    if (!next.equals(group)) {
      LOG.info("changing the ledger to voters {}, learners {}", next.voters(), next.learners());
      var _ = raft.replicate(RaftModels.change(next));
    } else if (group.learners().isEmpty()
        && Set.copyOf(wanted).equals(Set.copyOf(group.voters()))) {
      wanted = List.of();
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
    if (!ready.isEmpty() && voters.size() < Group.MAX_VOTERS) {
      var grown = new ArrayList<>(voters);
      grown.add(ready.getFirst());
      return new Group(group.index(), grown, only(newcomers, node -> !grown.contains(node)));
    }
    boolean replaceable =
        voters.size() == Group.MAX_VOTERS && newcomers.stream().anyMatch(n -> caughtUp(n, group));
    for (NodeId leaver : only(voters, v -> !wanted.contains(v) && !v.equals(self))) {
      List<NodeId> rest = only(voters, voter -> !voter.equals(leaver));
      // A learner cannot settle while a voter is dead, so a dead one leaves without waiting for it.
      boolean due =
          newcomers.isEmpty() || (replaceable && (!ready.isEmpty() || !followers.counts(leaver)));
      if (due && rest.stream().allMatch(voter -> voter.equals(self) || ready(voter, group))) {
        return new Group(group.index(), rest, newcomers);
      }
    }
    return group;
  }

  private boolean ready(NodeId node, Group group) {
    return caughtUp(node, group) && followers.counts(node);
  }

  private boolean caughtUp(NodeId node, Group group) {
    long near = Math.max(1, raft.state().commitIndex() - NEAR_ENTRIES);
    return followers.holds(node, Math.max(group.index(), near));
  }

  private static List<NodeId> only(List<NodeId> nodes, Predicate<NodeId> test) {
    return nodes.stream().filter(test).toList();
  }
}
