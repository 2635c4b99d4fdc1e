package io.gridfold.tile;

import io.gridfold.env.Env;
import io.gridfold.env.Tuning;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Small queries waiting for the foreground pool. Only a few are in that pool's queue at a time, so
 * applying a cut never waits behind a crowd of them. When it falls behind it serves the newest
 * first and turns the oldest away, so that overload costs some queries and not all. Any thread may
 * call.
 */
final class QueryQueue {
  private static final long NEWEST_FIRST_NANOS = 150 * Tuning.MILLIS;
  private static final long TURN_AWAY_NANOS = 600 * Tuning.MILLIS;

  /**
   * So few are late because the node stalled or is cold, and turning them away would gain little.
   */
  private static final int FEW = 64;

  private static final long TURN_FEW_AWAY_NANOS = 2_500 * Tuning.MILLIS;

  private static final long IN_USE_NANOS = Tuning.SECONDS;
  private static final long CROWDED_NANOS = 2 * Tuning.MILLIS;
  private static final long MAX_TURN_NANOS = 20 * Tuning.MILLIS;

  /** Exactly one of its methods is called. */
  interface Query {
    void run();

    void turnAway();
  }

  private record Queued(Query query, long atNanos) {}

  private final Env env;
  private final ArrayDeque<Queued> queue = new ArrayDeque<>();
  private int running;
  private int width = 1;
  private long addedAtNanos;

  /** The mean wait for a core, over the last few dozen queries. */
  private long meanWaitNanos;

  private volatile boolean backedUp;

  QueryQueue(Env env) {
    this.env = env;
    addedAtNanos = env.loop().nanoTime() - IN_USE_NANOS;
  }

  synchronized boolean isInUse() {
    return env.loop().nanoTime() - addedAtNanos < IN_USE_NANOS;
  }

  synchronized boolean isCrowded() {
    return meanWaitNanos > CROWDED_NANOS;
  }

  /** Whether the oldest query had waited long when one was last taken. */
  boolean isBackedUp() {
    return backedUp;
  }

  /** Sets how many queries may run at once. */
  synchronized void setWidth(int newWidth) {
    width = newWidth;
  }

  synchronized void add(Query query) {
    addedAtNanos = env.loop().nanoTime();
    queue.add(new Queued(query, addedAtNanos));
    if (running < width) {
      running++;
      askForTurn();
    }
  }

  private void askForTurn() {
    long askedAtNanos = env.loop().nanoTime();
    env.foreground().execute(() -> takeTurn(askedAtNanos));
  }

  /** A turn lasts as long as the wait for it, so a flood of writes gets half the pool at most. */
  private void takeTurn(long askedAtNanos) {
    long now = env.loop().nanoTime();
    long untilNanos = now + Math.min(MAX_TURN_NANOS, now - askedAtNanos);
    for (Runnable next; (next = take()) != null; ) {
      next.run();
      if (env.loop().nanoTime() - untilNanos >= 0) {
        break;
      }
    }
    if (goesOn()) {
      askForTurn();
    }
  }

  private synchronized @Nullable Runnable take() {
    if (queue.isEmpty()) {
      return null;
    }
    long waited = env.loop().nanoTime() - queue.getFirst().atNanos;
    backedUp = waited > NEWEST_FIRST_NANOS && queue.size() > 1;
    meanWaitNanos += (waited - meanWaitNanos) / 32;
    if (waited > (queue.size() > FEW ? TURN_AWAY_NANOS : TURN_FEW_AWAY_NANOS)) {
      return queue.removeFirst().query::turnAway;
    }
    return (waited > NEWEST_FIRST_NANOS ? queue.removeLast() : queue.removeFirst()).query::run;
  }

  private synchronized boolean goesOn() {
    if (queue.isEmpty() || running > width) {
      running--;
      return false;
    }
    return true;
  }
}
