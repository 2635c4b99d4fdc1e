package io.gridfold.tile.follow;

import java.util.ArrayDeque;
import java.util.function.LongConsumer;

/** Times one replica's rows from their cut until they are in cells. Owned by the main loop. */
final class MergeLag {
  private record Mark(long seenAtNanos, long rowsSoFar) {}

  private final LongConsumer timer;
  private final ArrayDeque<Mark> inTail = new ArrayDeque<>();
  private long rowsSoFar;

  MergeLag(LongConsumer timer) {
    this.timer = timer;
  }

  void onApplied(long seenAtNanos, int rows, boolean timed) {
    rowsSoFar += rows;
    if (timed) {
      inTail.add(new Mark(seenAtNanos, rowsSoFar));
    }
  }

  /** Tails are folded oldest first, so all but the newest {@code unfoldedRows} are in cells. */
  void settle(long unfoldedRows, long nowNanos) {
    while (!inTail.isEmpty() && inTail.element().rowsSoFar <= rowsSoFar - unfoldedRows) {
      timer.accept(nowNanos - inTail.remove().seenAtNanos);
    }
  }

  long nanos(long nowNanos) {
    return inTail.isEmpty() ? 0 : nowNanos - inTail.element().seenAtNanos;
  }

  boolean isEmpty() {
    return inTail.isEmpty();
  }
}
