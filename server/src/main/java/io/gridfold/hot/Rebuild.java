package io.gridfold.hot;

import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Hold;
import io.gridfold.env.Turn;
import io.gridfold.reading.Box;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Makes slabs of the rows that a tile already holds in one range of time, so that an index reaches
 * further back. It runs in the background, a few bins at a step, while the index goes on. Its slabs
 * belong to those steps while it is running, and to the index once it is done.
 */
final class Rebuild {
  private static final int BINS_PER_STEP = 8;

  /** Where a rebuild stands. */
  enum State {
    RUNNING,
    DONE,
    /** It is no longer wanted, met damage, or found too many rows. Its memory is let go. */
    STOPPED
  }

  final long fromMillis;
  final Slabs slabs;

  private final HotShape shape;
  private final HotMemory memory;
  private final HeldRows held;
  private final Hold hold;
  private final long binMillis;
  private final long untilMillis;
  private final Runnable onStep;
  private final Columns rows = new Columns();
  private final AtomicReference<State> state = new AtomicReference<>(State.RUNNING);
  private volatile HotMemory.Use use = HotMemory.Use.NONE;
  private volatile @Nullable DamagedFileException damage;
  private long nextMillis;

  /** It has the node's one turn to rebuild, and expects bins of about this length. */
  Rebuild(
      HotShape shape,
      HotMemory memory,
      Readers readers,
      HeldRows held,
      Box range,
      long binMillis,
      Runnable onStep) {
    this.shape = shape;
    this.memory = memory;
    this.held = held;
    hold = held.hold();
    this.binMillis = binMillis;
    this.onStep = onStep;
    slabs = new Slabs(shape, memory, readers, 2);
    fromMillis = range.fromMillis();
    untilMillis = range.untilMillis();
    nextMillis = fromMillis;
  }

  void start() {
    memory.background.execute(this::step);
  }

  /** Throws the damage that it has met, if any. */
  State state() {
    State now = state.get();
    if (damage instanceof DamagedFileException met) {
      throw met;
    }
    return now;
  }

  HotMemory.Use use() {
    return use;
  }

  void stop(BuildScratch scratch) {
    if (state.getAndSet(State.STOPPED) == State.DONE) {
      slabs.dropBefore(Box.FOREVER, scratch);
    }
  }

  private void step() {
    BuildScratch scratch = BuildScratch.get();
    State next = State.STOPPED;
    try {
      next = state.get() == State.RUNNING ? addBins(scratch) : next;
    } catch (DamagedFileException met) {
      damage = met;
    } catch (BlockPool.FullException _) {
      // The segments go on answering for these times.
    }
    use = new HotMemory.Use(slabs.poolBytes(), slabs.heapBytes(), 0, 0);
    if (next == State.STOPPED || !state.compareAndSet(State.RUNNING, next)) {
      slabs.dropBefore(Box.FOREVER, scratch);
      next = State.STOPPED;
      state.set(next);
    }
    if (next == State.RUNNING) {
      start();
    } else {
      hold.close();
      memory.endRebuild();
    }
    BuildScratch.trim(shape);
    onStep.run();
  }

  private State addBins(BuildScratch scratch) {
    long endMillis = Math.min(untilMillis, nextMillis + BINS_PER_STEP * binMillis);
    long count = held.count(nextMillis, endMillis);
    if (count > shape.mostHeadRows()) {
      return State.STOPPED;
    }
    rows.size = 0;
    rows.makeRoom((int) count);
    held.read(nextMillis, endMillis, rows);
    while (nextMillis < endMillis) {
      Turn.giveWay();
      long fromBin = nextMillis;
      nextMillis = Math.min(endMillis, fromBin + binMillis);
      slabs.take(scratch.first.choose(rows, fromBin, nextMillis), scratch);
      // The slabs begin two bins late, so that their splits are drawn from enough rows.
      while (nextMillis - fromMillis >= 2 * binMillis && slabs.close(nextMillis, scratch)) {}
    }
    if (nextMillis < untilMillis) {
      return State.RUNNING;
    }
    slabs.closeAll(scratch);
    return State.DONE;
  }
}
