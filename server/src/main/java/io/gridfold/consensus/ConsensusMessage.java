package io.gridfold.consensus;

import io.gridfold.env.Message;
import io.gridfold.env.NodeId;
import java.util.List;

/** What members of the Raft group say to each other. */
public sealed interface ConsensusMessage extends Message {
  /** From a node that is spoken to as a member but has never heard of the group. */
  record BootWho() implements ConsensusMessage {}

  /**
   * Asks where a peer stands.
   *
   * @param boot a random number that names this start of the asker
   * @param known the newest members that the asker knows to be committed
   */
  record BootAsk(long boot, List<NodeId> founders, Group known) implements ConsensusMessage {}

  /**
   * Where a peer durably stood at some time after the asker's start.
   *
   * @param latest the members at the end of its log, committed or not
   * @param blank it started with no log, and has not caught up since
   * @param proven it has caught up after a roll call, and has lost nothing since
   */
  record BootAnswer(
      long boot, int term, Position last, Group known, Group latest, boolean blank, boolean proven)
      implements ConsensusMessage {}

  /**
   * What a leader puts on a request and finds again on the reply.
   *
   * @param session changes whenever the follower starts again, which voids its earlier replies
   * @param flow MicroRaft's flow-control number, or 0 if the leader waits for no reply
   */
  record Ticket(long session, long flow) {}

  record RaftAppend(
      int term, Position previous, List<RaftEntry> entries, long commit, Ticket ticket)
      implements ConsensusMessage {}

  /**
   * The sender's log matches the leader's through an index.
   *
   * @param settled the sender has heard from all the members since its start, so its copy counts
   * @param blank it started with no log and has not caught up since, so it is not promoted yet
   */
  record RaftAccept(int term, long index, boolean settled, boolean blank, Ticket ticket)
      implements ConsensusMessage {}

  /** The sender's log, which ends at {@code lastIndex}, cannot go on at {@code refusedIndex}. */
  record RaftReject(int term, long refusedIndex, long lastIndex, Ticket ticket)
      implements ConsensusMessage {}

  /** The leader no longer has the entries that a follower needs. */
  record RaftSnapshotOffer(int term, Position at, Group group, Ticket ticket)
      implements ConsensusMessage {}

  record RaftSnapshotAsk(int term, long index, Ticket ticket) implements ConsensusMessage {}

  record RaftSnapshot(int term, Snapshot snapshot, Ticket ticket) implements ConsensusMessage {
    @Override
    public int bulkBytes() {
      return snapshot.state().length;
    }
  }

  record RaftPreVoteAsk(int term, Position last) implements ConsensusMessage {}

  record RaftPreVote(int term, boolean granted) implements ConsensusMessage {}

  /**
   * Asks for a vote.
   *
   * @param sticky false if the leader handed over, so that its followers need not wait for silence
   */
  record RaftVoteAsk(int term, Position last, boolean sticky) implements ConsensusMessage {}

  record RaftVote(int term, boolean granted) implements ConsensusMessage {}

  /** The leader asks a follower to stand for election at once. */
  record RaftHandOver(int term, Position last) implements ConsensusMessage {}
}
