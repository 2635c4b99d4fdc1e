package io.gridfold.control.policy;

import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import java.util.ArrayDeque;

/**
 * The cuts that this leader has written in the last seconds. A command that names one was sent
 * since, whatever the clocks on its way did. Owned by the main loop.
 */
final class RecentCuts {
  private static final long RECENT_NANOS = 5 * Tuning.SECONDS;

  /** The monotonic clock leaves out a suspension, and the wall clock may be set back. */
  private record Unwritten(long cut, long atNanos, long atMillis) {}

  private final Context context;
  private final ArrayDeque<Unwritten> notes = new ArrayDeque<>();

  RecentCuts(Context context) {
    this.context = context;
  }

  /** Call it before each entry is planned. */
  void noteNext() {
    long next = context.view().cut() + 1;
    if (notes.peekLast() instanceof Unwritten last && last.cut == next) {
      notes.removeLast();
    }
    notes.add(new Unwritten(next, context.nowNanos(), context.env().wallClock().millis()));
    Unwritten now = notes.getLast();
    while (now.atNanos - notes.element().atNanos > RECENT_NANOS
        || now.atMillis - notes.element().atMillis > RECENT_NANOS / Tuning.MILLIS) {
      notes.remove();
    }
  }

  boolean has(long cut) {
    return notes.peek() instanceof Unwritten oldest && oldest.cut <= cut;
  }
}
