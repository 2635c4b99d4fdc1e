package io.gridfold.runtime;

import io.gridfold.env.CoreLoad;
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
import java.util.concurrent.Executor;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The real {@link QueryLoops}, which follow {@link SearchQueues}. Any thread may call. */
final class ClientLoops implements QueryLoops {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  final EventLoopGroup group;
  private final List<ClientLoop> loops = new ArrayList<>();
  private final SearchQueues searches;

  @SuppressWarnings("ThreadLocalUsage") // Tests make several in one process.
  private final ThreadLocal<@Nullable ClientLoop> own = new ThreadLocal<>();

  ClientLoops(int count, int nice) {
    searches = new SearchQueues(count, System::nanoTime, THREADS::getCurrentThreadCpuTime);
    var threads = new DefaultThreadFactory("http", true);
    group =
        new MultiThreadIoEventLoopGroup(count, threads, HalfOpenEpoll.newFactory()) {
          @Override
          protected IoEventLoop newChild(Executor starter, IoHandlerFactory io, Object... unused) {
            loops.add(new ClientLoop(this, starter, io, searches.of(loops.size())));
            return loops.getLast();
          }
        };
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
      int index = searches.nextInTurn();
      loop(index).execute(() -> task.accept(index));
    }
  }

  @Override
  public Executor loop(int index) {
    return task -> loops.get(index).execute(Fatal.guard(searches.timed(task)));
  }

  @Override
  public void queue(Runnable work) {
    if (own.get() instanceof ClientLoop loop) {
      loop.turns.add(work);
    } else {
      ClientLoop loop = loops.get(searches.nextInTurn());
      loop.turns.add(work);
      loop.execute(() -> {});
    }
  }

  @Override
  public boolean runBriefly(Runnable part) {
    return Turn.runUntil(Objects.requireNonNull(own.get()).turns::hasOverrun, part);
  }

  @Override
  public CoreLoad load() {
    return searches.load();
  }

  private final class ClientLoop extends SingleThreadIoEventLoop {
    final SearchQueues.Turns turns;

    ClientLoop(
        IoEventLoopGroup parent, Executor starter, IoHandlerFactory io, SearchQueues.Turns turns) {
      super(parent, starter, io);
      this.turns = turns;
    }

    @Override
    protected int runIo() {
      turns.beginSearches();
      while (turns.nextSearch() instanceof Runnable search) {
        Fatal.guard(search).run();
      }
      turns.beginSockets(hasTasks());
      int served = super.runIo();
      turns.endSockets();
      return served;
    }

    /** While this holds, the loop looks at its sockets without sleeping. */
    @Override
    protected boolean hasTasks() {
      return searches.hasSearches() || turns.isPolling() || super.hasTasks();
    }
  }
}
