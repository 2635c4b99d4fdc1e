package io.gridfold.consensus;

import io.gridfold.consensus.Group.Step;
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
 * learner and catches up, and then becomes a voter through a joint {@link Group}. Owned by the
 * consensus loop.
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

  VoterChanges(NodeId self, RaftNodeImpl raft, Followers followers) {
    this.self = self;
    this.raft = raft;
    this.followers = followers;
  }

  /** Sets the goal for the rest of this term. */
  void want(List<NodeId> voters) {
    wanted = voters;
    wantedInTerm = raft.state().term();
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
    if (group.step() instanceof Step step) {
      change(group, carryOn(group, step));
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
        && group.step() == null
        && !heirs.isEmpty()) {
      var _ = raft.transferLeadership(RaftModels.endpoint(heirs.getFirst()));
    }
  }

  /** Any leader finishes a step or undoes it, whoever began it. No leader removes itself. */
  private Group carryOn(Group group, Step step) {
    List<NodeId> newcomers = step.newcomers();
    if (step.leavers().contains(self)) {
      return group.removing(newcomers);
    }
    if (group.isFinal() || newcomers.contains(self) || allReady(newcomers, group)) {
      return group.isJoint() ? group.removing(step.leavers()) : group.promoting(newcomers);
    }
    return newcomers.stream().anyMatch(followers::isLost) ? group.removing(newcomers) : group;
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
    // A leader that is not wanted keeps a newcomer's place until it has an heir.
    List<NodeId> target = new ArrayList<>(wanted);
    if (!target.contains(self)) {
      if (target.stream().anyMatch(voters::contains)) {
        return group;
      }
      target = new ArrayList<>(target.subList(0, Math.max(1, target.size() - 1)));
      target.add(self);
    }
    List<NodeId> newcomers = Group.without(target, voters).stream().sorted().toList();
    List<NodeId> leavers = Group.without(voters, target);
    // Learners are in no majority, so any number of them may come and go in one entry.
    if (!newcomers.equals(group.learners())) {
      return new Group(group.index(), voters, newcomers);
    }
    // Two and three differ by one voter, so their majorities meet with no joint group between.
    List<NodeId> ready = only(newcomers, node -> ready(node, group));
    if (voters.size() == 2 && !ready.isEmpty()) {
      return group.promoting(ready.subList(0, 1));
    }
    for (NodeId leaver : voters.size() == 3 ? leavers : List.<NodeId>of()) {
      // A learner cannot settle while a voter is lost, and two voters are no worse off without it.
      boolean makesWay =
          followers.isLost(leaver) && newcomers.stream().anyMatch(node -> caughtUp(node, group));
      Group pair = group.removing(List.of(leaver));
      if ((newcomers.isEmpty() || makesWay) && allReady(pair.voters(), group)) {
        return pair;
      }
    }
    return allReady(target, group) ? group.announcing(new Step(leavers, newcomers)) : group;
  }

  private void change(Group group, Group next) {
    if (!next.equals(group)) {
      LOG.info(
          "changing the ledger to voters {}, learners {}{}",
          next.voters(),
          next.learners(),
          next.step() instanceof Step step
              ? ", to take in " + step.newcomers() + " and let go " + step.leavers()
              : "");
      var _ = raft.replicate(RaftModels.change(next));
    }
  }

  private boolean allReady(List<NodeId> nodes, Group group) {
    return nodes.stream().allMatch(node -> ready(node, group));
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
