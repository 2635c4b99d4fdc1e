package io.gridfold.intake;

import io.gridfold.env.Tuning;
import java.util.ArrayDeque;
import java.util.List;

/**
 * The writes that a gateway has admitted and not yet answered. It admits fewer while they are slow.
 * Otherwise overload would make them outlast their clients' patience, and the cluster would spend
 * all its time on rows that are sent again. Owned by the main loop.
 */
final class WriteWindow {
  private static final long SLOW_NANOS = 600 * Tuning.MILLIS;
  private static final long ADJUST_NANOS = 200 * Tuning.MILLIS;
  private static final long LEAST_BYTES = 2 << 20;

  private record Admitted(Write write, long atNanos) {}

  /** Oldest first. One stays until those before it are answered too. */
  private final ArrayDeque<Admitted> admitted = new ArrayDeque<>();

  private final long mostBytes;
  private long limitBytes;
  private long heldBytes;
  private long adjustedAtNanos;
  private boolean wasSlow;

  WriteWindow(long mostBytes, long nowNanos) {
    this.mostBytes = mostBytes;
    limitBytes = mostBytes;
    adjustedAtNanos = nowNanos;
  }

  /** A write of any size fits while there is no other. */
  boolean admit(Write write, long nowNanos) {
    update(nowNanos);
    if (!admitted.isEmpty() && (isFull() || heldBytes + write.bytes() > mostBytes)) {
      return false;
    }
    admitted.add(new Admitted(write, nowNanos));
    heldBytes += write.bytes();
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
    while (!admitted.isEmpty() && admitted.element().write.done().isDone()) {
      heldBytes -= admitted.remove().write.bytes();
    }
    wasSlow |= !admitted.isEmpty() && nowNanos - admitted.element().atNanos > SLOW_NANOS;
    if (nowNanos - adjustedAtNanos >= ADJUST_NANOS) {
      long wanted = wasSlow ? limitBytes / 2 : limitBytes + limitBytes / 5;
      limitBytes = Math.min(mostBytes, Math.max(LEAST_BYTES, wanted));
      adjustedAtNanos = nowNanos;
      wasSlow = false;
    }
  }
}
