package io.gridfold.ledger;

import io.gridfold.env.Pacer;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.cut.LedgerView;

/**
 * Paces a task in step with the cuts. Every stream's writer makes its chunk a little after it has
 * seen a cut, so all report together and the leader cuts at once. A write then waits for one beat,
 * and not for a chunk's gap and a cut's gap in series. Owned by the main loop.
 */
public final class Beat {
  /** The time between the batches of a gateway under load, and so between cuts. */
  public static final long LOADED_NANOS = 20 * Tuning.MILLIS;

  private final Context context;
  private final Runnable task;
  private final Pacer looker;
  private final Linger linger;
  private long ranAtNanos;
  private long ranAtCut = -1;
  private long waitNanos;

  public Beat(Context context, Runnable task) {
    this.context = context;
    this.task = task;
    ranAtNanos = context.nowNanos();
    linger = new Linger(ranAtNanos);
    looker = new Pacer(context.loop(), () -> waitNanos, this::look);
  }

  /** Takes a batch that a gateway under load has sent, as the others are sending theirs. */
  public void linger() {
    linger.onArrival(context.nowNanos());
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
    long now = context.nowNanos();
    long sinceRun = now - ranAtNanos;
    if (ranAtCut < 0) {
      return 0;
    }

    long rest = view.cut() > ranAtCut ? gap / 4 - context.feed().nanosSinceCut() : gap / 4;
    return linger.delay(now + Math.clamp(rest, gap / 2 - sinceRun, 2 * gap - sinceRun)) - now;
  }
}
