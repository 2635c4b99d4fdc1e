package io.gridfold.query;

import io.gridfold.api.Refusal;
import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.ClusterMap;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.Tile;
import io.gridfold.peer.Peers;
import io.gridfold.tile.TileMessage;
import io.gridfold.tile.TileMessage.EndRead;
import io.gridfold.tile.TileMessage.Read;
import io.gridfold.tile.TileMessage.Result;
import io.gridfold.tile.TileMessage.Results;
import io.gridfold.tile.TileMessage.Share;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * One try at a read, at one cut. It asks one replica for each share, in one message for each node,
 * and another replica when that one is silent or lacks the tile. When it is only behind, slow or
 * overloaded, another is asked if the {@link RetryBudget} allows. The first answer to each share
 * counts, and no other. Owned by the main loop.
 */
final class Scatter {
  /** A replica that answers probes but not the read is passed over after this long. */
  private static final long LOST_NANOS = 700 * Tuning.MILLIS;

  /** Where a read stands. */
  enum State {
    WAITING,
    DONE,
    /** It cannot end at this cut. */
    STUCK
  }

  private static final class Pending {
    final Share share;
    final List<NodeId> asked = new ArrayList<>(1);
    final List<NodeId> absent = new ArrayList<>(0);

    /** Those asked that have not replied at all, and so may have pinned the cut's version. */
    final List<NodeId> working = new ArrayList<>(1);

    long askedAtNanos;

    /** When it is worth asking another replica, although the last one asked is alive. */
    long retryAtNanos;

    /** A replica no longer had the cut or the box, so no further one is asked. */
    boolean outdated;

    boolean done;

    Pending(Share share) {
      this.share = share;
    }
  }

  final long id;

  private final Context context;
  private final ReplicaChooser chooser;
  private final RetryBudget budget;
  private final Question question;
  private final long cut;
  private final List<Pending> shares = new ArrayList<>();
  private final Set<NodeId> nodes = new LinkedHashSet<>();
  private int unanswered;
  private boolean stuck;
  private boolean overloaded;
  private boolean hedged;

  Scatter(
      Context context, ReplicaChooser chooser, RetryBudget budget, Question question, long cut) {
    this.context = context;
    this.chooser = chooser;
    this.budget = budget;
    this.question = question;
    this.cut = cut;
    id = context.peers().newId();
    question.plan(cut, context.map()).forEach(share -> shares.add(new Pending(share)));
    unanswered = shares.size();
    budget.onFirstTries(shares.size());
    ask(shares);
  }

  State state() {
    return unanswered == 0 ? State.DONE : stuck ? State.STUCK : State.WAITING;
  }

  void onResults(NodeId from, Results results) {
    var again = new ArrayList<Pending>(0);
    for (Result result : results.results()) {
      Pending pending = shares.get(result.share());
      if (pending.done) {
        continue;
      }
      pending.working.remove(from);
      switch (result.outcome()) {
        case DONE -> {
          if (pending.asked.size() == 1 && isSmall()) {
            long nanos = context.nowNanos() - pending.askedAtNanos;
            chooser.slowness.onTook(from, Math.max(nanos, results.longestWaitNanos()));
          }
          settle(pending);
          unanswered--;
          question.onShare(pending.share, from, result.totals());
        }
        case OUTDATED -> pending.outdated = true;
        case ABSENT, BEHIND, OVERLOADED -> {
          chooser.avoid(from, pending.share.tile());
          overloaded |= result.outcome() == TileMessage.Outcome.OVERLOADED;
          if (result.outcome() != TileMessage.Outcome.BEHIND) {
            pending.absent.add(from);
          }
          boolean lost = pending.absent.containsAll(pending.asked);
          if (!pending.outdated && (lost || from.equals(pending.asked.getLast()))) {
            if (result.outcome() == TileMessage.Outcome.ABSENT || mayRetry(pending)) {
              again.add(pending);
            } else {
              stuck |= lost;
              pending.retryAtNanos = context.nowNanos();
            }
          }
        }
      }
      stuck |= !pending.done && pending.outdated && pending.working.isEmpty();
    }
    askAgain(again);
    if (stuck && overloaded) {
      question
          .future()
          .completeExceptionally(
              new Refusal(
                  Refusal.Reason.OVERLOADED,
                  "the replicas of a tile have more queries than they can answer"));
    }
  }

  /** Probes the replicas that are late, and passes over those that are silent. */
  void hedge() {
    var again = new ArrayList<Pending>(0);
    for (Pending pending : shares) {
      long waited = context.nowNanos() - pending.askedAtNanos;
      if (!pending.done
          && (pending.outdated || !pending.absent.isEmpty())
          && isObsolete(pending.share)) {
        stuck = true;
      } else if (!pending.done && pending.outdated) {
        pending.working.forEach(context.peers()::probe);
        stuck |=
            waited > 3 * LOST_NANOS
                || pending.working.stream().allMatch(context.peers()::isOutOfReach);
      } else if (!pending.done && waited > Peers.PATIENCE_NANOS && !pending.asked.isEmpty()) {
        NodeId node = pending.asked.getLast();
        context.peers().probe(node);
        if (context.peers().isSilent(node)
            || (context.nowNanos() - pending.retryAtNanos > 0 && mayRetry(pending))) {
          again.add(pending);
        }
      }
    }
    askAgain(again);
  }

  /** Tells the nodes that may still be working on the read, other than those given, to stop. */
  void end(Set<NodeId> keeping) {
    shares.stream().filter(pending -> !pending.done).forEach(this::settle);
    if (hedged || unanswered > 0 || question.parts().isEmpty()) {
      nodes.stream()
          .filter(node -> !keeping.contains(node))
          .forEach(node -> context.send(node, new EndRead(id)));
    }
  }

  /** Whether the map has since taken the share's tile, or some of its box, away. */
  private boolean isObsolete(Share share) {
    ClusterMap map = context.map();
    return !(map.tile(share.tile()) instanceof Tile tile
        && map.datasetOf(tile).retained(tile.box()).contains(share.clip()));
  }

  /** It costs nothing if no replica is left to ask. */
  private boolean mayRetry(Pending pending) {
    return chooser.choose(pending.share, pending.asked, null) == null
        || budget.take(context.nowNanos());
  }

  private boolean isSmall() {
    return !question.parts().isEmpty() && !Read.isLarge(question.parts());
  }

  private void settle(Pending pending) {
    pending.done = true;
    pending.asked.forEach(chooser.slowness::onSettled);
  }

  private void askAgain(List<Pending> pendings) {
    if (!pendings.isEmpty()) {
      hedged = true;
      ask(pendings);
    }
  }

  private void ask(List<Pending> pendings) {
    var byNode = new LinkedHashMap<NodeId, List<Share>>();
    // A large read is spread over the replicas, and any other goes to as few nodes as it can.
    boolean spread = Read.isLarge(question.parts());
    long now = context.nowNanos();
    for (Pending pending : pendings) {
      NodeId node = chooser.choose(pending.share, pending.asked, spread ? null : byNode.keySet());
      if (node == null) {
        // Every replica has been asked. One that is slow may yet answer, for a while.
        stuck |=
            pending.absent.containsAll(pending.asked)
                || now - pending.askedAtNanos > 3 * LOST_NANOS;
      } else {
        pending.asked.add(node);
        pending.working.add(node);
        chooser.slowness.onAsked(node);
        pending.askedAtNanos = now;
        // A large read is slow anywhere, and asking again would only double the work.
        pending.retryAtNanos = now + (spread ? 3 : 1) * LOST_NANOS;
        byNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(pending.share);
      }
    }
    nodes.addAll(byNode.keySet());
    byNode.forEach((node, its) -> context.send(node, new Read(id, cut, its, question.parts())));
  }
}
