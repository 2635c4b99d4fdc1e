package io.gridfold.sim.world;

import io.gridfold.env.Loop;
import java.util.ArrayDeque;
import java.util.TreeMap;

/** Runs tasks in the order given, with a short random gap before each. The world owns it. */
final class SimLoop implements Loop {
  private static final long USUAL_GAP_NANOS = 20_000;

  private final SimProcess process;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();

  /** By when each is due. A pause shuffles their events, so each event takes the earliest. */
  private final TreeMap<Long, ArrayDeque<Runnable>> heldUp = new TreeMap<>();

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
      heldUp
          .computeIfAbsent(process.world.nowNanos() + process.taskNanos, _ -> new ArrayDeque<>())
          .add(task);
      deliver(process.taskNanos, this::runEarliestHeldUp);
      return;
    }
    if (heldUp.headMap(process.world.nowNanos()).isEmpty()) {
      tasks.add(task);
    } else {
      heldUp.computeIfAbsent(process.world.nowNanos(), _ -> new ArrayDeque<>()).add(task);
      tasks.add(this::runEarliestHeldUp);
    }
    if (!awake) {
      awake = true;
      runNextLater();
    }
  }

  private void runEarliestHeldUp() {
    ArrayDeque<Runnable> earliest = heldUp.firstEntry().getValue();
    Runnable task = earliest.remove();
    if (earliest.isEmpty()) {
      heldUp.pollFirstEntry();
    }
    task.run();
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
