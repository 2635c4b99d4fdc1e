package io.gridfold.admission;

import io.gridfold.env.Loop;
import io.gridfold.env.Tuning;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;

/**
 * Takes a gate's turns on the main loop, a millisecond's at a time. All else that has come to the
 * loop meanwhile goes before the next, so a flood waits at the gate, and no write waits behind it.
 * Any thread may call.
 */
final class LoopTurns {
  private static final long SLICE_NANOS = Tuning.MILLIS;

  private final Loop loop;
  private final Runnable turn;
  private final LongConsumer onYielded;
  private final AtomicInteger turns = new AtomicInteger();

  /** {@code onYielded} hears how long other work took while turns were left. */
  LoopTurns(Loop loop, Runnable turn, LongConsumer onYielded) {
    this.loop = loop;
    this.turn = turn;
    this.onYielded = onYielded;
  }

  void add() {
    if (turns.getAndIncrement() == 0) {
      loop.execute(this::takeSome);
    }
  }

  private void takeSome() {
    long startedAtNanos = loop.nanoTime();
    do {
      turn.run();
      if (turns.decrementAndGet() == 0) {
        return;
      }
    } while (loop.nanoTime() - startedAtNanos < SLICE_NANOS);
    long yieldedAtNanos = loop.nanoTime();
    loop.execute(() -> {
      onYielded.accept(loop.nanoTime() - yieldedAtNanos);
      takeSome();
    });
  }
}
