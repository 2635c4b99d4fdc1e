package io.gridfold.cli.node;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * How far a {@link WarmUp} has come. It ends by its work, since a slow machine needs longer to
 * compile the same code, or else when its time is up. Any thread may call.
 */
final class WarmUpProgress {
  /** A method is fully compiled after some 5,000 to 15,000 calls. */
  private static final double QUERIES = 20_000;

  /** Enough rows for the index to close its bins, and for files to be sealed and merged. */
  private static final double WRITES = 600;

  /** A node that cannot keep up with its clients goes on for so many times the usual limit. */
  private static final int OVERLOADED_TIMES = 4;

  final EarlyClients clients;
  final AtomicInteger writes = new AtomicInteger();
  final AtomicInteger queries = new AtomicInteger();
  private final LongSupplier clock;
  private volatile long startNanos;
  private final double longestNanos;

  WarmUpProgress(Duration longest, LongSupplier clock) {
    this.clock = clock;
    startNanos = clock.getAsLong();
    clients = new EarlyClients(clock);
    longestNanos = (double) longest.toNanos();
  }

  /**
   * Leaves the cores to a node that is catching up, for a time and a half at most. The warm-up's
   * own time begins then.
   */
  void awaitCatchingUp(BooleanSupplier caughtUp) throws InterruptedException {
    while (!caughtUp.getAsBoolean() && timeShare() < 1.5) {
      Thread.sleep(10);
    }
    startNanos = clock.getAsLong();
  }

  /** Whether the stand-in has done its part, and the node's clients have yet to do theirs. */
  boolean awaitsClients() {
    return clients.areMany()
        && (share() < 1 || (!clients.areKeptUpWith() && timeShare() < OVERLOADED_TIMES));
  }

  private double timeShare() {
    return (double) (clock.getAsLong() - startNanos) / longestNanos;
  }

  /** From 0 to 1. */
  double share() {
    double work =
        Math.min(writes.get() / WRITES, queries.get() / QUERIES) + clients.served() / QUERIES;
    return Math.min(1, Math.max(work, timeShare()));
  }
}
