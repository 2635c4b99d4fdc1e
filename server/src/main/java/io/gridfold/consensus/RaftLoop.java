package io.gridfold.consensus;

import io.gridfold.env.DiskFullException;
import io.gridfold.env.Loop;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import io.microraft.impl.task.PreVoteTimeoutTask;
import io.microraft.impl.task.RaftNodeStatusAwareTask;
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
 * also swallows exceptions, so ours and its own are held back and thrown when its task ends. From
 * such a failure on it reaches neither disk, network nor machine.
 */
final class RaftLoop implements RaftNodeExecutor {
  static final int HEARTBEATS_PER_TIMEOUT = 6;
  static final long HEARTBEAT_MILLIS = 1_000;
  static final long TIMEOUT_MILLIS = HEARTBEATS_PER_TIMEOUT * HEARTBEAT_MILLIS;

  /** How long a member waits for votes or pre-votes before it asks again. */
  static final long BALLOT_MILLIS = 2 * HEARTBEAT_MILLIS;

  /** What the loop tells its member. */
  interface Listener {
    /** Whether MicroRaft has started, and has not terminated. */
    boolean isRunning();

    void afterTask();

    /** MicroRaft has stood for election. Left to itself, it would soon raise its term again. */
    void onCandidacy();

    /** MicroRaft has taken the last step of asking for votes or pre-votes. */
    void onBallotBegun();

    /** The loop has stopped, and nothing unsynced has been seen outside. */
    void onDiskFull();
  }

  private final Loop loop;
  private final long heartbeatNanos;
  private final ElectionTimeout electionTimeout;
  private final Listener listener;
  private long readAtNanos;
  private long taskBeganNanos;
  private long runningNanos;
  private long patientNanos;
  private boolean inTask;
  private boolean stopped;
  private @Nullable Throwable failure;

  RaftLoop(Loop loop, long heartbeatNanos, ElectionTimeout electionTimeout, Listener listener) {
    this.loop = loop;
    this.heartbeatNanos = heartbeatNanos;
    this.electionTimeout = electionTimeout;
    this.listener = listener;
    readAtNanos = loop.nanoTime();
  }

  /**
   * The time in MicroRaft's units, which starts one time-out after zero. A stall of this loop
   * counts as two heartbeats at most: after a pause the peers' messages are waiting, and the
   * silence was ours.
   */
  long millis() {
    advance();
    return toMillis(runningNanos);
  }

  /**
   * The time by which MicroRaft judges silence. Its time-out is fixed, so this runs slower the more
   * {@link ElectionTimeout} there is. Timers, and so heartbeats, keep their pace.
   */
  long timeoutClockMillis() {
    advance();
    return toMillis(patientNanos);
  }

  /** How long the present task has taken with its syncs, in MicroRaft's units. */
  long taskMillis() {
    return (loop.nanoTime() - taskBeganNanos) / (heartbeatNanos / HEARTBEAT_MILLIS);
  }

  /** Makes a whole time-out pass for MicroRaft, which then no longer holds to its leader. */
  void skipTimeout() {
    patientNanos += HEARTBEATS_PER_TIMEOUT * heartbeatNanos;
  }

  /** Call it at every heartbeat, or a time in which nobody reads the clock passes for a stall. */
  void advance() {
    long now = loop.nanoTime();
    long passedNanos = Math.min(now - readAtNanos, 2 * heartbeatNanos);
    runningNanos += passedNanos;
    patientNanos += (long) ((double) passedNanos / electionTimeout.timeouts());
    readAtNanos = now;
  }

  private long toMillis(long nanos) {
    return TIMEOUT_MILLIS + nanos / (heartbeatNanos / HEARTBEAT_MILLIS);
  }

  Clock clock() {
    InstantSource source = () -> Instant.ofEpochMilli(timeoutClockMillis());
    return source.withZone(ZoneOffset.UTC);
  }

  /** Runs the task at once. Only code that is already on the consensus loop calls this. */
  @Override
  public void execute(Runnable task) {
    if (stopped) {
      return;
    }
    if (inTask) {
      callBack(() -> run(task));
      return;
    }
    inTask = true;
    taskBeganNanos = loop.nanoTime();
    callBack(() -> run(task));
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

  private void run(Runnable task) {
    if (task instanceof RaftNodeStatusAwareTask quiet && listener.isRunning()) {
      RaftTasks.run(quiet);
    } else {
      task.run();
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
    if (task instanceof LeaderElectionTimeoutTask || task instanceof PreVoteTimeoutTask) {
      listener.onBallotBegun();
    }
  }

  /** Runs a task after a delay in MicroRaft's units. */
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
