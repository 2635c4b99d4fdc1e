package io.gridfold.admission;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Hands clients' work to a pool, a few tasks at a time, so that the pool's other users never wait
 * behind a crowd. The rest wait here, where the {@link Sharer#groups} take turns at each level. Any
 * thread may call.
 */
public final class FairWork {
  /** A group with tasks that wait: its members, the next first, or a client's own tasks. */
  private static final class Group {
    final LinkedHashMap<Object, Group> members = new LinkedHashMap<>();
    final ArrayDeque<Runnable> tasks = new ArrayDeque<>(1);

    ArrayDeque<Runnable> tasksOf(List<?> keys) {
      Group group = this;
      for (Object key : keys) {
        group = group.members.computeIfAbsent(key, _ -> new Group());
      }
      return group.tasks;
    }

    @Nullable Runnable take() {
      if (members.isEmpty()) {
        return tasks.poll();
      }
      var next = Objects.requireNonNull(members.pollFirstEntry());
      Group member = next.getValue();
      Runnable task = member.take();
      if (!member.members.isEmpty() || !member.tasks.isEmpty()) {
        members.putLast(next.getKey(), member);
      }
      return task;
    }
  }

  private final Executor pool;
  private final Group waiting = new Group();

  /** How many more tasks the pool may be given. */
  private int places;

  /** One place for each thread keeps the pool busy. */
  public FairWork(Executor pool, int places) {
    this.pool = pool;
    this.places = places;
  }

  public Executor of(Sharer client) {
    return task -> {
      synchronized (this) {
        waiting.tasksOf(client.groups()).add(task);
      }
      startNext(0);
    };
  }

  /**
   * Runs long work, a turn at a time, for as long as it returns true. Other clients come between
   * the turns, but the same client's later work does not, so that the earliest ends in time.
   */
  public void inTurns(Sharer client, BooleanSupplier turn) {
    of(client).execute(() -> takeTurn(client, turn));
  }

  private void takeTurn(Sharer client, BooleanSupplier turn) {
    if (turn.getAsBoolean()) {
      synchronized (this) {
        waiting.tasksOf(client.groups()).addFirst(() -> takeTurn(client, turn));
      }
    }
  }

  private void startNext(int freed) {
    Runnable task;
    synchronized (this) {
      places += freed;
      task = places > 0 ? waiting.take() : null;
      if (task == null) {
        return;
      }
      places--;
    }
    pool.execute(() -> {
      try {
        task.run();
      } finally {
        startNext(1);
      }
    });
  }
}
