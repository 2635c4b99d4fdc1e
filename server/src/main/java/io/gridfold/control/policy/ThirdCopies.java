package io.gridfold.control.policy;

import io.gridfold.ledger.Context;

/**
 * Holds a hurried trim back until every sound replica has saved what two others have, since one
 * that is left behind loses its copy. It stops waiting before that costs writes, and so one slow
 * machine cannot stop them. It lives for one term. Owned by the main loop.
 */
final class ThirdCopies {
  private static final double MOST_GROWTH = 1.25;

  /** A buffer that refuses writes cannot grow, so then it waits this many times {@code down}. */
  private static final int REFUSING_DOWNS = 4;

  private final Context context;

  /** A cut that two replicas of each tile had saved at that time, and some third had not. */
  private long awaitedCut;

  private long sinceNanos;
  private double sinceFill;

  ThirdCopies(Context context) {
    this.context = context;
  }

  /** How far to trim, given the cuts that two replicas have saved, and that all sound ones have. */
  long allow(long savedTwice, long savedByAll) {
    double fill = context.bufferFill();
    if (awaitedCut <= Math.max(savedByAll, context.view().trim())) {
      awaitedCut = savedTwice;
      sinceNanos = context.nowNanos();
      sinceFill = fill;
    }
    boolean costsWrites =
        fill > Math.clamp(Trimmer.THIN_FILL, sinceFill, sinceFill * MOST_GROWTH)
            || (fill > 1
                && context.nowNanos() - sinceNanos > REFUSING_DOWNS * context.tuning().downNanos());
    return costsWrites ? savedTwice : Math.min(savedTwice, savedByAll);
  }
}
