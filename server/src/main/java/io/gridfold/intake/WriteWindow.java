package io.gridfold.intake;

import io.gridfold.env.Tuning;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongSupplier;

/**
 * The writes that a gateway has admitted and not yet answered. When even the quickest of them is
 * slow, they stand in a queue, and it admits only what the cluster stores in about a second. It
 * refuses no sooner, because a refused write comes back out of order and is then dearer to store.
 * But while clients give up waiting it keeps the queue much shorter, or the cluster would spend all
 * its time on rows that are sent again. One slow prefix does not narrow it. Owned by the main loop.
 */
final class WriteWindow {
  private static final long SLOW_NANOS = 1_250 * Tuning.MILLIS;
  private static final long HURRIED_SLOW_NANOS = 200 * Tuning.MILLIS;
  private static final long HURRY_NANOS = 5 * Tuning.SECONDS;
  private static final long ADJUST_NANOS = 250 * Tuning.MILLIS;

  /** {@code heldBytes} is what the window held once this write was in it. */
  private record Admitted(Write write, long atNanos, long heldBytes) {}

  private final Set<Admitted> admitted = new LinkedHashSet<>();

  /** Any thread that holds a write's future may run its callbacks. */
  private final Queue<Admitted> answered = new ConcurrentLinkedQueue<>();

  private final LongSupplier leastBytes;
  private final long mostBytes;
  private long limitBytes;
  private long heldBytes;
  private long adjustedAtNanos;
  private long hurryUntilNanos;

  /** The widest limit that an answer since the last adjustment speaks for, or 0 if none came. */
  private long wantedBytes;

  WriteWindow(LongSupplier leastBytes, long mostBytes, long nowNanos) {
    this.leastBytes = leastBytes;
    this.mostBytes = mostBytes;
    limitBytes = mostBytes;
    adjustedAtNanos = nowNanos;
    hurryUntilNanos = nowNanos;
  }

  void onAbandoned(long nowNanos) {
    hurryUntilNanos = nowNanos + HURRY_NANOS;
  }

  /** A write of any size fits while there is no other. */
  boolean admit(Write write, long nowNanos) {
    if (!admitted.isEmpty() && (isFull() || heldBytes + write.bytes() > mostBytes)) {
      return false;
    }
    heldBytes += write.bytes();
    var one = new Admitted(write, nowNanos, heldBytes);
    admitted.add(one);
    var _ = write.done().whenComplete((_, _) -> answered.add(one));
    return true;
  }

  boolean isFull() {
    return heldBytes >= limitBytes;
  }

  boolean isEmpty() {
    return admitted.isEmpty();
  }

  List<Write> pastDeadline(long nowNanos) {
    return admitted.stream()
        .map(Admitted::write)
        .filter(write -> nowNanos - write.deadlineNanos() >= 0)
        .toList();
  }

  /** Forgets the answered writes, and moves the limit. */
  void update(long nowNanos) {
    for (Admitted one; (one = answered.poll()) != null; ) {
      admitted.remove(one);
      heldBytes -= one.write.bytes();
      wantedBytes = Math.max(wantedBytes, limitAfter(one, nowNanos));
    }
    if (wantedBytes > 0 && nowNanos - adjustedAtNanos >= ADJUST_NANOS) {
      limitBytes = Math.min(mostBytes, Math.max(leastBytes.getAsLong(), wantedBytes));
      adjustedAtNanos = nowNanos;
      wantedBytes = 0;
    }
  }

  /** All that was held before a slow write was stored in its time, which gives the pace. */
  private long limitAfter(Admitted one, long nowNanos) {
    long tookNanos = nowNanos - one.atNanos;
    long slowNanos = nowNanos - hurryUntilNanos < 0 ? HURRIED_SLOW_NANOS : SLOW_NANOS;
    return tookNanos <= slowNanos
        ? limitBytes + limitBytes / 5
        : Math.ceilDiv(one.heldBytes * slowNanos, tookNanos);
  }
}
