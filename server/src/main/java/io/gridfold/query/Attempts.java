package io.gridfold.query;

import io.gridfold.env.NodeId;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.Tile;
import io.gridfold.peer.Peers;
import io.gridfold.peer.Retry;
import io.gridfold.peer.Retry.Verdict;
import io.gridfold.tile.TileMessage.Share;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The replicas that have been asked for one share, and what each has said. Owned by the main loop.
 */
final class Attempts {
  /** Where the share stands at one replica. */
  enum State {
    /** It has not replied, and so may have pinned the cut's version. */
    WORKING,
    /** It will answer once it has reached the cut. */
    BEHIND,
    FAR_BEHIND,
    FULL,
    /** It does not have the tile. */
    LACKING,
    /** Its search threw an unexpected exception. */
    FAILED,
    /** It no longer has the cut or the box. Nor will the others, so no further one is asked. */
    OUTDATED;

    boolean isOpen() {
      return this == WORKING || this == BEHIND || this == FAR_BEHIND;
    }
  }

  final Share share;
  final Retry retry;
  final Map<NodeId, State> asked = new LinkedHashMap<>(2);

  /** After how long the latest attempt is late. */
  long lateNanos;

  boolean done;
  private final Context context;

  Attempts(Context context, Share share, long arrivedAtNanos) {
    this.context = context;
    this.share = share;
    retry = new Retry(context.peers(), arrivedAtNanos);
  }

  Verdict judge() {
    long probeNanos = Peers.PROBE_AFTER_NANOS + context.peers().meanReplyNanos(retry.node());
    return switch (latest()) {
      case WORKING -> retry.judge(probeNanos, lateNanos, 0);
      case BEHIND -> retry.judge(probeNanos, 0, 0);
      case FULL -> Verdict.LATE;
      case FAR_BEHIND, LACKING, FAILED, OUTDATED -> Verdict.LOST;
    };
  }

  State latest() {
    return asked.getOrDefault(retry.node(), State.LACKING);
  }

  List<NodeId> nodes(Predicate<State> state) {
    return asked.keySet().stream().filter(node -> state.test(asked.get(node))).toList();
  }

  List<NodeId> inReach(Predicate<State> state) {
    return nodes(state).stream().filter(node -> !context.peers().isOutOfReach(node)).toList();
  }

  boolean mayStillWin() {
    return !inReach(State.WORKING::equals).isEmpty();
  }

  boolean wasRefused() {
    return !asked.values().stream().allMatch(State::isOpen);
  }

  boolean isOutdated() {
    return asked.containsValue(State.OUTDATED);
  }

  /** Whether the search has failed on every replica that is in reach. */
  boolean failsEverywhere() {
    return context.map().tile(share.tile()) instanceof Tile tile
        && tile.replicas().stream()
            .allMatch(
                node -> asked.get(node) == State.FAILED || context.peers().isOutOfReach(node));
  }

  /** Whether it only waits for replicas that are behind or full. */
  boolean isOnlyBusy() {
    int well = inReach(state -> state != State.LACKING && state != State.FAILED).size();
    return mayStillWin() || (well > 0 && 2 * well >= asked.size());
  }

  /** Whether no attempt is open, or only one at a node that is down while the others stay full. */
  boolean isTurnedAway() {
    boolean staysFull =
        asked.containsValue(State.FULL) && (secondAsks() > 0 || !retry.allows(Verdict.LATE));
    return nodes(State::isOpen).stream().allMatch(node -> staysFull && !context.map().isUp(node));
  }

  /**
   * A replica that has refused the share, if it is to be asked again now. While the others are out
   * of reach those take turns at growing gaps, since a tile opens and a queue drains within
   * moments.
   */
  @Nullable NodeId takeRefuser() {
    return (inReach(State::isOpen).isEmpty()
            && !isTurnedAway()
            && retry.waitedNanos() >= secondAsks() * Peers.PROBE_AFTER_NANOS
            && inTurn(state -> !state.isOpen()) instanceof NodeId node
            && retry.take(asked.get(node) == State.FULL ? Verdict.LATE : Verdict.LOST))
        ? node
        : null;
  }

  /** The replica to remind now, if any. One that is at work on the share ignores that. */
  @Nullable NodeId takeReminder() {
    return (retry.allows(Verdict.LATE) && retry.takeReminder(lateNanos) && retry.take(Verdict.LATE))
        ? inTurn(isOutdated() ? State.WORKING::equals : State::isOpen)
        : null;
  }

  private int secondAsks() {
    return retry.attempts() - asked.size();
  }

  private @Nullable NodeId inTurn(Predicate<State> state) {
    return context.peers().inTurn(nodes(state), retry.sends()).stream().findFirst().orElse(null);
  }
}
