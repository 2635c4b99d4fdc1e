package io.gridfold.control.policy;

import io.gridfold.ledger.Context;

/**
 * Holds a hurried trim back until every sound replica has saved what two others have, since one
 * that is left behind loses its copy. It stops waiting before that costs writes, and so one slow
 * machine cannot stop them. It lives for one term. Owned by the main loop.
 */
final class ThirdCopies {
  /** A buffer that refuses writes cannot grow, so then it waits this many times {@code down}. */
  private static final int REFUSING_DOWNS = 4;

  private final Context context;

  /** A cut that two replicas of each tile had saved at that time, and some third had not. */
  private long awaitedCut;

  private long sinceNanos;
  private double sinceSize;

  ThirdCopies(Context context) {
    this.context = context;
  }

  /**
   * How far it may trim, given the cuts that two replicas have saved, and that all sound ones have.
   * A buffer that is {@code crowded} must not grow.
   */
  long allow(long savedTwice, long savedByAll, boolean crowded) {
    double size = context.bufferFill();
    if (awaitedCut <= Math.max(savedByAll, context.view().trim())) {
      awaitedCut = savedTwice;
      sinceNanos = context.nowNanos();
      sinceSize = size;
    }
    boolean costsWrites =
        (crowded && size > sinceSize)
            || (size > 1
                && context.nowNanos() - sinceNanos > REFUSING_DOWNS * context.tuning().downNanos());
    return costsWrites ? savedTwice : savedByAll;
  }
}
