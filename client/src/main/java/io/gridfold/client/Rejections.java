package io.gridfold.client;

import io.gridfold.client.RejectedReadingsException.Rejection;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells a writer's listener of rejected readings, and keeps those for which it throws until the
 * next flush. Thread-safe.
 */
final class Rejections {
  private static final int MAX_KEPT = 10_000;

  private final BiConsumer<Reading, String> listener;
  private final ThreadLocal<Boolean> listening = ThreadLocal.withInitial(() -> false);
  private final List<Rejection> kept = new ArrayList<>();
  private long count;
  private @Nullable RuntimeException firstThrown;

  Rejections(BiConsumer<Reading, String> listener) {
    this.listener = listener;
  }

  void report(Rejection rejection) {
    listening.set(true);
    try {
      listener.accept(rejection.reading(), rejection.reason());
    } catch (RuntimeException thrown) {
      keep(rejection, thrown);
    } finally {
      listening.remove();
    }
  }

  /** Whether this thread is inside the listener. */
  boolean isListening() {
    return listening.get();
  }

  /** Throws what is kept, and forgets it. */
  synchronized void throwIfAny() {
    if (count > 0) {
      var all = new RejectedReadingsException(count, kept, firstThrown);
      kept.clear();
      count = 0;
      firstThrown = null;
      throw all;
    }
  }

  private synchronized void keep(Rejection rejection, RuntimeException thrown) {
    count++;
    firstThrown = firstThrown == null ? thrown : firstThrown;
    if (kept.size() < MAX_KEPT) {
      kept.add(rejection);
    }
    // A live feed may never flush. Logging at each doubling cannot flood its log.
    if (Long.bitCount(count) == 1) {
      System.getLogger(BatchWriter.class.getName())
          .log(
              System.Logger.Level.WARNING,
              "Readings not stored since the last flush: {0}. The latest: {1}",
              count,
              rejection.reason());
    }
  }
}
