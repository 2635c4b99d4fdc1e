package io.gridfold.consensus;

import io.gridfold.env.DiskFullException;
import io.gridfold.env.Loop;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import io.microraft.impl.task.RaftStateSummaryPublishTask;
import java.time.Clock;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The executor and clock of one start of MicroRaft. Owned by the consensus loop.
 *
 * <p>MicroRaft counts heartbeats in whole seconds, so one of its seconds is one heartbeat here. It
 * also swallows exceptions, so ours are held back from it and thrown when its task ends. From such
 * a failure on it reaches neither disk, network nor machine.
 */
final class RaftLoop implements RaftNodeExecutor {
  static final int HEARTBEATS_PER_TIMEOUT = 6;
  static final long HEARTBEAT_MILLIS = 1_000;
  static final long TIMEOUT_MILLIS = HEARTBEATS_PER_TIMEOUT * HEARTBEAT_MILLIS;

  /** What the loop tells its member. */
  interface Listener {
    void afterTask();

    /** MicroRaft has stood for election. Left to itself, it would soon raise its term again. */
    void onCandidacy();

    /** The loop has stopped, and nothing unsynced has been seen outside. */
    void onDiskFull();
  }

  private final Loop loop;
  private final long heartbeatNanos;
  private final Listener listener;
  private long readAtNanos;
  private long runningNanos;
  private boolean inTask;
  private boolean stopped;
  private @Nullable Throwable failure;

  RaftLoop(Loop loop, long heartbeatNanos, Listener listener) {
    this.loop = loop;
    this.heartbeatNanos = heartbeatNanos;
    this.listener = listener;
    readAtNanos = loop.nanoTime();
  }

  /**
   * MicroRaft's time, which starts one time-out after zero. A stall of this loop counts as two
   * heartbeats at most: after a pause the peers' messages are waiting, and the silence was ours.
   */
  long millis() {
    long now = loop.nanoTime();
    runningNanos += Math.min(now - readAtNanos, 2 * heartbeatNanos);
    readAtNanos = now;
    return TIMEOUT_MILLIS + runningNanos / (heartbeatNanos / HEARTBEAT_MILLIS);
  }

  Clock clock() {
    InstantSource source = () -> Instant.ofEpochMilli(millis());
    return source.withZone(ZoneOffset.UTC);
  }

  /** Runs the task at once. Only code that is already on the consensus loop calls this. */
  @Override
  public void execute(Runnable task) {
    if (stopped) {
      return;
    }
    if (inTask) {
      task.run();
      return;
    }
    inTask = true;
    callBack(task);
    callBack(listener::afterTask);
    inTask = false;
    if (failure != null) {
      stop();
      if (!(failure instanceof DiskFullException)) {
        throw new IllegalStateException("the ledger cannot go on: " + failure, failure);
      }
      listener.onDiskFull();
    }
  }

  @Override
  public void submit(Runnable task) {
    loop.execute(() -> execute(task));
  }

  @Override
  public void schedule(Runnable task, long delay, TimeUnit unit) {
    if (task instanceof LeaderElectionTimeoutTask) {
      listener.onCandidacy();
    } else if (!(task instanceof RaftStateSummaryPublishTask)) {
      after(unit.toMillis(delay), task);
    }
  }

  /** Runs a task after a delay in MicroRaft's time. */
  void after(long millis, Runnable task) {
    loop.schedule(millis * heartbeatNanos / HEARTBEAT_MILLIS, () -> execute(task));
  }

  /** Runs our code beneath MicroRaft's, unless something has already failed. */
  void callBack(Runnable code) {
    if (failure == null && !stopped) {
      try {
        code.run();
      } catch (RuntimeException | Error thrown) {
        failure = failure == null ? thrown : failure;
      }
    }
  }

  /** Drops every task from now on, which ends the timers too. */
  void stop() {
    stopped = true;
  }
}
