package io.gridfold.intake.gateway;

import io.gridfold.env.Pacer;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.Dataset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Holds a dataset's writes while a command waits to drop its readings, which it may do only at a
 * cut with no later write. A pause ends when a command changes the dataset, or after a while. Owned
 * by the main loop.
 */
final class PausedWrites {
  /** Less than a write may wait, so one pause refuses none. */
  private static final long PAUSE_NANOS = 2 * Tuning.SECONDS;

  private static final class Pause {
    final Dataset dataset;
    final List<Write> writes = new ArrayList<>();
    long untilNanos;

    Pause(Dataset dataset) {
      this.dataset = dataset;
    }
  }

  private final Context context;
  private final Consumer<Write> goOn;
  private final Map<Integer, Pause> pauses = new HashMap<>();
  private final Pacer sweeper;

  PausedWrites(Context context, Consumer<Write> goOn) {
    this.context = context;
    this.goOn = goOn;
    sweeper = new Pacer(context.loop(), () -> 50 * Tuning.MILLIS, this::release);
    context.view().onAdvance(this::release);
  }

  void pause(int id) {
    if (context.map().dataset(id) instanceof Dataset dataset) {
      pauses.computeIfAbsent(id, _ -> new Pause(dataset)).untilNanos =
          context.nowNanos() + PAUSE_NANOS;
      sweeper.later();
    }
  }

  /** Takes the write if its dataset is paused, and says whether it did. */
  boolean holds(int dataset, Write write) {
    return !pauses.isEmpty()
        && pauses.get(dataset) instanceof Pause pause
        && pause.writes.add(write);
  }

  private void release() {
    if (pauses.isEmpty()) {
      return;
    }
    for (Pause pause : List.copyOf(pauses.values())) {
      pause.writes.removeIf(write -> write.done().isDone());
      if (isOver(pause)) {
        pauses.remove(pause.dataset.id());
        pause.writes.forEach(goOn);
      } else {
        sweeper.later();
      }
    }
  }

  private boolean isOver(Pause pause) {
    return context.nowNanos() - pause.untilNanos >= 0
        || !(context.map().dataset(pause.dataset.id()) instanceof Dataset now)
        || now.retentionMillis() != pause.dataset.retentionMillis();
  }
}
