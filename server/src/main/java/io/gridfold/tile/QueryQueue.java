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

  QueryQueue(Env env) {
    this.env = env;
  }

  /** Queues a query, and sets how many may run at once from now on. */
  synchronized void add(Query query, int newWidth) {
    queue.add(new Queued(query, env.loop().nanoTime()));
    width = newWidth;
    if (running < width) {
      running++;
      env.foreground().execute(this::runOne);
    }
  }

  private void runOne() {
    Runnable next = take();
    if (next != null) {
      next.run();
    }
    if (goesOn()) {
      env.foreground().execute(this::runOne);
    }
  }

  private synchronized @Nullable Runnable take() {
    if (queue.isEmpty()) {
      return null;
    }
    long waited = env.loop().nanoTime() - queue.getFirst().atNanos;
    if (waited > TURN_AWAY_NANOS) {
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
