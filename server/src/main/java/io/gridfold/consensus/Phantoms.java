package io.gridfold.consensus;

import io.gridfold.consensus.ConsensusMessage.RaftPreVote;
import io.gridfold.consensus.ConsensusMessage.RaftVote;
import io.gridfold.consensus.Group.Step;
import io.gridfold.env.NodeId;
import io.microraft.RaftEndpoint;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.CandidateState;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftState;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes MicroRaft, which knows only plain majorities, decide by {@link Group#isQuorum}. Owned by
 * the consensus loop.
 *
 * <p>Beside the n voters of a joint group, MicroRaft is shown n + 1 phantoms, which exist nowhere.
 * No majority can do without them, and they agree to exactly what a quorum has agreed to. A sole
 * voter gets phantoms too, or MicroRaft would make it the leader whatever its {@link Guard} says.
 */
final class Phantoms {
  /** A phantom's place among MicroRaft's members, where it also carries the group's step. */
  record Endpoint(int number, @Nullable Step step) implements RaftEndpoint {
    @Override
    public Object getId() {
      return "phantom " + number;
    }
  }

  private final NodeId self;
  private final RaftNodeImpl raft;
  private final RaftState state;
  private final RaftLoop loop;
  private final BooleanSupplier mayStand;

  /** The last election or pre-vote in which MicroRaft counted each peer for this member. */
  private final Map<NodeId, CandidateState> backed = new HashMap<>();

  Phantoms(NodeId self, RaftNodeImpl raft, RaftLoop loop, BooleanSupplier mayStand) {
    this.self = self;
    this.raft = raft;
    this.state = raft.state();
    this.loop = loop;
    this.mayStand = mayStand;
  }

  static Stream<Endpoint> voting(Group group) {
    int voters = group.voters().size();
    return IntStream.range(0, group.isJoint() || voters == 1 ? voters + 1 : 0)
        .mapToObj(number -> new Endpoint(number, group.step()));
  }

  /** While a step is only announced, a phantom that does not vote carries it. */
  static Stream<Endpoint> all(Group group) {
    return Stream.concat(
            voting(group), Stream.ofNullable(group.step()).map(step -> new Endpoint(0, step)))
        .distinct();
  }

  static @Nullable Endpoint among(Collection<RaftEndpoint> members) {
    for (RaftEndpoint member : members) {
      if (member instanceof Endpoint phantom) {
        return phantom;
      }
    }
    return null;
  }

  /** Gives MicroRaft a peer's vote or pre-vote, and notes whether it counted. */
  void count(NodeId from, ConsensusMessage vote) {
    CandidateState ballot = ballot();
    int before = ballot == null ? 0 : ballot.voteCount();
    raft.handle(RaftMessages.incoming(from, vote));
    if (ballot != null && ballot.voteCount() > before) {
      backed.put(from, ballot);
    }
  }

  /** Call it after every task. */
  void agree() {
    if (among(state.votingMembers()) == null) {
      return;
    }
    Group group = RaftModels.group(state.effectiveGroupMembers());
    List<Endpoint> phantoms = voting(group).toList();
    if (state.candidateState() == null && isWon(group) && mayStand.getAsBoolean()) {
      cast(phantoms, new RaftPreVote(state.term() + 1, true));
    }
    if (state.candidateState() != null && isWon(group)) {
      cast(phantoms, new RaftVote(state.term(), true));
    }
    if (state.leaderState() instanceof LeaderState leading) {
      follow(leading, group, phantoms);
    }
  }

  private @Nullable CandidateState ballot() {
    return state.candidateState() != null ? state.candidateState() : state.preCandidateState();
  }

  private boolean isWon(Group group) {
    return ballot() instanceof CandidateState ballot
        && group.isQuorum(voter -> voter.equals(self) || ballot.equals(backed.get(voter)));
  }

  private void cast(List<Endpoint> phantoms, ConsensusMessage vote) {
    CandidateState ballot = ballot();
    for (int i = 0; ballot != null && i < phantoms.size() && !ballot.isMajorityGranted(); i++) {
      raft.handle(RaftMessages.incoming(phantoms.get(i), vote));
    }
  }

  /** Makes the phantoms hold what a quorum holds durably, which falls when a voter starts again. */
  private void follow(LeaderState leading, Group group, List<Endpoint> phantoms) {
    ToLongFunction<NodeId> held =
        voter ->
            voter.equals(self)
                ? leading.flushedLogIndex()
                : leading.getFollowerState(RaftModels.endpoint(voter)).matchIndex();
    long agreed =
        group.voters().stream()
            .mapToLong(held)
            .filter(index -> group.isQuorum(voter -> held.applyAsLong(voter) >= index))
            .max()
            .orElseThrow();
    long last = state.log().lastLogOrSnapshotIndex();
    for (Endpoint phantom : phantoms) {
      FollowerState follower = leading.getFollowerState(phantom);
      follower.matchIndex(agreed);
      follower.nextIndex(last + 1);
      follower.resetRequestBackoff();
      // Followers.quorate judges who is silent.
      follower.responseReceived(0, loop.timeoutClockMillis());
    }
    if (leading.flushedLogIndex() < last) {
      // MicroRaft syncs only what it has sent to some follower.
      raft.submitLeaderFlushTask(leading);
    }
    raft.tryAdvanceCommitIndex();
  }
}
