package io.gridfold.runtime;

import static io.gridfold.env.QueryLoops.BRIEF_NANOS;
import static io.gridfold.env.Tuning.MILLIS;

import io.gridfold.env.CoreLoad;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How the loops for clients divide their time, on real threads and in the simulation. Each serves
 * its ready sockets, then searches for a short turn, and so on. One takes another's searches when
 * it has none, or when those have waited a turn longer. So a few busy connections use all the
 * cores, and a loop that the kernel starves builds no queue of its own. Any thread may call.
 */
public final class SearchQueues {
  /** A turn's replies are printed and sent together, while that code is in the cache. */
  private static final long TURN_NANOS = MILLIS;

  private static final long LONGEST_TURN_NANOS = 50 * MILLIS;

  private record Search(Runnable work, long queuedAtNanos) {}

  private final LongSupplier clock;
  private final LongSupplier cpuClock;
  private final List<Turns> loops;
  private final AtomicInteger turn = new AtomicInteger();
  private final CoreLoad load;

  /** The CPU clock is that of the calling thread. */
  public SearchQueues(int count, LongSupplier clock, LongSupplier cpuClock) {
    this.clock = clock;
    this.cpuClock = cpuClock;
    load = new CoreLoad(clock, cpuClock);
    loops = Stream.generate(Turns::new).limit(count).toList();
  }

  public Turns of(int loop) {
    return loops.get(loop);
  }

  /** A loop for work that comes from no loop. */
  public int nextInTurn() {
    return Math.floorMod(turn.getAndIncrement(), loops.size());
  }

  public CoreLoad load() {
    return load;
  }

  /** Makes a task that is about to be handed to a loop count its wait. */
  public Runnable timed(Runnable task) {
    long readyAtNanos = clock.getAsLong();
    return () -> {
      load.onBegin(readyAtNanos, clock.getAsLong());
      task.run();
    };
  }

  /** While this holds, a loop looks at its sockets without sleeping. */
  public boolean hasSearches() {
    for (Turns loop : loops) {
      if (!loop.searches.isEmpty()) {
        return true;
      }
    }
    return false;
  }

  /** One loop's turns. Only its own thread calls, except to add a search. */
  public final class Turns {
    private final Queue<Search> searches = new ConcurrentLinkedQueue<>();

    /** The loop whose queue it last looked at. */
    private int neighbour;

    private boolean polling;
    private long socketsAtNanos;

    /** How long it last spent on its sockets while other work waited. Searches get as long. */
    private long socketsNanos;

    private long untilNanos;
    private long startedAtNanos;
    private long checkedAtNanos;

    /** The thread's CPU time when the search was first checked, or 0. */
    private long cpuMarkNanos;

    public void add(Runnable work) {
      searches.add(new Search(work, clock.getAsLong()));
    }

    public void beginSearches() {
      untilNanos = clock.getAsLong() + Math.clamp(socketsNanos, TURN_NANOS, LONGEST_TURN_NANOS);
    }

    /** The search to run now, or null if the turn is over. */
    public @Nullable Runnable nextSearch() {
      long now = clock.getAsLong();
      if (now - untilNanos >= 0 || !(take() instanceof Search search)) {
        return null;
      }
      load.onBegin(search.queuedAtNanos, now);
      startedAtNanos = now;
      checkedAtNanos = now;
      cpuMarkNanos = 0;
      return search.work;
    }

    /** With no other work it sleeps on its sockets, which is no work on them. */
    public void beginSockets(boolean hasOtherWork) {
      polling = hasOtherWork;
      socketsAtNanos = clock.getAsLong();
    }

    public void endSockets() {
      socketsNanos = polling ? clock.getAsLong() - socketsAtNanos : 0;
      polling = false;
    }

    boolean isPolling() {
      return polling;
    }

    private @Nullable Search take() {
      neighbour = (neighbour + 1) % loops.size();
      Queue<Search> others = loops.get(neighbour).searches;
      boolean older =
          others.peek() instanceof Search theirs
              && searches.peek() instanceof Search mine
              && mine.queuedAtNanos - theirs.queuedAtNanos > TURN_NANOS;
      Search search = (older ? others : searches).poll();
      for (int i = 0; search == null && i < loops.size(); i++) {
        search = loops.get(i).searches.poll();
      }
      return search;
    }

    /**
     * Whether the running search is no longer brief. Time without a core does not count, or a node
     * that is short of cores would do its searches twice. A search that waits far longer than that
     * is probably reading the disk.
     */
    public boolean hasOverrun() {
      long now = clock.getAsLong();
      if (now - checkedAtNanos < MILLIS) {
        return false;
      }
      checkedAtNanos = now;
      long cpuNanos = cpuClock.getAsLong();
      cpuMarkNanos = cpuMarkNanos == 0 ? cpuNanos : cpuMarkNanos;
      return cpuNanos - cpuMarkNanos > BRIEF_NANOS || now - startedAtNanos > 20 * BRIEF_NANOS;
    }
  }
}
