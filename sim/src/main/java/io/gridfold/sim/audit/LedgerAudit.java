package io.gridfold.sim.audit;

import io.gridfold.consensus.ConsensusMessage.RaftAccept;
import io.gridfold.consensus.ConsensusMessage.RaftAppend;
import io.gridfold.consensus.ConsensusMessage.RaftVote;
import io.gridfold.consensus.ConsensusMessage.RaftVoteAsk;
import io.gridfold.consensus.Remembered;
import io.gridfold.env.Message;
import io.gridfold.env.NodeId;
import java.util.Collection;
import java.util.function.IntSupplier;

/**
 * Holds what the ledger's members say against what their disks would remember. The world owns it.
 */
final class LedgerAudit {
  /** Reading a log for every entry would take most of a seed's time. */
  private static final int MESSAGES_PER_CHECK = 13;

  private final Collection<Holder> holders;
  private final IntSupplier copies;
  private long messages;

  /** Takes a live view of all the disks, and how many of them must hold a committed entry. */
  LedgerAudit(Collection<Holder> holders, IntSupplier copies) {
    this.holders = holders;
    this.copies = copies;
  }

  /** Whether the disks back a message that is being sent. */
  boolean isBacked(Holder from, NodeId to, Message message) {
    return from.isHarmed()
        || switch (message) {
          case RaftVoteAsk ask -> hasVoted(from, ask.term(), from.member.host().id());
          case RaftVote vote when vote.granted() -> hasVoted(from, vote.term(), to);
          case RaftAccept accept when isDue() -> {
            Remembered log = Remembered.on(from.disk);
            yield log.term() > accept.term()
                || (log.term() == accept.term() && log.lastIndex() >= accept.index());
          }
          case RaftAppend append when isDue() ->
              holders.stream()
                      .filter(each ->
                          each.isHarmed()
                              || Remembered.on(each.disk).lastIndex() >= append.commit())
                      .limit(copies.getAsInt())
                      .count()
                  == copies.getAsInt();
          default -> true;
        };
  }

  private boolean isDue() {
    return ++messages % MESSAGES_PER_CHECK == 0;
  }

  private static boolean hasVoted(Holder voter, int term, NodeId candidate) {
    Remembered log = Remembered.on(voter.disk);
    return log.term() > term || (log.term() == term && candidate.equals(log.votedFor()));
  }
}
