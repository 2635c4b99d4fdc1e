package io.gridfold.sim.world;

import io.gridfold.env.Loop;
import java.util.ArrayDeque;

/** Runs tasks in the order given, with a short random gap before each. The world owns it. */
final class SimLoop implements Loop {
  private static final long USUAL_GAP_NANOS = 20_000;

  private final SimProcess process;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private boolean awake;
  private boolean inTask;

  SimLoop(SimProcess process) {
    this.process = process;
  }

  @Override
  public long nanoTime() {
    return process.nanoTime();
  }

  @Override
  public void execute(Runnable task) {
    if (process.taskNanos > 0) {
      deliver(process.taskNanos, task);
      return;
    }
    tasks.add(task);
    if (!awake) {
      awake = true;
      runNextLater();
    }
  }

  @Override
  public void onReadFailed(RuntimeException failure) {
    process.world.onReadFailed.accept(failure);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    deliver(process.trueNanos(delayNanos), task);
  }

  /** Queues the task after a true delay. An idle loop runs it at once, which saves an event. */
  void deliver(long delayNanos, Runnable task) {
    process.submit(
        delayNanos,
        () -> {
          tasks.add(task);
          if (!awake) {
            awake = true;
            runNext();
          }
        });
  }

  boolean isInTask() {
    return inTask;
  }

  private void runNextLater() {
    process.submit(
        process.delayNanos(USUAL_GAP_NANOS, process.host.stallNanos / 10), this::runNext);
  }

  private void runNext() {
    inTask = true;
    process.run(tasks.remove());
    inTask = false;
    long blockedNanos = process.taskNanos;
    process.taskNanos = 0;
    if (blockedNanos > 0) {
      process.submit(blockedNanos, this::goOn);
    } else {
      goOn();
    }
  }

  private void goOn() {
    awake = !tasks.isEmpty();
    if (awake) {
      runNextLater();
    }
  }
}
