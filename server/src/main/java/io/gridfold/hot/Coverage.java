package io.gridfold.hot;

import io.gridfold.reading.Box;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All of a tile's rows from some time on, each in exactly one place: rebuilt slabs, the layer of
 * rows on time, that of late rows, or the strays. That time moves back only by a rebuild, and never
 * once anything has been dropped, since the late rows that remain would then come twice. One thread
 * uses it at a time.
 */
final class Coverage {
  private static final int LATE_ONE_IN = 25;
  private static final int STRAY_ONE_IN = 1_000;

  private final HotShape shape;
  private final HotMemory memory;
  private final Layer onTime;
  private final Layer late;
  private final Strays strays;
  private final List<SlabWriter> rebuilt = new ArrayList<>();
  private final long begunAt;
  private long fromMillis;
  private boolean mayRebuild;
  private @Nullable Rebuild rebuild;
  private long rowsSinceOnTime;

  Coverage(HotShape shape, HotMemory memory, long fromMillis, boolean mayRebuild) {
    this.shape = shape;
    this.memory = memory;
    this.fromMillis = fromMillis;
    this.mayRebuild = mayRebuild;
    onTime = new Layer(shape, memory, LATE_ONE_IN);
    late = new Layer(shape.forLateRows(), memory, STRAY_ONE_IN);
    strays = new Strays(shape.forLateRows());
    begunAt = memory.tick();
  }

  HotVersion version(Demand demand) {
    var slabs = new ArrayList<Slab.View>();
    rebuilt.forEach(slab -> slabs.add(slab.view(true)));
    onTime.addViews(slabs);
    late.addViews(slabs);
    return new HotVersion(
        fromMillis,
        slabs,
        List.of(onTime.head().view(), late.head().view(), strays.head().view()),
        demand);
  }

  long bytes() {
    return onTime.bytes()
        + late.bytes()
        + strays.head().bytes()
        + rebuilt.stream().mapToLong(SlabWriter::bytes).sum()
        + (rebuild == null ? 0 : rebuild.bytes());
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
  void add(Points rows, BuildScratch scratch) {
    int offered = rows.size;
    // A rebuild sees the rows as they were when it began, so later ones in its range are kept here.
    rows.choose(rows, rebuild == null ? fromMillis : rebuild.fromMillis, Box.FOREVER);
    int covered = rows.size;
    onTime.take(rows, scratch);
    rowsSinceOnTime = rows.size < covered ? 0 : rowsSinceOnTime + offered;
    late.take(rows, scratch);
    strays.take(rows, scratch);
  }

  /** Closes a bin if one is due, and says whether there was anything to do. */
  boolean closeBin(BuildScratch scratch) {
    boolean any = onTime.close(onTime.recent.settledMillis(), scratch);
    any |= late.close(late.recent.settledMillis(), scratch);
    if (oldest() instanceof SlabWriter slab
        && slab.untilMillis() < onTime.closedUntilMillis() - shape.spanMillis()) {
      dropOldest(scratch);
      return true;
    }
    return any;
  }

  /** When its oldest slab was last added to, on the clock of {@link HotMemory}. */
  long oldestUsedAt() {
    return rebuilt.isEmpty() && !onTime.slabs.isEmpty() ? onTime.slabs.getFirst().usedAt : begunAt;
  }

  /** Says whether it had a slab to drop. */
  boolean dropOldest(BuildScratch scratch) {
    SlabWriter slab = oldest();
    if (slab == null) {
      return false;
    }
    stopRebuilding();
    fromMillis = Math.max(fromMillis, slab.untilMillis());
    rebuilt.removeIf(one -> one.untilMillis() <= fromMillis);
    onTime.dropBefore(fromMillis);
    late.dropBefore(fromMillis);
    strays.dropBefore(fromMillis, scratch);
    return true;
  }

  private @Nullable SlabWriter oldest() {
    List<SlabWriter> slabs = rebuilt.isEmpty() ? onTime.slabs : rebuilt;
    return slabs.isEmpty() ? null : slabs.getFirst();
  }

  /**
   * Takes a step back toward a time that queries ask for, and says whether there was one. The held
   * rows must be exactly those that it has been offered, or that were there before it.
   */
  boolean rebuild(long wantedMillis, HeldRows held) {
    if (rebuild == null) {
      return beginRebuild(wantedMillis, held);
    }
    switch (rebuild.step()) {
      case RUNNING -> {}
      case TOO_DENSE -> stopRebuilding();
      case DONE -> {
        rebuilt.addAll(0, rebuild.slabs());
        fromMillis = rebuild.fromMillis;
        rebuild = null;
        memory.endRebuild();
      }
    }
    return true;
  }

  private boolean beginRebuild(long wantedMillis, HeldRows held) {
    long earliest = Math.max(0, onTime.closedUntilMillis() - shape.spanMillis());
    if (!mayRebuild
        || onTime.slabs.isEmpty()
        || Math.max(wantedMillis, earliest) >= fromMillis
        || !memory.mayRebuild()) {
      return false;
    }
    long binMillis = 1L << onTime.slabs.getLast().slab.binBits;
    long slabMillis = shape.slabBins() * binMillis;
    // Times with no rows are passed in ever longer strides.
    long until = fromMillis;
    for (long stride = slabMillis; until > earliest && held.count(until - stride, until) == 0; ) {
      until = Math.max(earliest, until - stride);
      stride = Math.min(2 * stride, until - earliest);
    }
    if (!memory.beginRebuild()) {
      return false;
    }
    rebuild =
        new Rebuild(shape, memory, held, Math.max(earliest, until - slabMillis), until, binMillis);
    return true;
  }

  void stopRebuilding() {
    mayRebuild = false;
    if (rebuild != null) {
      rebuild = null;
      memory.endRebuild();
    }
  }
}
