package io.gridfold.runtime;

import static io.gridfold.env.QueryLoops.BRIEF_NANOS;
import static io.gridfold.env.Tuning.MILLIS;

import io.gridfold.env.CoreLoad;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * How the threads for small searches divide their work, on real threads and in the simulation.
 * Waking a thread costs a tenth of a search. So one that is awake takes the next few, unless it is
 * held up, and hands their answers over together. Any thread may call.
 */
public final class SearchQueue {
  /** A thread that has begun no search for so long is held up, and answers wait no longer. */
  private static final long TURN_NANOS = MILLIS;

  private static final int SEARCHES_A_TURN = 3;

  private record Search(Runnable work, long queuedAtNanos) {}

  private final LongSupplier clock;
  private final LongSupplier cpuClock;
  private final CoreLoad load;
  private final ArrayDeque<Search> searches = new ArrayDeque<>();
  private final List<Worker> awake = new ArrayList<>();

  /** The last to fall asleep is woken first, since its cache is warmest. */
  private final ArrayDeque<Worker> asleep = new ArrayDeque<>();

  /** The CPU clock is that of the calling thread. */
  public SearchQueue(LongSupplier clock, LongSupplier cpuClock) {
    this.clock = clock;
    this.cpuClock = cpuClock;
    load = new CoreLoad(clock, cpuClock);
  }

  /**
   * Adds a thread. It sleeps until {@code wake} runs, and then takes searches until none is left.
   */
  public synchronized Worker addWorker(Runnable wake) {
    asleep.add(new Worker(wake));
    return asleep.getLast();
  }

  public CoreLoad load() {
    return load;
  }

  public void add(Runnable work) {
    long now = clock.getAsLong();
    Worker helper;
    synchronized (this) {
      searches.add(new Search(work, now));
      helper = helperIfNeeded(now);
    }
    wake(helper);
  }

  private @Nullable Worker helperIfNeeded(long now) {
    int inHand = 0;
    for (Worker worker : awake) {
      inHand += now - worker.startedAtNanos < TURN_NANOS ? SEARCHES_A_TURN : 0;
    }
    if (searches.size() <= inHand || !(asleep.pollLast() instanceof Worker helper)) {
      return null;
    }
    helper.startedAtNanos = now;
    awake.add(helper);
    return helper;
  }

  private static void wake(@Nullable Worker helper) {
    if (helper != null) {
      helper.wake.run();
    }
  }

  /** One thread's turns. Only that thread calls. */
  public final class Worker {
    private final Runnable wake;
    private final List<Runnable> answers = new ArrayList<>();
    private long firstAnswerAtNanos;
    private long startedAtNanos;
    private long checkedAtNanos;

    /** The thread's CPU time when the search was first checked, or 0. */
    private long cpuMarkNanos;

    private Worker(Runnable wake) {
      this.wake = wake;
    }

    /** What to run now, or null if the thread must sleep. */
    public @Nullable Runnable next() {
      long now = clock.getAsLong();
      Search search;
      Worker helper;
      synchronized (SearchQueue.this) {
        if (!answers.isEmpty() && (searches.isEmpty() || now - firstAnswerAtNanos >= TURN_NANOS)) {
          return this::handOverAll;
        }
        search = searches.poll();
        if (search == null) {
          awake.remove(this);
          asleep.add(this);
          return null;
        }
        startedAtNanos = now;
        helper = helperIfNeeded(now);
      }
      wake(helper);
      load.onBegin(search.queuedAtNanos, now);
      checkedAtNanos = now;
      cpuMarkNanos = 0;
      return search.work;
    }

    private void handOverAll() {
      answers.forEach(Runnable::run);
      answers.clear();
    }

    public void handOver(Runnable answer) {
      if (answers.isEmpty()) {
        firstAnswerAtNanos = startedAtNanos;
      }
      answers.add(answer);
    }

    /**
     * Whether the running search is no longer brief. Time without a core does not count, or a node
     * that is short of cores would do its searches twice. A search that waits far longer than that
     * is probably reading the disk.
     */
    public boolean hasOverrun() {
      long now = clock.getAsLong();
      if (now - checkedAtNanos < TURN_NANOS) {
        return false;
      }
      checkedAtNanos = now;
      Worker helper;
      synchronized (SearchQueue.this) {
        helper = helperIfNeeded(now);
      }
      wake(helper);
      long cpuNanos = cpuClock.getAsLong();
      cpuMarkNanos = cpuMarkNanos == 0 ? cpuNanos : cpuMarkNanos;
      return cpuNanos - cpuMarkNanos > BRIEF_NANOS || now - startedAtNanos > 20 * BRIEF_NANOS;
    }
  }
}
