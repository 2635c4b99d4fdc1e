package io.gridfold.query;

import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.Tile;
import io.gridfold.peer.Peers;
import io.gridfold.tile.TileMessage.EndScans;
import io.gridfold.tile.TileMessage.HoldScans;
import io.gridfold.tile.TileMessage.KeepScans;
import io.gridfold.tile.TileMessage.Outcome;
import io.gridfold.tile.TileMessage.Result;
import io.gridfold.tile.TileMessage.Share;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Which nodes hold each share of one export at its cut. Every replica is asked to, since a cut is
 * gone within seconds and any of them may have to take over. Owned by the main loop.
 */
final class ScanHolders {
  /** A request that has had no reply for so long may have been lost. */
  private static final long RESEND_NANOS = 250 * Tuning.MILLIS;

  private record Replies(List<NodeId> holding, List<NodeId> outdated) {}

  final long read;
  final long cut;
  final List<Share> shares;
  private final Context context;
  private final List<Replies> replies = new ArrayList<>();
  private final Set<NodeId> asked = new LinkedHashSet<>();
  private final Map<NodeId, Long> unansweredSinceNanos = new HashMap<>();
  private boolean ended;

  ScanHolders(Context context, long cut, List<Share> shares) {
    this.context = context;
    this.cut = cut;
    this.shares = shares;
    read = context.peers().newId();
    shares.forEach(_ -> replies.add(new Replies(new ArrayList<>(3), new ArrayList<>(0))));
  }

  /** Asks the replicas that may yet hold a share, and says whether there are any. */
  boolean askTheRest() {
    var wanted = new LinkedHashMap<NodeId, List<Share>>();
    for (Share share : ended ? List.<Share>of() : shares) {
      for (NodeId node : candidates(share)) {
        if (!holds(node, share)) {
          wanted.computeIfAbsent(node, _ -> new ArrayList<>()).add(share);
        }
      }
    }
    long now = context.nowNanos();
    wanted.forEach((node, its) -> {
      Long sinceNanos = unansweredSinceNanos.get(node);
      if (sinceNanos != null && now - sinceNanos > Peers.PROBE_AFTER_NANOS) {
        context.peers().probe(node);
      }
      if (sinceNanos == null || now - sinceNanos > RESEND_NANOS) {
        unansweredSinceNanos.put(node, now);
        onAsked(node);
        context.send(node, new HoldScans(read, cut, its));
      }
    });
    return !wanted.isEmpty();
  }

  void onAsked(NodeId node) {
    asked.add(node);
  }

  void onReply(NodeId from, List<Result> results) {
    unansweredSinceNanos.remove(from);
    results.forEach(result -> note(from, result.share(), result.outcome()));
  }

  void note(NodeId node, int share, Outcome outcome) {
    if (outcome == Outcome.BEHIND && replies.get(share).holding.contains(node)) {
      return;
    }
    Replies known = replies.get(share);
    known.holding.remove(node);
    known.outdated.remove(node);
    if (outcome == Outcome.DONE) {
      known.holding.add(node);
    } else if (outcome == Outcome.OUTDATED) {
      known.outdated.add(node);
    }
  }

  boolean holds(NodeId node, Share share) {
    return replies.get(share.number()).holding.contains(node);
  }

  boolean holdAll() {
    return replies.stream().noneMatch(known -> known.holding.isEmpty());
  }

  /**
   * Whether a share that nobody holds is gone from a replica. A reader that {@code insists} on this
   * cut first hears all the others that can be reached.
   */
  boolean isTooLate(boolean insists) {
    return shares.stream()
        .anyMatch(share -> {
          Replies known = replies.get(share.number());
          return known.holding.isEmpty()
              && (!known.outdated.isEmpty() || context.map().tile(share.tile()) == null)
              && (!insists || candidates(share).stream().allMatch(context.peers()::isOutOfReach));
        });
  }

  /** Those that hold a share, and the tile's other replicas that may have its cut. */
  List<NodeId> candidates(Share share) {
    Replies known = replies.get(share.number());
    var nodes = new ArrayList<>(known.holding);
    if (context.map().tile(share.tile()) instanceof Tile tile) {
      for (NodeId node : tile.replicas()) {
        if (!nodes.contains(node) && !known.outdated.contains(node)) {
          nodes.add(node);
        }
      }
    }
    return nodes;
  }

  /** Renews the holds on the shares from one on, and lets go of the others. */
  void keep(int firstShare) {
    asked.forEach(node -> context.send(node, new KeepScans(read, firstShare)));
  }

  void end() {
    ended = true;
    asked.forEach(node -> context.send(node, new EndScans(read)));
  }
}
