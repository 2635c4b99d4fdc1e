package io.gridfold.http.query;

import static io.gridfold.admission.QueryGate.TARGET_NANOS;

import java.util.concurrent.Executor;

/**
 * Tells whether queries pile up in front of one event loop, in its sockets and in their clients. No
 * gate sees that line, and it makes every answer late. It shrinks only if the loop refuses more,
 * since an answer costs several refusals. See journal/the-line-before-the-sockets.md. The loop owns
 * it.
 */
final class LoopBacklog {
  /** A loop that keeps up soon has a round with no more queries than this. */
  static final int FEW = 64;

  /** Clients that retry at once keep a loop behind for good, and must still get answers. */
  static final int KEPT_ONE_IN = 16;

  private final Executor loop;
  private final Runnable endRound = this::endRound;
  private int inRound;
  private int whileBehind;
  private boolean lastWasFew = true;

  /** When the first round began since the last that had few. */
  private long sinceNanos;

  /** The loop runs its tasks once it has read all the sockets that were ready. */
  LoopBacklog(Executor loop) {
    this.loop = loop;
  }

  /** Counts a query, and says whether the loop must refuse it to catch up. */
  boolean isExcess(long nowNanos) {
    if (inRound++ == 0) {
      sinceNanos = lastWasFew ? nowNanos : sinceNanos;
      loop.execute(endRound);
    }
    return nowNanos - sinceNanos > TARGET_NANOS && !lastWasFew && ++whileBehind % KEPT_ONE_IN != 0;
  }

  private void endRound() {
    lastWasFew = inRound <= FEW;
    inRound = 0;
  }
}
