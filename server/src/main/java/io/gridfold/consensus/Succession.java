package io.gridfold.consensus;

import io.gridfold.consensus.ConsensusMessage.RaftPreVote;
import io.gridfold.env.NodeId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps voters that miss their leader at the same moment from splitting the vote. Each backs only
 * the best claim that it has seen, its own included: the newest log, and among equals the lowest
 * name. A voter stands once all back it but the lost leader. That may never happen, as when one is
 * deaf, so this holds only for a first round, after which any majority will do. It only withholds
 * pre-votes, so Raft's safety does not rest on it. Owned by the consensus loop.
 */
final class Succession {
  private record Claim(NodeId voter, Position last) {
    boolean beats(Claim other) {
      return last.equals(other.last) ? voter.compareTo(other.voter) < 0 : other.last.behind(last);
    }
  }

  private final NodeId self;
  private final RaftLoop loop;
  private final Map<NodeId, RaftPreVote> held = new LinkedHashMap<>();
  private @Nullable NodeId lastLeader;
  private @Nullable Claim best;
  private long endsAtMillis;

  Succession(NodeId self, RaftLoop loop) {
    this.self = self;
    this.loop = loop;
  }

  /** Takes a voter that would stand, and the end of its log. The first begins the round. */
  void weigh(NodeId voter, Position last) {
    var claim = new Claim(voter, last);
    if (best == null) {
      endsAtMillis = loop.millis() + RaftLoop.BALLOT_MILLIS;
    }
    if (best == null || claim.beats(best)) {
      best = claim;
    }
  }

  /** Whether this member lets a voter, or itself, have pre-votes. */
  boolean backs(NodeId voter) {
    return best == null || isOver() || best.voter.equals(voter);
  }

  /** Takes a pre-vote that this member was granted, and gives those that count from now on. */
  Map<NodeId, RaftPreVote> release(NodeId from, RaftPreVote vote, List<NodeId> voters) {
    held.put(from, vote);
    if (!isOver() && !(backs(self) && voters.stream().noneMatch(this::isAwaited))) {
      return Map.of();
    }
    var released = new LinkedHashMap<>(held);
    held.clear();
    return released;
  }

  private boolean isAwaited(NodeId voter) {
    return !voter.equals(self) && !voter.equals(lastLeader) && !held.containsKey(voter);
  }

  private boolean isOver() {
    return loop.millis() >= endsAtMillis;
  }

  void onLeader(NodeId leader) {
    lastLeader = leader;
    best = null;
    held.clear();
  }
}
