package io.gridfold.env;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Runs one task on a loop when asked, once for any number of askings. Owned by that loop. */
public final class Pacer {
  private final Loop loop;
  private final LongSupplier gapNanos;
  private final Runnable task;
  private BooleanSupplier callOff = () -> false;
  private boolean scheduled;
  private boolean hasRun;
  private long ranAtNanos;

  public Pacer(Loop loop, LongSupplier gapNanos, Runnable task) {
    this.loop = loop;
    this.gapNanos = gapNanos;
    this.task = task;
  }

  /** Runs the task as soon as the gap has passed since its last run. */
  public void soon() {
    if (!scheduled) {
      runIn(hasRun ? ranAtNanos + gapNanos.getAsLong() - loop.nanoTime() : 0);
    }
  }

  /** Runs the task one gap from now, unless a run is already due. */
  public void later() {
    if (!scheduled) {
      runIn(gapNanos.getAsLong());
    }
  }

  /** Says that a run that is due would find nothing to do. It may take place all the same. */
  public void callOff() {
    scheduled = scheduled && !callOff.getAsBoolean();
  }

  private void runIn(long delayNanos) {
    scheduled = true;
    callOff = () -> false;
    if (delayNanos <= 0) {
      loop.execute(this::run);
    } else {
      callOff = loop.scheduleUnlessCalledOff(delayNanos, this::run);
    }
  }

  private void run() {
    scheduled = false;
    hasRun = true;
    ranAtNanos = loop.nanoTime();
    task.run();
  }
}
