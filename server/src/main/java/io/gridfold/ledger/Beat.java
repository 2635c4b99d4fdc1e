package io.gridfold.ledger;

import io.gridfold.env.Pacer;

/**
 * Paces a task in step with the cuts. In a large cluster every stream's writer makes its chunk a
 * little after it has seen a cut, so all report together and the leader cuts at once. A write then
 * waits for one beat, and not for a chunk's gap and a cut's gap in series. Owned by the main loop.
 */
public final class Beat {
  private final Context context;
  private final Runnable task;
  private final Pacer looker;
  private long ranAtNanos;
  private long ranAtCut = -1;
  private long waitNanos;

  public Beat(Context context, Runnable task) {
    this.context = context;
    this.task = task;
    ranAtNanos = context.nowNanos();
    looker = new Pacer(context.loop(), () -> waitNanos, this::look);
  }

  /** Runs the task at the next beat, once for any number of askings. */
  public void soon() {
    waitNanos = nanosUntilDue();
    looker.later();
  }

  private void look() {
    if (nanosUntilDue() > 0) {
      soon();
    } else {
      ranAtNanos = context.nowNanos();
      ranAtCut = context.view().cut();
      task.run();
    }
  }

  /** Until it is due, or until a cut that came now would make it so. */
  private long nanosUntilDue() {
    LedgerView view = context.view();
    long gap = view.cutGapNanos();
    long sinceRun = context.nowNanos() - ranAtNanos;
    if (ranAtCut < 0) {
      return 0;
    }
    if (!view.hasBeat()) {
      return gap - sinceRun;
    }
    long rest = view.cut() > ranAtCut ? gap / 4 - context.feed().nanosSinceCut() : gap / 4;
    return Math.min(Math.max(rest, gap / 2 - sinceRun), 2 * gap - sinceRun);
  }
}
