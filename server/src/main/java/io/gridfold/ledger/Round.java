package io.gridfold.ledger;

import io.gridfold.env.NodeId;
import io.gridfold.ledger.map.Voters;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The arithmetic of one fresh-cut round. Its cut is at least the highest that some majority of the
 * voters reported after the round began, so it is at least every cut that was confirmed before. It
 * is also known to a majority, so every later round reaches it.
 */
final class Round {
  final long id;
  final long startedAtNanos;

  private final long floorCut;
  private final Map<NodeId, Long> firstReplies = new HashMap<>();
  private final Map<NodeId, Long> latestReplies = new HashMap<>();

  Round(long id, long startedAtNanos, long floorCut) {
    this.id = id;
    this.startedAtNanos = startedAtNanos;
    this.floorCut = floorCut;
  }

  void onReply(NodeId voter, long cut) {
    firstReplies.putIfAbsent(voter, cut);
    latestReplies.merge(voter, cut, Math::max);
  }

  /**
   * Forgets a voter's replies if they are from before its registration, and so of an earlier
   * process. Says whether it did.
   */
  boolean forgetBefore(NodeId voter, long incarnation) {
    if (firstReplies.getOrDefault(voter, incarnation) >= incarnation) {
      return false;
    }
    firstReplies.remove(voter);
    latestReplies.remove(voter);
    return true;
  }

  /** The cut that this round will give, as far as the replies so far tell. */
  long target(Voters voters) {
    // Cuts from before these voters took over were confirmed by other nodes.
    long target = Math.max(floorCut, voters.changedAt());
    for (List<NodeId> group : voters.groups()) {
      long[] cuts = new long[group.size()];
      for (int i = 0; i < cuts.length; i++) {
        cuts[i] = firstReplies.getOrDefault(group.get(i), Long.MAX_VALUE);
      }
      Arrays.sort(cuts);
      long ofMajority = cuts[Voters.majority(cuts.length) - 1];
      target = ofMajority == Long.MAX_VALUE ? target : Math.max(target, ofMajority);
    }
    return target;
  }

  Set<NodeId> repliers() {
    return firstReplies.keySet();
  }

  boolean knows(NodeId voter, long cut) {
    return latestReplies.getOrDefault(voter, -1L) >= cut;
  }

  /** Whether a majority has replied to this round, and knows the cut. */
  boolean isKnown(Voters voters, long cut) {
    for (List<NodeId> group : voters.groups()) {
      int count = 0;
      for (NodeId voter : group) {
        count += knows(voter, cut) ? 1 : 0;
      }
      if (count < Voters.majority(group.size())) {
        return false;
      }
    }
    return true;
  }
}
