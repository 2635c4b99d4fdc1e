package io.gridfold.consensus;

import io.gridfold.consensus.Group.Swap;
import io.gridfold.env.NodeId;
import io.microraft.RaftEndpoint;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftState;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * Makes MicroRaft, which knows only plain majorities, decide as a joint group must. Owned by the
 * consensus loop.
 *
 * <p>A majority of both the old three and the new three is any three of the four voters, or the two
 * that stay. So MicroRaft is shown a fifth voter, which exists nowhere, and which agrees to
 * whatever both of those two have agreed to. Three of five are then exactly those quorums.
 */
final class FifthVoter {
  /**
   * Its place among MicroRaft's members, where it also carries the swap. While that is only
   * announced, it is a learner.
   */
  record Endpoint(Swap swap) implements RaftEndpoint {
    @Override
    public Object getId() {
      return swap;
    }
  }

  private final NodeId self;
  private final RaftNodeImpl raft;
  private final RaftState state;
  private final RaftLoop loop;

  FifthVoter(NodeId self, RaftNodeImpl raft, RaftLoop loop) {
    this.self = self;
    this.raft = raft;
    this.state = raft.state();
    this.loop = loop;
  }

  static @Nullable Endpoint among(Collection<RaftEndpoint> members) {
    for (RaftEndpoint member : members) {
      if (member instanceof Endpoint fifth) {
        return fifth;
      }
    }
    return null;
  }

  /** Repeats the answer that one stayer gives to the other's candidacy. */
  void onVote(NodeId from, ConsensusMessage vote) {
    if (among(state.votingMembers()) instanceof Endpoint fifth && from.equals(otherStayer())) {
      raft.handle(RaftMessages.incoming(fifth, vote));
    }
  }

  /**
   * On a leader, makes it hold what both stayers hold durably. Call it after every task, since that
   * falls when the other starts again. A leader that is no stayer is itself the third beside them.
   */
  void catchUp() {
    LeaderState leading = state.leaderState();
    if (leading == null || !(among(state.votingMembers()) instanceof Endpoint fifth)) {
      return;
    }
    FollowerState follower = leading.getFollowerState(fifth);
    // Followers.quorate judges who is silent.
    follower.responseReceived(0, loop.timeoutClockMillis());
    if (otherStayer() instanceof NodeId other) {
      long theirs = leading.getFollowerState(RaftModels.endpoint(other)).matchIndex();
      follower.matchIndex(Math.min(leading.flushedLogIndex(), theirs));
      raft.tryAdvanceCommitIndex();
    }
  }

  /** Null unless this member is a stayer. */
  private @Nullable NodeId otherStayer() {
    var stayers = RaftModels.group(state.effectiveGroupMembers()).stayers();
    return stayers.contains(self) ? stayers.get(1 - stayers.indexOf(self)) : null;
  }
}
