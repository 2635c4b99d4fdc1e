package io.gridfold.sim.world;

import static io.gridfold.env.Tuning.MILLIS;

import io.gridfold.env.Work;
import io.gridfold.runtime.CoreShare;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * A thread on limited cores. A task's code runs at once, and leaves a list of steps: CPU time,
 * waits for the disk, and effects such as messages. The thread then goes through those in fake
 * time.
 *
 * <p>What a task changes in memory would thus be seen before it is paid for. That matters for
 * folding and building, which take long. Their tasks are therefore stepped: they stop wherever they
 * count {@link Work}, until it is paid for. The world owns it.
 */
final class SimThread {
  /** A thread under a share looks at it after so much CPU time. */
  private static final long SLICE_NANOS = 2 * MILLIS;

  /** A stepped task is priced anew after so much. */
  private static final long STRIDE_NANOS = 50 * MILLIS;

  private sealed interface Step {}

  private record Compute(long nanos) implements Step {}

  private record Wait(long nanos) implements Step {}

  private record Effect(Runnable action) implements Step {}

  private final NodeThreads threads;
  private final SimProcess process;
  final int nice;
  private final @Nullable CoreShare share;
  private final ArrayDeque<Step> steps = new ArrayDeque<>();
  private @Nullable Coroutine coroutine;
  private Runnable onDone = () -> {};
  private long cpuNanos;

  SimThread(NodeThreads threads, int nice, @Nullable CoreShare share) {
    this.threads = threads;
    this.nice = nice;
    this.share = share;
    process = threads.process;
  }

  /** Runs a task, and goes on once the thread has paid for it. */
  void run(Runnable task, Runnable then) {
    onDone = then;
    enter(() -> Work.counting(this::onWork, task));
  }

  void runStepped(Runnable task, Runnable then) {
    onDone = then;
    Coroutine own = coroutine == null ? threads.newCoroutine() : coroutine;
    coroutine = own;
    own.load(() -> Work.counting((work, units) -> payInStrides(own, work, units), task));
    enter(own::resume);
  }

  long cpuNanos() {
    return cpuNanos;
  }

  /**
   * The task's clock jumps by as long as this would take among the threads that run now, so that
   * work can time itself. That is a guess, and the next task may see an earlier time.
   */
  void spend(long nanos, boolean timed) {
    cpuNanos += nanos;
    process.taskNanos += timed ? (long) ((double) nanos / threads.cores.rateFor(nice)) : 0;
    long before = steps.peekLast() instanceof Compute ? ((Compute) steps.removeLast()).nanos : 0;
    steps.add(new Compute(before + nanos));
  }

  void await(long nanos) {
    if (nanos > 0) {
      process.taskNanos += nanos;
      steps.add(new Wait(nanos));
    }
  }

  void defer(Runnable effect) {
    steps.add(new Effect(effect));
  }

  private void onWork(Work work, long units) {
    threads.spend(threads.costOf(work), units);
    await(threads.pageWaitNanos(work, units));
  }

  private void payInStrides(Coroutine own, Work work, long units) {
    long stride = 1 + (long) (STRIDE_NANOS / threads.warmNanos(threads.costOf(work)));
    for (long left = units; left > 0; left -= stride) {
      onWork(work, Math.min(stride, left));
      if (process.taskNanos >= SLICE_NANOS) {
        own.suspend();
      }
    }
  }

  private void enter(Runnable code) {
    threads.running = this;
    process.run(code);
    process.taskNanos = 0;
    threads.running = null;
    goOn();
  }

  private void goOn() {
    while (process.isAlive() && steps.peek() instanceof Effect effect) {
      steps.remove();
      process.run(effect.action);
    }
    if (!process.isAlive()) {
      return;
    }
    Step step = steps.poll();
    if (step instanceof Compute compute) {
      compute(compute.nanos);
    } else if (step instanceof Wait wait) {
      process.submit(wait.nanos, this::goOn);
    } else if (coroutine != null && coroutine.isUnfinished()) {
      enter(coroutine::resume);
    } else {
      onDone.run();
    }
  }

  private void compute(long nanos) {
    if (!(share instanceof CoreShare own)) {
      threads.compute(nice, nanos, this::goOn);
      return;
    }
    long sliceNanos = Math.min(nanos, SLICE_NANOS);
    if (sliceNanos < nanos) {
      steps.addFirst(new Compute(nanos - sliceNanos));
    }
    threads.compute(nice, sliceNanos, () -> pause(own, own.pay(sliceNanos)));
  }

  private void pause(CoreShare own, long untilNanos) {
    if (own.mustPause(untilNanos)) {
      process.submit(CoreShare.PAUSE_NANOS, () -> pause(own, untilNanos));
    } else {
      goOn();
    }
  }
}
