package io.gridfold.consensus;

import io.gridfold.consensus.ConsensusMessage.RaftAccept;
import io.gridfold.consensus.ConsensusMessage.RaftAppend;
import io.gridfold.consensus.ConsensusMessage.RaftHandOver;
import io.gridfold.consensus.ConsensusMessage.RaftPreVote;
import io.gridfold.consensus.ConsensusMessage.RaftPreVoteAsk;
import io.gridfold.consensus.ConsensusMessage.RaftReject;
import io.gridfold.consensus.ConsensusMessage.RaftSnapshot;
import io.gridfold.consensus.ConsensusMessage.RaftSnapshotAsk;
import io.gridfold.consensus.ConsensusMessage.RaftSnapshotOffer;
import io.gridfold.consensus.ConsensusMessage.RaftVote;
import io.gridfold.consensus.ConsensusMessage.RaftVoteAsk;
import io.gridfold.consensus.ConsensusMessage.Ticket;
import io.gridfold.env.NodeId;
import io.microraft.RaftEndpoint;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.TriggerLeaderElectionRequest;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import java.util.List;

/**
 * Converts MicroRaft's messages to ours and back. A follower's MicroRaft carries the session of a
 * {@link Ticket} in its query number, which it echoes and which nothing else here uses.
 */
final class RaftMessages {
  /** An append ends with the entry that passes this size. The reply brings the next ones. */
  private static final int APPEND_BYTES = 512 << 10;

  private RaftMessages() {}

  /**
   * Converts a message that this member sends.
   *
   * @param session the receiver's, if this member leads
   * @param lastIndex the end of this member's log
   */
  static ConsensusMessage outgoing(RaftMessage message, long session, long lastIndex, Guard guard) {
    int term = message.getTerm();
    return switch (message) {
      case AppendEntriesRequest m ->
          new RaftAppend(
              term,
              new Position(m.getPreviousLogTerm(), m.getPreviousLogIndex()),
              firstEntries(m.getLogEntries()),
              m.getCommitIndex(),
              new Ticket(session, m.getFlowControlSequenceNumber()));
      case AppendEntriesSuccessResponse m ->
          new RaftAccept(
              term,
              m.getLastLogIndex(),
              guard.settled(),
              guard.blank(),
              new Ticket(m.getQuerySequenceNumber(), m.getFlowControlSequenceNumber()));
      case AppendEntriesFailureResponse m ->
          new RaftReject(
              term,
              m.getExpectedNextIndex(),
              lastIndex,
              new Ticket(m.getQuerySequenceNumber(), m.getFlowControlSequenceNumber()));
      case InstallSnapshotRequest m -> {
        var ticket = new Ticket(session, m.getFlowControlSequenceNumber());
        SnapshotChunk chunk = m.getSnapshotChunk();
        yield chunk != null
            ? new RaftSnapshot(term, RaftModels.snapshot(chunk), ticket)
            : new RaftSnapshotOffer(
                term,
                new Position(m.getSnapshotTerm(), m.getSnapshotIndex()),
                RaftModels.group(m.getGroupMembersView()),
                ticket);
      }
      case InstallSnapshotResponse m ->
          new RaftSnapshotAsk(
              term,
              m.getSnapshotIndex(),
              new Ticket(m.getQuerySequenceNumber(), m.getFlowControlSequenceNumber()));
      case PreVoteRequest m ->
          new RaftPreVoteAsk(term, new Position(m.getLastLogTerm(), m.getLastLogIndex()));
      case PreVoteResponse m -> new RaftPreVote(term, m.isGranted());
      case VoteRequest m ->
          new RaftVoteAsk(
              term, new Position(m.getLastLogTerm(), m.getLastLogIndex()), m.isSticky());
      case VoteResponse m -> new RaftVote(term, m.isGranted());
      case TriggerLeaderElectionRequest m ->
          new RaftHandOver(term, new Position(m.getLastLogTerm(), m.getLastLogIndex()));
      default -> throw new IllegalArgumentException("unknown Raft message " + message);
    };
  }

  private static List<RaftEntry> firstEntries(List<LogEntry> entries) {
    int count = 0;
    for (long bytes = 0; count < entries.size() && bytes < APPEND_BYTES; count++) {
      bytes += RaftModels.bytes(entries.get(count));
    }
    return entries.stream().limit(count).map(RaftModels::entry).toList();
  }

  /** Converts a message for this member's MicroRaft to handle. */
  static RaftMessage incoming(NodeId from, ConsensusMessage message) {
    return incoming(RaftModels.endpoint(from), message);
  }

  static RaftMessage incoming(RaftEndpoint sender, ConsensusMessage message) {
    var make = RaftModels.FACTORY;
    return switch (message) {
      case RaftAppend m ->
          make.createAppendEntriesRequestBuilder()
              .setSender(sender)
              .setTerm(m.term())
              .setPreviousLogTerm(m.previous().term())
              .setPreviousLogIndex(m.previous().index())
              .setLogEntries(m.entries().stream().map(RaftModels::logEntry).toList())
              .setCommitIndex(m.commit())
              .setQuerySequenceNumber(m.ticket().session())
              .setFlowControlSequenceNumber(m.ticket().flow())
              .build();
      case RaftAccept m ->
          make.createAppendEntriesSuccessResponseBuilder()
              .setSender(sender)
              .setTerm(m.term())
              .setLastLogIndex(m.index())
              .setFlowControlSequenceNumber(m.ticket().flow())
              .build();
      case RaftSnapshotOffer m -> install(sender, m.term(), m.at(), m.group(), m.ticket()).build();
      case RaftSnapshot m ->
          install(sender, m.term(), m.snapshot().at(), m.snapshot().group(), m.ticket())
              .setSnapshotChunk(RaftModels.chunk(m.snapshot()))
              .build();
      case RaftPreVoteAsk m ->
          make.createPreVoteRequestBuilder()
              .setSender(sender)
              .setTerm(m.term())
              .setLastLogTerm(m.last().term())
              .setLastLogIndex(m.last().index())
              .build();
      case RaftPreVote m ->
          make.createPreVoteResponseBuilder()
              .setSender(sender)
              .setTerm(m.term())
              .setGranted(m.granted())
              .build();
      case RaftVoteAsk m ->
          make.createVoteRequestBuilder()
              .setSender(sender)
              .setTerm(m.term())
              .setLastLogTerm(m.last().term())
              .setLastLogIndex(m.last().index())
              .setSticky(m.sticky())
              .build();
      case RaftVote m ->
          make.createVoteResponseBuilder()
              .setSender(sender)
              .setTerm(m.term())
              .setGranted(m.granted())
              .build();
      case RaftHandOver m ->
          make.createTriggerLeaderElectionRequestBuilder()
              .setSender(sender)
              .setTerm(m.term())
              .setLastLogTerm(m.last().term())
              .setLastLogIndex(m.last().index())
              .build();
      default -> throw new IllegalArgumentException("MicroRaft does not handle " + message);
    };
  }

  private static InstallSnapshotRequest.InstallSnapshotRequestBuilder install(
      RaftEndpoint leader, int term, Position at, Group group, Ticket ticket) {
    return RaftModels.FACTORY
        .createInstallSnapshotRequestBuilder()
        .setSender(leader)
        .setTerm(term)
        .setSenderLeader(true)
        .setSnapshotTerm(at.term())
        .setSnapshotIndex(at.index())
        .setTotalSnapshotChunkCount(1)
        .setSnapshottedMembers(List.of(leader))
        .setGroupMembersView(RaftModels.view(group))
        .setQuerySequenceNumber(ticket.session())
        .setFlowControlSequenceNumber(ticket.flow());
  }
}
