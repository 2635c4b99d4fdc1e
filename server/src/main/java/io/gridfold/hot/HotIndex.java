package io.gridfold.hot;

import io.gridfold.reading.Box;
import io.gridfold.reading.Rows;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One tile's hot index. It begins once the tile is busy with rows that come roughly in order of
 * time, and ends if they leave its range or the node needs its memory. Answers then only take
 * longer. One thread uses it at a time.
 */
public final class HotIndex {
  private static final int SAMPLED_TIMES = 15;
  private static final long LONGEST_REACH_MILLIS = 1L << 34;
  private static final long SCATTERED_MILLIS = 1L << 22;
  private static final long SHORTEST_REACH_MILLIS = 1L << 18;

  final Runnable wake;

  private final HotShape shape;
  private final HotMemory memory;
  private @Nullable Coverage coverage;
  private long typicalMillis;

  /** So many more rows pass before it tries to begin, so that trying costs little for each. */
  private long waitRows;

  /** How long it last waited after an end. It doubles while the index keeps ending soon. */
  private long restRows;

  /** {@code wake} is called from any thread, when {@link #step} should be. */
  public HotIndex(HotShape shape, HotMemory memory, Runnable wake) {
    this.shape = shape;
    this.memory = memory;
    this.wake = wake;
  }

  /** All the rows that it has been given, from some time on, or null if it keeps none. */
  public @Nullable HotVersion version() {
    return coverage == null ? null : coverage.version();
  }

  /** Takes the tile's next rows, which are new to it. */
  public void add(Rows rows, int from, int until) {
    if (coverage == null) {
      long[] times = new long[SAMPLED_TIMES];
      Arrays.setAll(
          times, i -> rows.timeMillis()[from + (int) ((long) i * (until - from) / times.length)]);
      Arrays.sort(times);
      typicalMillis = times[times.length / 2];
      // Trying to begin among rows of all times would read every segment, again and again.
      boolean scattered =
          times[times.length / 2 + 1] - times[times.length / 2 - 1] > SCATTERED_MILLIS;
      waitRows = scattered ? Math.max(0, waitRows) : waitRows - (until - from);
      return;
    }
    try {
      add(coverage, rows, from, until);
    } catch (BlockPool.FullException e) {
      end();
    }
    BuildScratch.trim(shape);
  }

  /** Bins close on the way, so that a bulk load's rows do not pile up in the head. */
  private void add(Coverage covered, Rows rows, int from, int until) {
    BuildScratch scratch = BuildScratch.get();
    int stride = Math.max(shape.binRows() / 8, Math.min(shape.binRows(), 1_024));
    long mostBins = covered.closedBins() + shape.mostBinsFor(until - from);
    for (int next = from; next < until; next += stride) {
      covered.add(scratch.first.set(rows, next, Math.min(until, next + stride)), scratch);
      report();
      while (covered.closedBins() <= mostBins
          && ((memory.mustShrink(this) && covered.dropOldest(scratch))
              || covered.closeBin(scratch)
              || (mustCloseEarly(covered) && covered.closeEarly(scratch)))) {
        report();
      }
      if (covered.closedBins() > mostBins
          || covered.isLost()
          || covered.headRows() > shape.mostHeadRows()
          || memory.mustEnd(this)) {
        end();
        return;
      }
    }
  }

  /** Large heads are slow to search and to copy. */
  private boolean mustCloseEarly(Coverage covered) {
    return covered.headRows() > shape.mostHeadRows() / 2 || memory.mustCloseEarly(this);
  }

  /**
   * Begins, shrinks or reaches further back, and says whether there was anything to do. The held
   * rows must be exactly those that the tile had at its start, and those that were added since.
   *
   * @param unsealedRows how many of them a search must scan where there is no index
   */
  public boolean step(HeldRows held, long unsealedRows) {
    if (coverage == null) {
      return unsealedRows >= shape.leastRows() && waitRows < 0 && memory.mayBegin() && begin(held);
    }
    BuildScratch scratch = BuildScratch.get();
    try {
      if (memory.mustShrink(this)) {
        if (!coverage.dropOldest(scratch)) {
          end();
        }
      } else if (!(mustCloseEarly(coverage) && coverage.closeEarly(scratch))
          && !coverage.rebuild(held, wake, scratch)) {
        report();
        return false;
      }
    } catch (BlockPool.FullException e) {
      end();
    }
    report();
    return true;
  }

  /** Takes the time at which its tile ends. The heads of closed tiles would else fill the heap. */
  public void onTileEnd(long endMillis) {
    if (coverage != null) {
      coverage.closeIfFedUntil(endMillis, BuildScratch.get());
      report();
    }
  }

  /** Lets go of its memory. */
  public void end() {
    if (coverage != null) {
      coverage.end(BuildScratch.get());
      long most = 2L * shape.mostHeadRows();
      restRows = coverage.offeredRows() > 2 * most ? 0 : restRows;
      restRows = Math.clamp(2 * restRows, most / 8, most);
    }
    coverage = null;
    waitRows = restRows;
    report();
  }

  private boolean begin(HeldRows held) {
    waitRows = shape.mostHeadRows() / 16;
    // It stops short of times that are full already, such as those of a misdated backfill.
    long untilMillis = Box.FOREVER;
    for (long reach = LONGEST_REACH_MILLIS;
        held.count(typicalMillis, untilMillis) > shape.mostHeadRows() / 8;
        reach /= 4) {
      if (reach < SHORTEST_REACH_MILLIS) {
        return false;
      }
      untilMillis = typicalMillis + reach;
    }
    // A new tile is taken whole, or every query would search the segments for its first moments.
    long earliest = Math.max(0, typicalMillis - shape.spanMillis());
    long fromMillis =
        held.count(earliest, typicalMillis) > shape.mostHeadRows() / 8 ? typicalMillis : earliest;
    var rows = new Columns();
    held.read(fromMillis, untilMillis, rows);
    var begun = new Coverage(shape, memory, fromMillis, untilMillis, restRows);
    begun.add(rows, BuildScratch.get());
    coverage = begun;
    report();
    return true;
  }

  private void report() {
    memory.report(this, coverage == null ? HotMemory.Use.NONE : coverage.use());
  }
}
