package io.gridfold.peer;

import io.gridfold.env.Backoff;
import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;

/**
 * The attempts of one request, and the rule for making another: the request goes to the next node
 * when its latest attempt is lost or late. A lost one is replaced at no cost. A late one may still
 * win, so its work may be done twice, and that comes out of the node's {@link RetryBudget}. The
 * caller knows what is usual for the request, and which node is next. Owned by the main loop.
 */
public final class Retry {
  /** A request of this age has its second attempt whatever the budget, while that can still end. */
  public static final long OWED_AFTER_NANOS = 1_500 * Tuning.MILLIS;

  /** The longer a node has worked on a request, the longer a pause is worth sitting out. */
  private static final Backoff PAUSE = new Backoff(0, Tuning.SECONDS);

  private static final int MOST_DOUBLINGS = 4;

  /** What has become of an attempt. */
  public enum Verdict {
    ON_TIME,
    /** Its node is alive, but is busy or takes longer than usual. */
    LATE,
    /** Its node is disconnected or silent, or cannot serve it. */
    LOST
  }

  private final Peers peers;
  private final long arrivedAtNanos;
  private NodeId node;
  private int attempts;
  private int reminders;
  private long sentAtNanos;
  private long probedAtNanos;
  private long remindedAtNanos;

  /** Each request earns the budget a part of a retry. */
  public Retry(Peers peers, long arrivedAtNanos) {
    this.peers = peers;
    this.arrivedAtNanos = arrivedAtNanos;
    node = peers.self();
    sentAtNanos = arrivedAtNanos;
    peers.budget.onFirstTries(1, peers.nowNanos());
  }

  /** Begins an attempt. */
  public void onSent(NodeId to) {
    node = to;
    attempts++;
    reminders = 0;
    sentAtNanos = peers.nowNanos();
    probedAtNanos = sentAtNanos;
    remindedAtNanos = sentAtNanos;
  }

  public int attempts() {
    return attempts;
  }

  /** The attempts, and the reminders of the latest. */
  public int sends() {
    return attempts + reminders;
  }

  /** Where the latest attempt went. */
  public NodeId node() {
    return node;
  }

  public long sentAtNanos() {
    return sentAtNanos;
  }

  public long waitedNanos() {
    return peers.nowNanos() - sentAtNanos;
  }

  /** A wait that doubles with each attempt after the first. */
  public long backedOff(long nanos) {
    return nanos << Math.clamp(attempts - 1, 0, MOST_DOUBLINGS);
  }

  /**
   * Judges the latest attempt.
   *
   * @param probeNanos after how long its node is probed
   * @param lateNanos after how long it is late
   * @param transferNanos for how long the request itself may hold up a probe
   */
  public Verdict judge(long probeNanos, long lateNanos, long transferNanos) {
    if (peers.isDisconnected(node)) {
      return Verdict.LOST;
    }
    long waitedNanos = waitedNanos();
    if (waitedNanos >= probeNanos) {
      long pauseNanos = PAUSE.nanosAfter(waitedNanos);
      if (peers.nowNanos() - probedAtNanos > pauseNanos) {
        probedAtNanos = peers.nowNanos();
        peers.probe(node);
      }
      if (peers.isSilent(node) && peers.silentNanos(node) > Math.max(pauseNanos, transferNanos)) {
        return Verdict.LOST;
      }
    }
    return waitedNanos > lateNanos ? Verdict.LATE : Verdict.ON_TIME;
  }

  /** Whether the rule allows another attempt now. */
  public boolean allows(Verdict verdict) {
    return switch (verdict) {
      case ON_TIME -> false;
      case LATE -> isOwed() || peers.budget.hasAny(peers.nowNanos());
      case LOST -> true;
    };
  }

  /** The same, and if so, it charges the budget for that attempt. */
  public boolean take(Verdict verdict) {
    return (verdict == Verdict.LATE && !isOwed())
        ? peers.budget.take(peers.nowNanos())
        : allows(verdict);
  }

  private boolean isOwed() {
    return attempts == 1 && untilOwedNanos() <= 0;
  }

  public long untilOwedNanos() {
    return arrivedAtNanos + OWED_AFTER_NANOS - peers.nowNanos();
  }

  /**
   * Says whether a request that stays where it is should be repeated there, since it or its answer
   * may have been lost, and if so, counts that. The gaps double.
   */
  public boolean takeReminder(long firstGapNanos) {
    if (peers.nowNanos() - remindedAtNanos
        <= firstGapNanos << Math.min(reminders, MOST_DOUBLINGS)) {
      return false;
    }
    reminders++;
    remindedAtNanos = peers.nowNanos();
    return true;
  }
}
