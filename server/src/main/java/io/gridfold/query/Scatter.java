package io.gridfold.query;

import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.ClusterMap;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.Tile;
import io.gridfold.peer.Peers;
import io.gridfold.reading.Buckets;
import io.gridfold.tile.TileMessage.EndRead;
import io.gridfold.tile.TileMessage.Outcome;
import io.gridfold.tile.TileMessage.Read;
import io.gridfold.tile.TileMessage.Result;
import io.gridfold.tile.TileMessage.Results;
import io.gridfold.tile.TileMessage.Share;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One try at a read, at one cut. It asks one replica for each share, in one message for each node,
 * and another replica when that one is silent or lacks the tile. When it is only behind, late or
 * full, another is asked if the retry budget allows, but none that the read keeps busy. No attempt
 * that may still win is given up: a replica that may be working is asked again, which it ignores if
 * it is. The first answer to each share counts, and no other. Owned by the main loop.
 */
final class Scatter {
  /** A small read that ends within this has no long search behind it. */
  private static final long BRIEF_NANOS = 500 * Tuning.MILLIS;

  /** Looking at a share takes well under this, so a read of very many leaves the loop time. */
  private static final long LOOK_GAP_NANOS_A_SHARE = 5_000;

  /** Where a read stands. */
  enum State {
    WAITING,
    DONE,
    /** It cannot end at this cut. */
    STUCK,
    /** The replicas of some share are full. */
    REFUSED
  }

  /** What all the tries at one read have in common. */
  record Request(Question question, long deadlineNanos, boolean large) {}

  private static final class Pending {
    final Share share;
    final List<NodeId> asked = new ArrayList<>(1);

    /** Those that will not answer, and those of them that do not have the tile. */
    final List<NodeId> absent = new ArrayList<>(0);

    final List<NodeId> lacking = new ArrayList<>(0);

    /** Those asked that have not replied at all, and so may have pinned the cut's version. */
    final List<NodeId> working = new ArrayList<>(1);

    long askedAtNanos;
    int tries;

    /** How often those that would not answer have been given another chance. */
    int rounds;

    /** When it is worth asking again, although the last one asked is alive. */
    long retryAtNanos;

    /** A replica no longer had the cut or the box, so no further one is asked. */
    boolean outdated;

    /** It was late while the read kept its other replicas busy, so the first that ends gets it. */
    boolean awaitsAFreeReplica;

    boolean done;

    Pending(Share share) {
      this.share = share;
    }
  }

  final long id;
  final boolean large;
  private final Context context;
  private final Peers peers;
  private final ReplicaChooser chooser;
  private final Request request;
  private final long cut;

  /** Whether it is a query that is small by its parts, however many tiles it meets. */
  private final boolean ordinary;

  private final List<Pending> shares = new ArrayList<>();
  private final Set<NodeId> nodes = new LinkedHashSet<>();
  private long lookAtNanos;
  private int unanswered;
  private boolean stuck;
  private boolean overloaded;
  private boolean hedged;

  Scatter(Context context, ReplicaChooser chooser, Request request, long cut, List<Share> planned) {
    this.context = context;
    this.chooser = chooser;
    this.request = request;
    this.cut = cut;
    peers = context.peers();
    id = peers.newId();
    planned.forEach(share -> shares.add(new Pending(share)));
    ordinary = !request.question.parts().isEmpty() && !Read.isLarge(request.question.parts());
    lookAtNanos = context.nowNanos();
    unanswered = shares.size();
    large =
        request.large || (unanswered > Read.SMALL_SHARES && !request.question.parts().isEmpty());
    peers.onFirstTries(shares.size());
    // Old tiles come first and have the most readers, so they can often join a newer one's node.
    ask(shares.reversed(), Set.of());
  }

  State state() {
    if (unanswered == 0) {
      return State.DONE;
    }
    return !stuck ? State.WAITING : overloaded ? State.REFUSED : State.STUCK;
  }

  /** Whether each share that is missing only waits for replicas that are behind or full. */
  boolean isOnlyBusy() {
    return shares.stream()
        .allMatch(pending -> pending.done || mayStillWin(pending) || areMostWell(pending));
  }

  private boolean areMostWell(Pending pending) {
    long well =
        pending.asked.stream()
            .filter(node -> !pending.lacking.contains(node) && !peers.isOutOfReach(node))
            .count();
    return well > 0 && 2 * well >= pending.asked.size();
  }

  void onResults(NodeId from, Results results) {
    chooser.onWait(from, large, results.waitNanos());
    var again = new ArrayList<Pending>(0);
    for (Result result : results.results()) {
      Pending pending = shares.get(result.share());
      if (pending.done) {
        continue;
      }
      pending.working.remove(from);
      switch (result.outcome()) {
        case DONE -> {
          if (pending.tries == 1 && result.equals(results.results().getFirst()) && isSmall()) {
            peers.onReplyTook(from, context.nowNanos() - pending.askedAtNanos);
          }
          chooser.warmth.onReport(from, results.coldRanks());
          pending.done = true;
          unanswered--;
          request.question.onShare(pending.share, from, result.totals());
        }
        case OUTDATED -> pending.outdated = true;
        case ABSENT, BEHIND, OVERLOADED -> {
          if (needsAnother(pending, from, result.outcome(), results.waitNanos())) {
            again.add(pending);
          }
        }
      }
      stuck |= !pending.done && pending.outdated && pending.working.isEmpty();
    }
    askAgain(again, Set.of());
  }

  private boolean needsAnother(Pending pending, NodeId from, Outcome outcome, long waitNanos) {
    chooser.avoid(from, pending.share.tile());
    overloaded |= outcome == Outcome.OVERLOADED;
    if (outcome != Outcome.BEHIND) {
      pending.absent.add(from);
    }
    pending.lacking.remove(from);
    if (outcome == Outcome.ABSENT) {
      pending.lacking.add(from);
    }
    boolean lost = pending.absent.containsAll(pending.asked);
    if (pending.outdated || !(lost || from.equals(pending.asked.getLast()))) {
      return false;
    }
    NodeId next = another(pending, Set.of(), Set.of());
    // None of these has any work done twice.
    boolean free =
        outcome == Outcome.ABSENT
            || (outcome == Outcome.BEHIND && waitNanos >= Results.FAR_BEHIND_NANOS)
            || (outcome == Outcome.OVERLOADED && context.self().equals(next))
            || (next != null && (!context.map().isUp(next) || peers.isDisconnected(next)));
    if (next != null && (free || peers.mayRetry())) {
      return true;
    }
    stuck |= lost || (pending.rounds > 0 && awaitsOnlyTheDown(pending));
    return false;
  }

  /** Probes the replicas that are late, passes over those that are silent, and asks again. */
  void hedge() {
    long now = context.nowNanos();
    if (now - lookAtNanos < 0) {
      return;
    }
    lookAtNanos = now + shares.size() * LOOK_GAP_NANOS_A_SHARE;
    var again = new ArrayList<Pending>(0);
    Set<NodeId> busy = busyNodes();
    for (Pending pending : shares) {
      if (pending.done || pending.asked.isEmpty()) {
        continue;
      }
      boolean slow =
          peers.isDisconnected(pending.asked.getLast())
              || now - pending.askedAtNanos
                  > Peers.PROBE_AFTER_NANOS + peers.meanReplyNanos(pending.asked.getLast());
      if (slow) {
        peers.probe(pending.asked.getLast());
        (pending.absent.isEmpty() ? pending.working : awaited(pending)).forEach(peers::probe);
      }
      boolean refused = pending.outdated || !pending.absent.isEmpty();
      boolean hopeless = (slow || refused) && !mayStillWin(pending);
      if (((refused || hopeless) && isObsolete(pending.share)) || (pending.outdated && hopeless)) {
        stuck = true;
      } else if (slow && isStranded(pending)) {
        turnBack(pending, again);
      } else if ((slow && peers.isSilent(pending.asked.getLast()) && hasAnother(pending, busy))
          || ((now - pending.retryAtNanos > 0
                  || (pending.awaitsAFreeReplica && hasAnother(pending, busy)))
              && (isLastChance(pending) || isScan() || peers.mayRetry()))) {
        again.add(pending);
      }
    }
    askAgain(again, busy);
  }

  /**
   * The nodes that are still at work on a large read. Giving them the shares of others who are too
   * would make every share late.
   */
  private Set<NodeId> busyNodes() {
    if (!large) {
      return Set.of();
    }
    var busy = new HashSet<NodeId>();
    shares.stream().filter(one -> !one.done).forEach(one -> busy.addAll(one.working));
    return busy;
  }

  /** Those asked that have not turned the share away. */
  private static List<NodeId> awaited(Pending pending) {
    return pending.asked.stream().filter(node -> !pending.absent.contains(node)).toList();
  }

  private boolean awaitsOnlyTheDown(Pending pending) {
    return awaited(pending).stream().noneMatch(context.map()::isUp);
  }

  /** Whether some replicas have turned the share away, and all the others are out of reach. */
  private boolean isStranded(Pending pending) {
    return !pending.outdated
        && !pending.absent.isEmpty()
        && awaited(pending).stream().allMatch(peers::isOutOfReach)
        && !hasAnother(pending);
  }

  /**
   * Goes back to the replicas that turned a stranded share away, at growing gaps: a tile opens and
   * a queue drains within moments. The silent ones may still win. If those are down and the others
   * stay full, the read is refused, as it is when all are full.
   */
  private void turnBack(Pending pending, List<Pending> again) {
    if (context.nowNanos() - pending.askedAtNanos < pending.rounds * Peers.PROBE_AFTER_NANOS) {
      return;
    }
    boolean full = !pending.lacking.containsAll(pending.absent);
    boolean down = awaitsOnlyTheDown(pending);
    if (full && ((down && pending.rounds > 0) || !peers.mayRetry())) {
      stuck |= down;
      return;
    }
    pending.rounds++;
    pending.asked.removeAll(pending.absent);
    pending.absent.clear();
    again.add(pending);
  }

  /** An ordinary query may ask a second replica whatever the budget, before its cut is gone. */
  private boolean isLastChance(Pending pending) {
    return pending.asked.size() == 1
        && untilLastChanceNanos() <= 0
        && ordinary
        && hasAnother(pending);
  }

  private long untilLastChanceNanos() {
    return request.deadlineNanos - Tuning.REQUEST_NANOS + Read.ASK_AGAIN_NANOS - context.nowNanos();
  }

  /** Tells the nodes that may still be working on the read, other than those given, to stop. */
  void end(Set<NodeId> keeping) {
    long ageNanos = context.nowNanos() - (request.deadlineNanos - Tuning.REQUEST_NANOS);
    if (isSmall() && ageNanos < BRIEF_NANOS && !request.question.future().isCancelled()) {
      // A message for each node would cost more than the searches that it could still spare.
      return;
    }
    if (hedged || unanswered > 0 || isScan()) {
      nodes.stream()
          .filter(node -> !keeping.contains(node))
          .forEach(node -> context.send(node, new EndRead(id)));
    }
  }

  private boolean mayStillWin(Pending pending) {
    return !pending.working.stream().allMatch(peers::isOutOfReach);
  }

  /** Whether the map has since taken the share's tile, or some of its box, away. */
  private boolean isObsolete(Share share) {
    ClusterMap map = context.map();
    return !(map.tile(share.tile()) instanceof Tile tile
        && map.datasetOf(tile).retained(tile.box()).contains(share.clip()));
  }

  private boolean hasAnother(Pending pending) {
    return hasAnother(pending, Set.of());
  }

  private boolean hasAnother(Pending pending, Set<NodeId> busy) {
    return another(pending, Set.of(), busy) != null;
  }

  /** A busy node is taken only if nobody else is at work on the share. */
  private @Nullable NodeId another(Pending pending, Set<NodeId> chosen, Set<NodeId> busy) {
    if (pending.outdated) {
      return null;
    }
    Predicate<NodeId> passedOver =
        node -> pending.asked.contains(node) || (busy.contains(node) && mayStillWin(pending));
    return chooser.choose(
        pending.share, passedOver, chosen, large, isPiece(pending.share), shares.size() > 2);
  }

  private boolean isPiece(Share share) {
    List<Buckets> parts = request.question.parts();
    return !parts.isEmpty() && parts.get(share.part()).asked() != null;
  }

  /** Opening a scan twice doubles no work, only the memory that it holds. */
  private boolean isScan() {
    return request.question.parts().isEmpty();
  }

  private boolean isSmall() {
    return !isScan() && !large;
  }

  private void askAgain(List<Pending> pendings, Set<NodeId> busy) {
    if (!pendings.isEmpty()) {
      hedged = true;
      ask(pendings, busy);
    }
  }

  private void ask(List<Pending> pendings, Set<NodeId> busy) {
    var byNode = new LinkedHashMap<NodeId, List<Share>>();
    long now = context.nowNanos();
    long leftNanos = request.deadlineNanos - now;
    for (Pending pending : pendings) {
      NodeId node = another(pending, byNode.keySet(), busy);
      pending.awaitsAFreeReplica = node == null && !busy.isEmpty() && hasAnother(pending);
      if (node != null) {
        pending.asked.add(node);
        pending.working.add(node);
      } else if ((node = toRemind(pending)) == null) {
        stuck = true;
        continue;
      }
      pending.askedAtNanos = now;
      long lateNanos = peers.lateAfterNanos(node) + 2 * chooser.waitNanos(node, large);
      // A large read is slow anywhere, and asking soon would only double the work.
      long waitNanos =
          (lateNanos << Math.min(pending.tries, 4)) + (large || isScan() ? leftNanos / 3 : 0);
      // A second replica is of use only while it has the cut.
      pending.retryAtNanos =
          now
              + (pending.tries == 0
                  ? Math.min(waitNanos, Math.max(untilLastChanceNanos(), Tuning.HEDGE_NANOS))
                  : waitNanos);
      pending.tries++;
      byNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(pending.share);
    }
    nodes.addAll(byNode.keySet());
    byNode.forEach((node, its) -> context.send(node, read(its, leftNanos)));
  }

  /** Each replica that may yet answer in turn, since the read or its answer may have been lost. */
  private @Nullable NodeId toRemind(Pending pending) {
    var left = new ArrayList<>(pending.outdated ? pending.working : pending.asked);
    left.removeAll(pending.absent);
    return left.isEmpty() ? null : peers.inTurn(left, pending.tries).getFirst();
  }

  /** It carries only the parts that its shares fill. */
  private Read read(List<Share> its, long leftNanos) {
    List<Buckets> all = request.question.parts();
    if (all.size() <= 1) {
      return new Read(id, cut, its, all, large, leftNanos);
    }
    var parts = new ArrayList<Buckets>();
    var places = new HashMap<Integer, Integer>();
    var renumbered = new ArrayList<Share>(its.size());
    for (Share share : its) {
      if (places.putIfAbsent(share.part(), parts.size()) == null) {
        parts.add(all.get(share.part()));
      }
      int place = places.getOrDefault(share.part(), 0);
      renumbered.add(new Share(share.number(), share.tile(), share.clip(), place));
    }
    return new Read(id, cut, renumbered, parts, large, leftNanos);
  }
}
