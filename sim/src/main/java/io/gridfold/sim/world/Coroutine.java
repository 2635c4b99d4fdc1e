package io.gridfold.sim.world;

import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks that can stop halfway while fake time passes. It has a real thread for their stack,
 * but that and the world's thread never run at once, so the seed still decides everything.
 */
final class Coroutine {
  /** Unwinds a task when the run is over. */
  private static final class Closed extends Error {
    Closed() {
      super(null, null, false, false);
    }
  }

  private final Semaphore itsTurn = new Semaphore(0);
  private final Semaphore worldsTurn = new Semaphore(0);
  private @Nullable Runnable task;
  private @Nullable Throwable thrown;
  private boolean closed;

  Coroutine() {
    Thread.ofPlatform().name("coroutine").daemon().start(this::serve);
  }

  /** Gives it a task, which {@link #resume} then begins. */
  void load(Runnable next) {
    task = next;
  }

  /** Runs the task until it suspends itself or ends, and throws what it throws. */
  void resume() {
    handOver();
    Throwable failure = thrown;
    thrown = null;
    if (failure instanceof Error error) {
      throw error;
    }
    if (failure instanceof RuntimeException exception) {
      throw exception;
    }
  }

  boolean isUnfinished() {
    return task != null;
  }

  /** For the task: returns once it is resumed. */
  void suspend() {
    if (!closed) {
      worldsTurn.release();
      itsTurn.acquireUninterruptibly();
    }
    if (closed) {
      throw new Closed();
    }
  }

  void close() {
    closed = true;
    handOver();
  }

  private void handOver() {
    itsTurn.release();
    worldsTurn.acquireUninterruptibly();
  }

  private void serve() {
    for (boolean over = false; !over; worldsTurn.release()) {
      itsTurn.acquireUninterruptibly();
      try {
        if (!closed && task != null) {
          task.run();
        }
      } catch (RuntimeException | Error failure) {
        thrown = failure;
      }
      task = null;
      over = closed;
    }
  }
}
