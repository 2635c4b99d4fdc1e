package io.gridfold.hot;

import io.gridfold.reading.Box;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All of a tile's rows in a range of time, each in exactly one place: a rebuilt slab, or a slab or
 * head of one of the {@link Lanes}. The range's beginning moves back only by a rebuild, and never
 * once anything has been dropped, since the late rows that remain would then come twice. One thread
 * uses it at a time.
 */
final class Coverage {
  /** A search visits every slab. Only rows in no order at all make so many. */
  private static final int MOST_SLABS = 128;

  private static final long NEAR_THE_END_MILLIS = 10_000;

  private final HotShape shape;
  private final HotMemory memory;
  private final Readers readers;
  private final Demand demand;
  private final Lanes lanes;
  private final Slabs onTime;

  /** The rebuilt slabs, and those of lanes that have ended. */
  private final List<Slabs> ended = new ArrayList<>();

  private final long begunAt;

  /** Any rows before this time have been rebuilt. */
  private final long begunMillis;

  /** It reaches back only once it has kept up with so many rows. */
  private final long trialRows;

  private final long untilMillis;
  private long fromMillis;
  private boolean mayRebuild = true;
  private long offeredRows;
  private @Nullable Rebuild rebuild;
  private long rowsSinceCovered;

  Coverage(HotShape shape, HotMemory memory, long fromMillis, long untilMillis, long trialRows) {
    this.untilMillis = untilMillis;
    this.shape = shape;
    this.memory = memory;
    this.fromMillis = fromMillis;
    this.trialRows = trialRows;
    readers = new Readers(memory.pool);
    demand = new Demand(shape);
    lanes = new Lanes(shape, memory, readers, ended::add);
    onTime = lanes.onTime;
    begunAt = memory.tick();
    begunMillis = fromMillis;
  }

  HotVersion version() {
    var slabs = new ArrayList<Slab.View>();
    all().forEach(each -> each.writers.forEach(writer -> slabs.add(writer.view())));
    List<Head.View> heads = lanes.open.stream().map(lane -> lane.head().view()).toList();
    return new HotVersion(fromMillis, untilMillis, slabs, heads, readers, demand);
  }

  HotMemory.Use use() {
    HotMemory.Use more = rebuild == null ? HotMemory.Use.NONE : rebuild.use();
    return new HotMemory.Use(
        all().mapToLong(Slabs::poolBytes).sum() + more.poolBytes(),
        all().mapToLong(Slabs::heapBytes).sum() + more.heapBytes(),
        lanes.open.stream().mapToLong(lane -> lane.head().bytes()).sum(),
        begunMillis > fromMillis
            ? begunAt
            : firstSlabs().mapToLong(SlabWriter::oldestWrittenAt).min().orElse(begunAt));
  }

  long closedBins() {
    return onTime.closedBins();
  }

  long offeredRows() {
    return offeredRows;
  }

  /** Whether it has lost touch with the feed, whose times have left its range. */
  boolean isLost() {
    return rowsSinceCovered > shape.mostHeadRows();
  }

  long headRows() {
    return lanes.headRows();
  }

  /** Takes new rows, and uses their buffers up. */
  void add(Columns rows, BuildScratch scratch) {
    int offered = rows.size;
    offeredRows += offered;
    // A rebuild sees the rows as they were when it began, so later ones in its range are kept here.
    rows.choose(rows, rebuild == null ? fromMillis : rebuild.fromMillis, untilMillis);
    rowsSinceCovered = rows.size > 0 ? 0 : rowsSinceCovered + offered;
    lanes.take(rows, scratch);
  }

  /** Closes a bin if one is due, and says whether there was anything to do. */
  boolean closeBin(BuildScratch scratch) {
    boolean any = lanes.closeSettled(scratch);
    if (oldest() instanceof SlabWriter slab
        && (slab.oldestUntilMillis() < onTime.closedUntilMillis() - shape.spanMillis()
            || all().mapToInt(slabs -> slabs.writers.size()).sum() > MOST_SLABS)) {
      return dropOldest(scratch);
    }
    return any;
  }

  /** Takes a step toward smaller heads, and says whether there was one. */
  boolean closeEarly(BuildScratch scratch) {
    return lanes.closeEarly(scratch);
  }

  /** Closes the last bins if the feed has come to the tile's end, since no later rows will. */
  void closeIfFedUntil(long endMillis, BuildScratch scratch) {
    if (onTime.head().view().lastMillis() < endMillis - NEAR_THE_END_MILLIS) {
      return;
    }
    while (onTime.closeIfRoom(endMillis + 6 * NEAR_THE_END_MILLIS, scratch)) {}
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
    all().forEach(slabs -> slabs.dropBefore(fromMillis, scratch));
    ended.removeIf(slabs -> slabs.writers.isEmpty());
  }

  private Stream<Slabs> all() {
    return Stream.concat(ended.stream(), lanes.open.stream());
  }

  private Stream<SlabWriter> firstSlabs() {
    return all().filter(slabs -> !slabs.writers.isEmpty()).map(slabs -> slabs.writers.getFirst());
  }

  private @Nullable SlabWriter oldest() {
    return firstSlabs().min(Comparator.comparingLong(SlabWriter::oldestUntilMillis)).orElse(null);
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
        ended.addFirst(rebuild.slabs);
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
    long binMillis = 1L << onTime.writers.getLast().slab().binBits;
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
