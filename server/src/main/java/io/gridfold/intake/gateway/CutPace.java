package io.gridfold.intake.gateway;

import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import java.util.Arrays;

/**
 * How quickly cuts follow each other while a gateway's batches wait for them. It goes by the middle
 * of the last gaps, so an election does not count. Owned by the main loop.
 */
final class CutPace {
  /**
   * A commit usually takes three: a chunk's sync, the cut under way and its own. A checkpoint can
   * triple that.
   */
  private static final int CUTS_IN_A_COMMIT = 10;

  private final Context context;
  private final long[] gapNanos = new long[9];
  private int next;
  private long sinceNanos;

  CutPace(Context context) {
    this.context = context;
  }

  /** A batch has come after a lull, in which there was nothing to cut. */
  void onFirstBatch() {
    sinceNanos = context.nowNanos();
  }

  void onCut() {
    gapNanos[next] = context.nowNanos() - sinceNanos;
    next = (next + 1) % gapNanos.length;
    sinceNanos = context.nowNanos();
  }

  boolean isMoving() {
    return context.nowNanos() - sinceNanos < Tuning.SECONDS;
  }

  /** How long a batch may need from entering a chunk until its acknowledgement. */
  long commitNanos() {
    // A node that dozes gets its cuts in batches, so most of their gaps are nothing.
    long usualNanos =
        context.feed().isDozing()
            ? Math.max(
                context.view().cutGapNanos(), Arrays.stream(gapNanos).sum() / gapNanos.length)
            : Arrays.stream(gapNanos).sorted().toArray()[gapNanos.length / 2];
    return Math.min(CUTS_IN_A_COMMIT * usualNanos, Tuning.REQUEST_NANOS * 4 / 5);
  }
}
