package io.gridfold.runtime;

import static io.gridfold.env.Tuning.MILLIS;

import io.gridfold.env.QueryLoops;
import io.gridfold.env.Turn;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The real {@link QueryLoops}. Each serves its ready sockets, then searches for a short turn, and
 * so on. One takes another's searches when it has none, or when those have waited a turn longer. So
 * a few busy connections use all the cores, and a loop that the kernel starves builds no queue of
 * its own. Any thread may call.
 */
final class ClientLoops implements QueryLoops {
  /** A turn's replies are printed and sent together, while that code is in the cache. */
  private static final long TURN_NANOS = MILLIS;

  /** A search that has waited this long makes the node crowded for a while. */
  private static final long CROWDED_NANOS = 2 * MILLIS;

  private static final long CROWDED_FOR_NANOS = 10 * MILLIS;

  /** A loop that spends longer on its sockets, twice in a row, is swamped. */
  private static final long LONG_NANOS = 250 * MILLIS;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private record Search(Runnable work, long queuedAtNanos) {}

  final EventLoopGroup group;
  private final List<ClientLoop> loops = new ArrayList<>();

  @SuppressWarnings("ThreadLocalUsage") // Tests make several in one process.
  private final ThreadLocal<@Nullable ClientLoop> own = new ThreadLocal<>();

  private final AtomicInteger turn = new AtomicInteger();
  private volatile long crowdedUntilNanos = System.nanoTime();

  ClientLoops(int count, int nice) {
    var threads = new DefaultThreadFactory("http", true);
    group =
        new MultiThreadIoEventLoopGroup(count, threads, HalfOpenEpoll.newFactory()) {
          @Override
          protected IoEventLoop newChild(Executor starter, IoHandlerFactory io, Object... unused) {
            return new ClientLoop(this, starter, io);
          }
        };
    group.forEach(loop -> loops.add((ClientLoop) loop));
    for (ClientLoop loop : loops) {
      loop.execute(() -> {
        Nice.set(nice);
        own.set(loop);
      });
    }
  }

  @Override
  public int count() {
    return loops.size();
  }

  @Override
  public void enter(IntConsumer task) {
    if (own.get() instanceof ClientLoop loop) {
      task.accept(loops.indexOf(loop));
    } else {
      int index = nextInTurn();
      loop(index).execute(() -> task.accept(index));
    }
  }

  @Override
  public Executor loop(int index) {
    return task -> loops.get(index).execute(Fatal.guard(task));
  }

  @Override
  public void queue(Runnable work) {
    var search = new Search(work, System.nanoTime());
    if (own.get() instanceof ClientLoop loop) {
      loop.searches.add(search);
    } else {
      ClientLoop loop = loops.get(nextInTurn());
      loop.searches.add(search);
      loop.execute(() -> {});
    }
  }

  private int nextInTurn() {
    return Math.floorMod(turn.getAndIncrement(), loops.size());
  }

  @Override
  public boolean runBriefly(Runnable part) {
    return Turn.runUntil(Objects.requireNonNull(own.get())::hasOverrun, part);
  }

  @Override
  public boolean isCrowded() {
    return System.nanoTime() - crowdedUntilNanos < 0;
  }

  @Override
  public boolean isSwamped() {
    return own.get() instanceof ClientLoop loop
        && loop.polling
        && loop.socketsNanos > LONG_NANOS
        && System.nanoTime() - loop.socketsAtNanos > LONG_NANOS;
  }

  /** Its own thread owns the plain fields. */
  private final class ClientLoop extends SingleThreadIoEventLoop {
    final Queue<Search> searches = new ConcurrentLinkedQueue<>();

    /** The loop whose queue it last looked at. */
    private int neighbour;

    private boolean polling;
    private long socketsAtNanos;

    /** How long it last spent on its sockets while other work waited. Searches get as long. */
    private long socketsNanos;

    private long startedAtNanos;
    private long checkedAtNanos;

    /** The thread's CPU time when the search was first checked, or 0. */
    private long cpuMarkNanos;

    ClientLoop(IoEventLoopGroup parent, Executor starter, IoHandlerFactory io) {
      super(parent, starter, io);
    }

    @Override
    protected int runIo() {
      long now = System.nanoTime();
      long untilNanos = now + Math.clamp(socketsNanos, TURN_NANOS, LONG_NANOS / 5);
      while (now - untilNanos < 0 && take() instanceof Search search) {
        if (now - search.queuedAtNanos > CROWDED_NANOS) {
          crowdedUntilNanos = now + CROWDED_FOR_NANOS;
        }
        startedAtNanos = now;
        checkedAtNanos = now;
        cpuMarkNanos = 0;
        Fatal.guard(search.work).run();
        now = System.nanoTime();
      }
      // With nothing to do it sleeps in there, which is no work on sockets.
      polling = hasTasks();
      socketsAtNanos = now;
      int served = super.runIo();
      socketsNanos = polling ? System.nanoTime() - now : 0;
      polling = false;
      return served;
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

    /** While this holds, the loop looks at its sockets without sleeping. */
    @Override
    protected boolean hasTasks() {
      for (ClientLoop loop : loops) {
        if (!loop.searches.isEmpty()) {
          return true;
        }
      }
      return polling || super.hasTasks();
    }

    /**
     * Time without a core does not count, or a node that is short of cores would do its searches
     * twice. A search that waits far longer than that is probably reading the disk.
     */
    boolean hasOverrun() {
      long now = System.nanoTime();
      if (now - checkedAtNanos < MILLIS) {
        return false;
      }
      checkedAtNanos = now;
      long cpuNanos = THREADS.getCurrentThreadCpuTime();
      cpuMarkNanos = cpuMarkNanos == 0 ? cpuNanos : cpuMarkNanos;
      return cpuNanos - cpuMarkNanos > BRIEF_NANOS || now - startedAtNanos > 20 * BRIEF_NANOS;
    }
  }
}
