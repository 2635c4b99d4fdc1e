package io.gridfold.hot;

import io.gridfold.reading.Box;

/**
 * Makes slabs of the rows that a tile already holds in one range of time, a few bins at a step, so
 * that an index reaches further back. One thread uses it at a time.
 */
final class Rebuild {
  private static final int BINS_PER_STEP = 8;

  /** Where a rebuild stands. */
  enum State {
    RUNNING,
    DONE,
    /** The rows are far denser than the live ones. */
    TOO_DENSE
  }

  final long fromMillis;
  final Slabs slabs;

  private final HotShape shape;
  private final HeldRows held;
  private final long binMillis;
  private final long untilMillis;
  private final Columns rows = new Columns();
  private long nextMillis;

  /** It expects bins of about this length. */
  Rebuild(
      HotShape shape,
      Slabs slabs,
      HeldRows held,
      long fromMillis,
      long untilMillis,
      long binMillis) {
    this.shape = shape;
    this.slabs = slabs;
    this.held = held;
    this.fromMillis = fromMillis;
    this.untilMillis = untilMillis;
    this.binMillis = binMillis;
    nextMillis = fromMillis;
  }

  State step(BuildScratch scratch) {
    long endMillis = Math.min(untilMillis, nextMillis + BINS_PER_STEP * binMillis);
    long count = held.count(nextMillis, endMillis);
    if (count > shape.mostHeadRows()) {
      return State.TOO_DENSE;
    }
    rows.size = 0;
    rows.makeRoom((int) count);
    held.read(nextMillis, endMillis, rows);
    while (nextMillis < endMillis) {
      long fromBin = nextMillis;
      nextMillis = Math.min(endMillis, fromBin + binMillis);
      slabs.take(scratch.first.choose(rows, fromBin, nextMillis), scratch);
      // The slabs begin two bins late, so that their splits are drawn from enough rows.
      while (nextMillis - fromMillis >= 2 * binMillis && slabs.close(nextMillis, scratch)) {}
    }
    if (nextMillis < untilMillis) {
      return State.RUNNING;
    }
    while (slabs.close(Box.FOREVER, scratch)) {}
    slabs.finish();
    slabs.forgetRecent();
    return State.DONE;
  }
}
