package io.gridfold.ledger;

import io.gridfold.env.Message;
import io.gridfold.ledger.cut.Chain;
import io.gridfold.ledger.map.NodeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Spreading committed entries, fresh-cut rounds, and the voters' time. */
public sealed interface LedgerMessage extends Message {
  /** Asks for the entries after a cut, and if subscribing, for new ones over the next seconds. */
  record Follow(long afterCut, boolean subscribe) implements LedgerMessage {}

  /** A voter tells its subscribers that it has no leader, so another may have cuts sooner. */
  record Leaderless() implements LedgerMessage {}

  /** Committed entries, from {@code firstCut} on. */
  record Entries(long clusterId, long firstCut, List<byte[]> entries) implements LedgerMessage {
    @Override
    public int bulkBytes() {
      return entries.size() < 64 ? 0 : entries.stream().mapToInt(entry -> entry.length).sum();
    }
  }

  /** The whole state, for a node that is too far behind for entries. */
  record LedgerImage(long clusterId, byte[] image) implements LedgerMessage {
    @Override
    public int bulkBytes() {
      return image.length;
    }
  }

  /**
   * Asks a voter for the newest cut that it knows, or a relay for a fresh one, once it knows {@code
   * atLeast}.
   */
  record AskCut(long round, long atLeast, boolean relay) implements LedgerMessage {}

  /**
   * Answers {@link AskCut}.
   *
   * @param early the sender is on {@link Probation}, so this counts in no round
   * @param leaderless the sender knows of no leader, as {@link LeaderWatch} has it
   * @param writer of that cut, as the {@link Chain} has it, so that one of another fork counts in
   *     no round
   */
  record TellCut(
      long round, long cut, boolean relay, boolean early, boolean leaderless, long writer)
      implements LedgerMessage {}

  /** A {@link TellCut} with the sender's time, for the receiver's {@link RoundTime}. */
  record TimedCut(TellCut tell, long millis) implements LedgerMessage {}

  /** A node that ends no round asks a voter whether both have the same fork of the ledger. */
  record AskChain(long clusterId, Chain.Link end) implements LedgerMessage {}

  /**
   * Answers {@link AskChain}, unless they surely have.
   *
   * @param asker as the sender's map has it
   */
  record TellChain(Chain chain, @Nullable NodeInfo asker) implements LedgerMessage {}

  /** Asks for the time. {@code askedAtNanos} is the sender's own, and comes back. */
  record AskClock(long askedAtNanos) implements LedgerMessage {}

  /**
   * Answers {@link AskClock}.
   *
   * @param agreedMillis the {@link ClusterClock}, or null if too few clocks have agreed
   * @param dispute null unless the voters are known to disagree now
   */
  record TellClock(
      long askedAtNanos,
      long ownMillis,
      @Nullable Long agreedMillis,
      ClusterClock.@Nullable Dispute dispute)
      implements LedgerMessage {}
}
