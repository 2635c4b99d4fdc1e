package io.gridfold.hot;

import io.gridfold.reading.Box;
import io.gridfold.reading.Rows;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One tile's hot index. It begins once the tile is busy with rows that come roughly in order of
 * time, and ends if they stop doing so or the node needs its memory. Answers then only take longer.
 * One thread uses it at a time.
 */
public final class HotIndex {
  private static final int SAMPLED_TIMES = 15;

  final Runnable wake;

  private final HotShape shape;
  private final HotMemory memory;
  private @Nullable Coverage coverage;
  private @Nullable Demand demand;
  private long typicalMillis;

  /** So many more rows pass before it tries to begin, so that trying costs little for each. */
  private long waitRows;

  private boolean swamped;

  /** {@code wake} is called from any thread, when {@link #step} should be. */
  public HotIndex(HotShape shape, HotMemory memory, Runnable wake) {
    this.shape = shape;
    this.memory = memory;
    this.wake = wake;
  }

  /** All the rows that it has been given, from some time on, or null if it keeps none. */
  public @Nullable HotVersion version() {
    return coverage == null || demand == null ? null : coverage.version(demand);
  }

  /** Takes the tile's next rows, which are new to it. */
  public void add(Rows rows, int from, int until) {
    if (coverage == null) {
      long[] times = new long[SAMPLED_TIMES];
      Arrays.setAll(
          times, i -> rows.timeMillis()[from + (int) ((long) i * (until - from) / times.length)]);
      Arrays.sort(times);
      typicalMillis = times[times.length / 2];
      waitRows -= until - from;
      return;
    }
    BuildScratch scratch = BuildScratch.get(shape);
    // Bins close on the way, so that a bulk load's rows do not pile up in the head.
    for (int next = from; next < until; ) {
      Points points = scratch.first.clear(Integer.MAX_VALUE);
      for (int end = Math.min(until, next + shape.binRows() / 2); next < end; next++) {
        points.add(
            rows.lonE7()[next], rows.latE7()[next], rows.timeMillis()[next], rows.valueE6()[next]);
      }
      coverage.add(points, scratch);
      while (coverage.closeBin(scratch)) {}
      if (coverage.isLost() || coverage.isSwamped()) {
        swamped = coverage.isSwamped();
        end();
        return;
      }
    }
    report();
  }

  /**
   * Begins, shrinks or reaches further back, and says whether there was anything to do. The held
   * rows must be exactly those that the tile had at its start, and those that were added since.
   *
   * @param unsealedRows how many of them a search must scan where there is no index
   */
  public boolean step(HeldRows held, long unsealedRows) {
    if (coverage == null || demand == null) {
      return unsealedRows >= shape.binRows() / 2 && waitRows < 0 && memory.hasAny() && begin(held);
    }
    if (memory.mustShrink(this)) {
      if (!coverage.dropOldest(BuildScratch.get(shape))) {
        end();
      }
    } else if (!coverage.rebuild(demand.fromMillis(), held)) {
      return false;
    }
    report();
    return true;
  }

  /** Lets go of its memory. */
  public void end() {
    if (coverage != null) {
      coverage.stopRebuilding();
    }
    coverage = null;
    demand = null;
    waitRows = shape.mostHeadRows() / 4;
    report();
  }

  private boolean begin(HeldRows held) {
    waitRows = shape.mostHeadRows() / 4;
    if (held.count(typicalMillis, Box.FOREVER) > shape.mostHeadRows() / 2) {
      return false;
    }
    var rows = new Points();
    held.read(typicalMillis, Box.FOREVER, rows);
    // After a backfill has swamped it, reaching back would only meet that again.
    var begun = new Coverage(shape, memory, typicalMillis, !swamped);
    begun.add(rows, BuildScratch.get(shape));
    coverage = begun;
    demand = new Demand(shape);
    report();
    return true;
  }

  private void report() {
    memory.report(
        this,
        coverage == null ? 0 : coverage.bytes(),
        coverage == null ? 0 : coverage.oldestUsedAt());
  }
}
