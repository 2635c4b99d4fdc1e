package io.gridfold.tile;

import io.gridfold.env.Env;
import io.gridfold.env.Tuning;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Small queries waiting for the foreground pool. Only a few are in that pool's queue at a time, so
 * applying a cut never waits behind a crowd of them.
 *
 * <p>When it falls behind it serves the newest first, and the oldest just in time, so a burst costs
 * only time. If that no longer keeps up, it sheds: it turns the oldest away early, so that lasting
 * overload costs some queries and not all. Any thread may call.
 */
final class QueryQueue {
  private static final long NEWEST_FIRST_NANOS = 150 * Tuning.MILLIS;
  private static final long OLDEST_FIRST_NANOS = 1_200 * Tuning.MILLIS;

  /** A longer wait starts the shedding. */
  private static final long HOPELESS_NANOS = 2_500 * Tuning.MILLIS;

  /** So does a longer queue, once its oldest query has waited {@link #SHED_WAIT_NANOS}. */
  private static final int HOPELESS_QUERIES = 2_048;

  /**
   * While shedding, the longest wait. Shedding ends when no query has waited so long for a while.
   */
  private static final long SHED_WAIT_NANOS = 600 * Tuning.MILLIS;

  private static final long SHED_LASTS_NANOS = 3 * Tuning.SECONDS;

  /** Shedding so few would gain little. */
  private static final int FEW = 64;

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

  private long shedUntilNanos;
  private volatile long longestWaitNanos;

  QueryQueue(Env env) {
    this.env = env;
    addedAtNanos = env.loop().nanoTime() - IN_USE_NANOS;
    shedUntilNanos = addedAtNanos;
  }

  synchronized boolean isInUse() {
    return env.loop().nanoTime() - addedAtNanos < IN_USE_NANOS;
  }

  synchronized boolean isCrowded() {
    return meanWaitNanos > CROWDED_NANOS;
  }

  /** How long the oldest query had waited when one was last taken. */
  long longestWaitNanos() {
    return longestWaitNanos;
  }

  /** Sets how many queries may run at once. */
  synchronized void setWidth(int newWidth) {
    width = newWidth;
  }

  synchronized void add(Query query) {
    addedAtNanos = env.loop().nanoTime();
    queue.add(new Queued(query, addedAtNanos));
    useFreeCore();
  }

  /** Adds a query for another turn. It has no time to wait out a long queue twice. */
  synchronized void resume(Query query) {
    if (longestWaitNanos < OLDEST_FIRST_NANOS) {
      add(query);
    } else {
      queue.addFirst(new Queued(query, env.loop().nanoTime() - longestWaitNanos));
      useFreeCore();
    }
  }

  private void useFreeCore() {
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
    long now = env.loop().nanoTime();
    long waited = now - queue.getFirst().atNanos;
    longestWaitNanos = waited;
    meanWaitNanos += (waited - meanWaitNanos) / 32;
    boolean shedding = queue.size() > (now - shedUntilNanos < 0 ? FEW : HOPELESS_QUERIES);
    if (waited > (shedding ? SHED_WAIT_NANOS : HOPELESS_NANOS)) {
      shedUntilNanos = now + SHED_LASTS_NANOS;
      return queue.removeFirst().query::turnAway;
    }
    boolean newest = waited > NEWEST_FIRST_NANOS && waited < OLDEST_FIRST_NANOS;
    return (newest ? queue.removeLast() : queue.removeFirst()).query::run;
  }

  private synchronized boolean goesOn() {
    if (queue.isEmpty() || running > width) {
      running--;
      return false;
    }
    return true;
  }
}
