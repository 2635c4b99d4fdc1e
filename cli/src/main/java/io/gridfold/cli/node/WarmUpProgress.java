package io.gridfold.cli.node;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * How far a {@link WarmUp} has come. It ends by its work, since a slow machine needs longer to
 * compile the same code, or else when its time is up. Any thread may call.
 */
final class WarmUpProgress {
  /** A method is fully compiled after some 5,000 to 15,000 calls. */
  private static final double QUERIES = 20_000;

  /** Enough rows for the index to close its bins, and for files to be sealed and merged. */
  private static final double WRITES = 600;

  final AtomicInteger writes = new AtomicInteger();
  final AtomicInteger queries = new AtomicInteger();
  private final long startNanos = System.nanoTime();
  private final double longestNanos;

  WarmUpProgress(Duration longest) {
    longestNanos = (double) longest.toNanos();
  }

  /** From 0 to 1. */
  double share() {
    double work = Math.min(writes.get() / WRITES, queries.get() / QUERIES);
    return Math.min(1, Math.max(work, (double) (System.nanoTime() - startNanos) / longestNanos));
  }
}
