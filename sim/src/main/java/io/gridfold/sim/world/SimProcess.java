package io.gridfold.sim.world;

import io.gridfold.env.Env;
import io.gridfold.env.NameTakenException;
import io.gridfold.env.QueryLoops;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** One run of a host's program, from its start to its crash. The world owns it. */
final class SimProcess {
  private static final long MICROS = 1_000;

  /** A kind of effect on the outside. Each counts as one of the kinds before it too. */
  enum Step {
    ANY,
    DISK,
    SYNC
  }

  /** Unwinds a task whose process has ended. */
  private static final class Killed extends Error {
    Killed() {
      super("the process was killed", null, false, false);
    }
  }

  /** Unwinds a search that was not brief. */
  private static final class Overrun extends RuntimeException {
    Overrun() {
      super(null, null, false, false);
    }
  }

  final Host host;
  final World world;
  final Executors executors;

  /** Null unless the world has {@link Hardware}. */
  final @Nullable NodeThreads threads;

  final SimNetwork.Port port;
  int openFiles;
  boolean heavyPoolHangs;
  private final List<Runnable> heldByPause = new ArrayList<>();
  private long clockStartNanos;
  private final double clockRate;
  private boolean paused;
  private boolean inPoolTask;

  private boolean inBriefSearch;

  private long coreFreeAtNanos;
  final SyncQueue syncs = new SyncQueue();

  /** How long it is until the running pool task has done the work that it was charged. */
  long taskNanos;

  private int stepsToCrash;
  private Step counted = Step.ANY;
  private Runnable crash = () -> {};

  SimProcess(Host host) {
    this.host = host;
    world = host.world;
    clockRate = host.clockRate;
    clockStartNanos = world.random().nextLong(1L << 50);
    threads = world.hardware == null ? null : new NodeThreads(this, world.hardware);
    executors = threads == null ? unlimitedExecutors() : threads.executors;
    port = world.network().open(this);
  }

  /** Tasks begin after a random delay, and take no time unless they are charged. */
  private Executors unlimitedExecutors() {
    return new Executors(
        new SimLoop(this),
        new SimLoop(this),
        pool(100 * MICROS),
        pool(100 * MICROS),
        pool(1_000 * MICROS),
        pool(100 * MICROS),
        pool(5_000 * MICROS),
        pool(1_500 * MICROS),
        new SimQueryLoops(this));
  }

  Env env() {
    return new Env(
        executors.loop(),
        executors.consensusLoop(),
        executors.foreground(),
        executors.folding(),
        task -> {
          if (!heavyPoolHangs) {
            executors.heavy().execute(task);
          }
        },
        executors.catchUp(),
        executors.background(),
        executors.io(),
        port,
        new ProcessDisk(this),
        new ProcessVoucher(this),
        new SplittableRandom(world.random().nextLong()),
        () -> Instant.ofEpochMilli(world.nowMillis() + host.wallSkewMillis),
        world.meters(),
        executors.queryLoops());
  }

  /** Runs part of a search, and says whether what it was charged was brief. */
  boolean runBriefly(Runnable part) {
    inBriefSearch = true;
    try {
      part.run();
      return true;
    } catch (Overrun overrun) {
      return false;
    } finally {
      inBriefSearch = false;
    }
  }

  private Executor pool(long usualNanos) {
    return task ->
        submit(taskNanos + delayNanos(usualNanos, host.stallNanos), () -> runOnPool(task));
  }

  private void runOnPool(Runnable task) {
    inPoolTask = true;
    run(task);
    inPoolTask = false;
    taskNanos = 0;
  }

  /** Queues work for the one core that does it, and says how long it is until that is done. */
  long queueWork(long nanos) {
    coreFreeAtNanos = Math.max(coreFreeAtNanos, world.nowNanos()) + nanos;
    return coreFreeAtNanos - world.nowNanos();
  }

  void charge(long nanos) {
    if (inPoolTask) {
      taskNanos = queueWork(nanos);
    } else if (inBriefSearch) {
      taskNanos = Math.min(taskNanos + nanos, QueryLoops.BRIEF_NANOS);
      if (taskNanos == QueryLoops.BRIEF_NANOS) {
        throw new Overrun();
      }
    }
  }

  void awaitSync() {
    if (threads != null) {
      threads.awaitSync();
    } else if (host.syncNanos > 0) {
      long atNanos = world.nowNanos() + taskNanos;
      long endNanos =
          host.syncsTakeTurns
              ? syncs.sync(atNanos, host.syncNanos)
              : syncs.book(atNanos, host.syncNanos);
      taskNanos = endNanos - world.nowNanos();
    }
  }

  long delayNanos(long usualNanos, long stallNanos) {
    return 1
        + world.random().nextLong(world.chance(host.stallChance) ? stallNanos + 1 : usualNanos);
  }

  /** Runs the action after the delay and after any pause, unless the process has ended. */
  void submit(long delayNanos, Runnable action) {
    if (isAlive()) {
      world.after(delayNanos, () -> proceed(action));
    }
  }

  /** Runs the action now or after the pause, unless the process has ended. */
  void proceed(Runnable action) {
    if (paused) {
      heldByPause.add(action);
    } else if (isAlive()) {
      action.run();
    }
  }

  /** Runs the program's code. Only an injected failure may escape it, and that stops the node. */
  void run(Runnable task) {
    Host outer = world.active;
    world.active = host;
    try {
      task.run();
    } catch (RuntimeException | Error thrown) {
      if (isAlive() && (SimDisk.isInjected(thrown) || host.disk().takeStop(thrown))) {
        host.crash();
      } else if (isAlive() && thrown instanceof NameTakenException && hasNamesake()) {
        host.crash();
      } else if (isAlive()) {
        world.fail(new AssertionError("a task on " + host + " threw " + thrown, thrown));
      }
    } finally {
      syncs.endTask();
      world.active = outer;
    }
  }

  private boolean hasNamesake() {
    return world.hosts().stream().filter(other -> other.id().equals(host.id())).count() > 1;
  }

  @SuppressWarnings("ReferenceEquality")
  boolean isAlive() {
    return host.process == this;
  }

  void arm(int steps, Step kind, Runnable how) {
    stepsToCrash = steps;
    counted = kind;
    crash = how;
  }

  /** Comes before each effect on the outside, and lets none through once the process has ended. */
  void step(Step kind) {
    if (isAlive() && stepsToCrash > 0 && kind.compareTo(counted) >= 0 && --stepsToCrash == 0) {
      crash.run();
    }
    if (!isAlive()) {
      throw new Killed();
    }
  }

  void setClockBack(long nanos) {
    clockStartNanos -= (long) (nanos * clockRate);
  }

  long nanoTime() {
    return clockStartNanos + (long) ((world.nowNanos() + taskNanos) * clockRate);
  }

  /** The true time in which this process's clock advances by at least so much. */
  long trueNanos(long nanos) {
    return (long) (Math.clamp(nanos, 0, 1L << 60) / clockRate) + 3;
  }

  boolean isPaused() {
    return paused;
  }

  void pause() {
    paused = true;
  }

  void resume() {
    paused = false;
    heldByPause.forEach(action -> submit(world.random().nextLong(100 * MICROS), action));
    heldByPause.clear();
  }
}
