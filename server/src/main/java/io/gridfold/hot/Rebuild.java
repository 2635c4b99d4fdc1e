package io.gridfold.hot;

import io.gridfold.reading.Box;
import java.util.List;

/**
 * Makes slabs of the rows that a tile already holds in one range of time, a few bins at a step, so
 * that an index reaches further back. One thread uses it at a time.
 */
final class Rebuild {
  private static final int BINS_PER_STEP = 16;

  /** Where a rebuild stands. */
  enum State {
    RUNNING,
    DONE,
    /** The rows are far denser than the live ones. */
    TOO_DENSE
  }

  final long fromMillis;

  private final HotShape shape;
  private final HeldRows held;
  private final Layer layer;
  private final long binMillis;
  private final long untilMillis;
  private long nextMillis;

  /** It expects bins of about this length. */
  Rebuild(
      HotShape shape,
      HotMemory memory,
      HeldRows held,
      long fromMillis,
      long untilMillis,
      long binMillis) {
    this.shape = shape;
    this.held = held;
    this.fromMillis = fromMillis;
    this.untilMillis = untilMillis;
    this.binMillis = binMillis;
    layer = new Layer(shape, memory, 2);
    nextMillis = fromMillis;
  }

  long bytes() {
    return layer.bytes();
  }

  List<SlabWriter> slabs() {
    return layer.slabs;
  }

  State step() {
    long endMillis = Math.min(untilMillis, nextMillis + BINS_PER_STEP * binMillis);
    long count = held.count(nextMillis, endMillis);
    if (count > 2L * shape.mostHeadRows()) {
      return State.TOO_DENSE;
    }
    var rows = new Points();
    rows.makeRoom((int) count);
    held.read(nextMillis, endMillis, rows);
    BuildScratch scratch = BuildScratch.get(shape);
    while (nextMillis < endMillis) {
      long fromBin = nextMillis;
      nextMillis = Math.min(endMillis, fromBin + binMillis);
      layer.take(scratch.first.choose(rows, fromBin, nextMillis), scratch);
      // The slabs begin a few bins late, so that their splits are drawn from enough rows.
      long settledMillis = nextMillis == untilMillis ? Box.FOREVER : nextMillis;
      boolean due = nextMillis == untilMillis || nextMillis - fromMillis >= 4 * binMillis;
      while (due && layer.close(settledMillis, scratch)) {}
    }
    return nextMillis == untilMillis ? State.DONE : State.RUNNING;
  }
}
