package io.gridfold.hot;

import io.gridfold.reading.Box;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All of a tile's rows in a range of time, each in exactly one place: rebuilt slabs, the slabs of
 * rows on time, those of late rows, or the strays that came too late for both. The range's
 * beginning moves back only by a rebuild, and never once anything has been dropped, since the late
 * rows that remain would then come twice. One thread uses it at a time.
 */
final class Coverage {
  private static final int LATE_ONE_IN = 25;
  private static final int STRAY_ONE_IN = 200;
  private static final long NEAR_THE_END_MILLIS = 10_000;

  private final HotShape shape;
  private final HotMemory memory;
  private final Readers readers;
  private final Demand demand;
  private final Slabs onTime;
  private final Slabs late;

  /** Their head never closes. */
  private final Slabs strays;

  /** Oldest first: the rebuilt slabs, and then the three above. */
  private final List<Slabs> all = new ArrayList<>();

  private final long begunAt;

  /** It reaches back only once it has kept up with so many rows. */
  private final long trialRows;

  private final long untilMillis;
  private long fromMillis;
  private boolean mayRebuild = true;
  private long offeredRows;
  private @Nullable Rebuild rebuild;
  private long rowsSinceOnTime;

  Coverage(HotShape shape, HotMemory memory, long fromMillis, long untilMillis, long trialRows) {
    this.untilMillis = untilMillis;
    this.shape = shape;
    this.memory = memory;
    this.fromMillis = fromMillis;
    this.trialRows = trialRows;
    readers = new Readers(memory.pool);
    demand = new Demand(shape);
    onTime = new Slabs(shape, memory, readers, LATE_ONE_IN);
    late = new Slabs(shape.forLateRows(), memory, readers, STRAY_ONE_IN);
    strays = new Slabs(HotShape.of(2, 0), memory, readers, 2);
    all.addAll(List.of(onTime, late, strays));
    begunAt = memory.tick();
  }

  HotVersion version() {
    var slabs = new ArrayList<Slab.View>();
    all.forEach(each -> each.writers.forEach(writer -> slabs.add(writer.view())));
    List<Head.View> heads = List.of(onTime.head().view(), late.head().view(), strays.head().view());
    return new HotVersion(fromMillis, untilMillis, slabs, heads, readers, demand);
  }

  HotMemory.Use use() {
    HotMemory.Use more = rebuild == null ? HotMemory.Use.NONE : rebuild.use();
    return new HotMemory.Use(
        all.stream().mapToLong(Slabs::poolBytes).sum() + more.poolBytes(),
        all.stream().mapToLong(Slabs::heapBytes).sum() + more.heapBytes(),
        all.stream().mapToLong(slabs -> slabs.head().bytes()).sum(),
        all.getFirst().equals(onTime) && oldest() instanceof SlabWriter slab
            ? slab.oldestWrittenAt()
            : begunAt);
  }

  long closedBins() {
    return onTime.closedBins();
  }

  long offeredRows() {
    return offeredRows;
  }

  /** Whether it has lost touch with the feed, whose times have jumped or are in no order. */
  boolean isLost() {
    return rowsSinceOnTime > shape.mostHeadRows() || onTime.head().rows() > shape.mostHeadRows();
  }

  /** Whether a backfill into its range has made it slower than the segments would be. */
  boolean isSwamped() {
    return late.head().rows() + strays.head().rows() > shape.mostHeadRows() / 2;
  }

  /** Takes new rows, and uses their buffers up. */
  void add(Columns rows, BuildScratch scratch) {
    int offered = rows.size;
    offeredRows += offered;
    // A rebuild sees the rows as they were when it began, so later ones in its range are kept here.
    rows.choose(rows, rebuild == null ? fromMillis : rebuild.fromMillis, untilMillis);
    int covered = rows.size;
    onTime.take(rows, scratch);
    rowsSinceOnTime = rows.size < covered ? 0 : rowsSinceOnTime + offered;
    late.take(rows, scratch);
    strays.take(rows, scratch);
  }

  /** Closes a bin if one is due, and says whether there was anything to do. */
  boolean closeBin(BuildScratch scratch) {
    boolean any = onTime.close(onTime.recent.settledMillis(), scratch);
    // The front of late rows wavers, and their lag still grows in an index's first minutes.
    any |= late.close(late.recent.settledMillis() - late.recent.lagMillis() / 3, scratch);
    if (oldest() instanceof SlabWriter slab
        && slab.oldestUntilMillis() < onTime.closedUntilMillis() - shape.spanMillis()) {
      return dropOldest(scratch);
    }
    return any;
  }

  /** Closes the last bins if the feed has come to the tile's end, since no later rows will. */
  void closeIfFedUntil(long endMillis, BuildScratch scratch) {
    if (onTime.head().view().lastMillis() < endMillis - NEAR_THE_END_MILLIS) {
      return;
    }
    while (onTime.close(endMillis + 6 * NEAR_THE_END_MILLIS, scratch)) {}
    if (onTime.head().rows() == 0) {
      onTime.finish();
      onTime.forgetRecent();
    }
  }

  /** Drops its oldest group of bins, and says whether it had one. */
  boolean dropOldest(BuildScratch scratch) {
    SlabWriter slab = oldest();
    if (slab == null) {
      return false;
    }
    dropBefore(slab.oldestUntilMillis(), scratch);
    return true;
  }

  /** Lets go of all its memory. Its versions answer for no time from now on. */
  void end(BuildScratch scratch) {
    dropBefore(Box.FOREVER, scratch);
  }

  private void dropBefore(long millis, BuildScratch scratch) {
    stopRebuilding(scratch);
    fromMillis = Math.max(fromMillis, millis);
    readers.dropUntil(fromMillis);
    all.forEach(slabs -> slabs.dropBefore(fromMillis, scratch));
    while (all.getFirst().writers.isEmpty() && !all.getFirst().equals(onTime)) {
      all.removeFirst();
    }
  }

  private @Nullable SlabWriter oldest() {
    List<SlabWriter> writers = all.getFirst().writers;
    return writers.isEmpty() ? null : writers.getFirst();
  }

  /**
   * Takes a step back toward a time that queries ask for, and says whether there was one. The held
   * rows must be exactly those that it has been offered, or that were there before it.
   */
  boolean rebuild(HeldRows held, Runnable wake, BuildScratch scratch) {
    if (rebuild == null) {
      beginRebuild(held, wake);
      return false;
    }
    Rebuild.State state = rebuild.state();
    if (state == Rebuild.State.STOPPED) {
      stopRebuilding(scratch);
    } else if (state == Rebuild.State.DONE) {
      if (!rebuild.slabs.writers.isEmpty()) {
        all.addFirst(rebuild.slabs);
      }
      fromMillis = rebuild.fromMillis;
      rebuild = null;
    }
    return state != Rebuild.State.RUNNING;
  }

  private void beginRebuild(HeldRows held, Runnable wake) {
    long earliest = Math.max(0, onTime.closedUntilMillis() - shape.spanMillis());
    if (!mayRebuild
        || offeredRows < trialRows
        || onTime.writers.isEmpty()
        || Math.max(demand.fromMillis(), earliest) >= fromMillis
        || !memory.mayRebuild()) {
      return;
    }
    long binMillis = 1L << onTime.writers.getLast().slab.binBits;
    long slabMillis = shape.slabBins() * binMillis;
    // Times with no rows are passed in ever longer strides.
    long until = fromMillis;
    for (long stride = slabMillis; until > earliest && held.count(until - stride, until) == 0; ) {
      until = Math.max(earliest, until - stride);
      stride = Math.min(2 * stride, until - earliest);
    }
    if (memory.beginRebuild()) {
      Box range = Box.ALL.during(Math.max(earliest, until - slabMillis), until);
      rebuild = new Rebuild(shape, memory, readers, held, range, binMillis, wake);
      rebuild.start();
    }
  }

  private void stopRebuilding(BuildScratch scratch) {
    mayRebuild = false;
    if (rebuild != null) {
      rebuild.stop(scratch);
      rebuild = null;
    }
  }
}
