package io.gridfold.consensus;

import io.microraft.impl.state.CandidateState;
import io.microraft.impl.state.RaftState;
import org.jspecify.annotations.Nullable;

/**
 * Notices that MicroRaft has failed while it began an election or a pre-vote. It runs those tasks
 * from within others, out of the reach of {@link RaftTasks}, and only logs their exceptions. But
 * each ends by setting its time-out, so one that has changed the state and set none has failed.
 * Owned by the consensus loop.
 */
final class Ballots {
  private final RaftState state;
  private @Nullable CandidateState preVote;

  /** The last term in which the member has stood, or found a vote at its start. */
  private int stoodInTerm;

  Ballots(RaftState state) {
    this.state = state;
    stoodInTerm = state.term();
  }

  void onBegun() {
    preVote = state.preCandidateState();
    stoodInTerm = state.term();
  }

  /** Call it after every task. */
  @SuppressWarnings("ReferenceEquality")
  void check() {
    boolean asksForPreVotes =
        state.preCandidateState() != null && state.preCandidateState() != preVote;
    boolean stands = state.localEndpoint().equals(state.votedEndpoint()) && state.leader() == null;
    if (asksForPreVotes || (stands && state.term() > stoodInTerm)) {
      throw new IllegalStateException(
          "MicroRaft failed to begin an election; its log line above says why");
    }
    stoodInTerm = state.leader() == null ? stoodInTerm : state.term();
  }
}
