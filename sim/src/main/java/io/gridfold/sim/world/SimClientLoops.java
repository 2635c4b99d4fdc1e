package io.gridfold.sim.world;

import io.gridfold.env.CoreLoad;
import io.gridfold.env.QueryLoops;
import io.gridfold.env.Turn;
import io.gridfold.runtime.SearchQueues;
import io.gridfold.runtime.SharePolicy;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Query loops on limited cores, which follow the real {@link SearchQueues}. The world owns it. */
final class SimClientLoops implements QueryLoops {
  private final NodeThreads threads;
  private final SearchQueues searches;
  private final List<ClientLoop> loops;
  private @Nullable ClientLoop own;
  private int connections;

  SimClientLoops(NodeThreads threads, int count) {
    this.threads = threads;
    searches =
        new SearchQueues(
            count,
            threads.process::nanoTime,
            () -> Objects.requireNonNull(threads.running).cpuNanos());
    loops = IntStream.range(0, count).mapToObj(ClientLoop::new).toList();
  }

  /** Has the next loop in turn read a request, and gives the task that loop. */
  void onSocket(Consumer<Executor> read) {
    ClientLoop loop = loops.get(connections++ % loops.size());
    loop.sockets.add(() -> read.accept(loop));
    loop.wake();
  }

  @Override
  public int count() {
    return loops.size();
  }

  @Override
  public void enter(IntConsumer task) {
    if (own != null) {
      task.accept(own.index);
    } else {
      int index = searches.nextInTurn();
      loop(index).execute(() -> task.accept(index));
    }
  }

  @Override
  public Executor loop(int index) {
    return task -> threads.emit(() -> loops.get(index).add(searches.timed(task)));
  }

  @Override
  public void queue(Runnable search) {
    ClientLoop loop = own != null ? own : loops.get(searches.nextInTurn());
    threads.emit(() -> {
      loop.turns.add(search);
      loop.wake();
    });
  }

  @Override
  public boolean runBriefly(Runnable part) {
    return Turn.runUntil(own().turns::hasOverrun, part);
  }

  @Override
  public CoreLoad load() {
    return searches.load();
  }

  private ClientLoop own() {
    return Objects.requireNonNull(own);
  }

  /** Goes round its searches, its sockets and its tasks, as the real loop does. */
  private final class ClientLoop implements Executor {
    final int index;
    final SimThread thread = new SimThread(threads, SharePolicy.NICE, null);
    final SearchQueues.Turns turns;
    final ArrayDeque<Runnable> sockets = new ArrayDeque<>();
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private boolean awake;

    ClientLoop(int index) {
      this.index = index;
      turns = searches.of(index);
    }

    @Override
    public void execute(Runnable task) {
      threads.emit(() -> add(task));
    }

    void add(Runnable task) {
      tasks.add(task);
      wake();
    }

    void wake() {
      if (!awake) {
        awake = true;
        threads.wake(thread, () -> serveSockets(false));
      }
    }

    private void search() {
      if (turns.nextSearch() instanceof Runnable search) {
        run(search, this::search);
      } else {
        serveSockets(hasTasks());
      }
    }

    private void serveSockets(boolean polling) {
      turns.beginSockets(polling);
      runFirst(
          sockets.size(),
          sockets,
          () -> {
            turns.endSockets();
            runFirst(tasks.size(), tasks, this::endRound);
          });
    }

    private void endRound() {
      awake = hasTasks() || !sockets.isEmpty();
      if (awake) {
        turns.beginSearches();
        search();
      }
    }

    private boolean hasTasks() {
      return searches.hasSearches() || !tasks.isEmpty();
    }

    private void runFirst(int count, ArrayDeque<Runnable> queue, Runnable then) {
      if (count == 0) {
        then.run();
      } else {
        run(queue.remove(), () -> runFirst(count - 1, queue, then));
      }
    }

    private void run(Runnable task, Runnable then) {
      thread.run(
          () -> {
            own = this;
            try {
              threads.spend(Cost.CLIENT_TASK, 1);
              task.run();
            } finally {
              own = null;
            }
          },
          then);
    }
  }
}
