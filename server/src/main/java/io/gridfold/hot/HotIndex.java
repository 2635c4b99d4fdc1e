package io.gridfold.hot;

import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Hold;
import io.gridfold.env.OutdatedException;
import io.gridfold.hot.head.FeedOrder;
import io.gridfold.hot.head.HeadRows;
import io.gridfold.hot.head.SideRows;
import io.gridfold.hot.memory.Epochs;
import io.gridfold.hot.slab.BuildScratch;
import io.gridfold.hot.slab.HotShape;
import io.gridfold.hot.stored.SlabFile;
import io.gridfold.hot.stored.SlabLoad;
import io.gridfold.hot.stored.StoredSlab;
import io.gridfold.reading.Box;
import io.gridfold.reading.Cuts;
import io.gridfold.reading.StoredRows;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The slab way of one tile: its slabs, and while the tile is busy with rows that come roughly in
 * order of time, the {@link Front} that makes more. It is the only holder of the rows that it has
 * taken. So a front that must end, because its feed has gone quiet or astray or memory is short,
 * gives its head's rows back. One thread uses it at a time.
 */
public final class HotIndex {
  /**
   * A feed has reached its tile's end once it is this near, or has stopped a little further off.
   */
  private static final long AT_THE_END_MILLIS = 100;

  private static final long NEAR_THE_END_MILLIS = 10_000;

  final Runnable wake;
  private final HotShape shape;
  private final HotMemory memory;
  private final Epochs readers;
  private final Demand demand;
  private final TileSlabs slabs;
  private @Nullable Front front;
  private volatile ReplicaRank rank = ReplicaRank.KEEPER;
  private long era;

  /** It keeps no bins in memory that end by this time. */
  private long reachMillis;

  private long offeredRows;
  private long offeredAtCheckpoint;
  private long lastMillisAtCheckpoint;

  /**
   * So many more rows pass before it tries to begin a front, so that trying costs little for each.
   */
  private long waitRows;

  /** How long it last waited after an end. It doubles while fronts keep ending soon. */
  private long restRows;

  /**
   * {@code wake} is called from any thread, when {@link #step} should be. Versions with a slab that
   * it has let go of stay whole until the hold that {@code lingering} is given has been closed.
   */
  public HotIndex(HotShape shape, HotMemory memory, Runnable wake, Consumer<Hold> lingering) {
    this.shape = shape;
    this.memory = memory;
    this.wake = wake;
    readers = new Epochs(memory.pool);
    demand = new Demand(shape, wake);
    slabs = new TileSlabs(memory, slab -> close(slab.stored, lingering));
  }

  private static void close(StoredSlab slab, Consumer<Hold> lingering) {
    try {
      if (!slab.isSaved()) {
        lingering.accept(slab.version().hold());
      }
    } catch (OutdatedException _) {
      // Its files have had their time already.
    }
    slab.close(OutdatedException::new);
  }

  /** Lets go of its memory, for good. Its versions stay as they are. */
  public void close() {
    memory.runs.dropAll(demand);
    front = null;
    slabs.close();
    report();
  }

  /** Takes the slab files of a checkpoint, before anything else. It reads none. */
  public void open(List<SlabFile> files, Function<SlabFile, long[]> cuts) {
    long newestCut = 0;
    for (List<SlabFile> ofOne : SlabFile.bySlab(files)) {
      var slab = new TileSlab(new StoredSlab(ofOne, shape, readers));
      slab.finished = true;
      ofOne.forEach(file -> slab.cuts = slab.cuts.then(cuts.apply(file)));
      slabs.add(slab);
      if (slab.cuts.last() >= newestCut) {
        newestCut = slab.cuts.last();
        demand.newestMillis = slab.stored.untilMillis();
      }
    }
  }

  /** All the rows that it holds. */
  public HotVersion version() {
    HeadRows head = front == null ? HeadRows.NONE : front.head();
    return new HotVersion(
        slabs.versions(),
        head,
        front == null ? Cuts.EVER : front.lastCut(),
        front != null,
        slabs.memoryFromMillis(),
        demand,
        memory.runs);
  }

  /** Any thread may call it. */
  public void setRank(ReplicaRank newRank) {
    if (rank != newRank) {
      rank = newRank;
      wake.run();
    }
  }

  /** Whether it takes rows. */
  public boolean hasFront() {
    return front != null;
  }

  /** Counts rows that have come while it had no front, and says whether it should try to begin. */
  public boolean isDue(long newRows, long waitingRows) {
    waitRows -= newRows;
    return newRows > 0 && waitRows < 0 && waitingRows >= shape.leastRows() && memory.mayBegin();
  }

  /**
   * Begins a front within a box, if the {@link FeedOrder} of the waiting rows allows it. Rows for
   * the times of a slab are late, however many they are.
   */
  public void begin(long[] sampledTimes, Box kept) {
    waitRows = shape.leastRows();
    if (FeedOrder.of(sampledTimes) instanceof Box feed) {
      Box times =
          slabs
              .gapAround(feed.untilMillis() - 1)
              .intersect(kept)
              .intersect(feed.during(feed.fromMillis(), Box.FOREVER));
      if (!times.isEmpty()) {
        front = new Front(shape, memory, readers, times, slabs::add);
        offeredRows = 0;
        offeredAtCheckpoint = 0;
      }
    }
  }

  /** Takes the tile's next rows from one on, which are new to it, or else leaves them. */
  public void add(StoredRows rows, int from, SideRows left) {
    int until = rows.rows().size();
    int next = from;
    if (front instanceof Front open) {
      BuildScratch scratch = BuildScratch.get();
      int stride = Math.max(shape.mostBinRows() / 8, Math.min(shape.binRows(), 1_024));
      long mostBins = open.closedBins() + shape.mostBinsFor(until - from);
      offeredRows += until - from;
      // Bins close on the way, so that a bulk load's rows do not pile up in the head.
      while (next < until && front != null) {
        int end = Math.min(until, next + stride);
        open.take(rows, next, end, left, scratch);
        next = end;
        closeBins(open, mostBins, left, scratch);
      }
      BuildScratch.trim(shape);
    }
    left.add(rows, next, until);
  }

  /** Says whether there was anything to do. */
  private boolean closeBins(Front open, long mostBins, SideRows left, BuildScratch scratch) {
    boolean any = false;
    report();
    while (open.closedBins() <= mostBins
        && ((memory.mustShrink(this) && slabs.dropOldest())
            || open.closeSettled(scratch)
            || ((open.isLarge() || memory.mustCloseEarly(this)) && open.shrink(scratch)))) {
      demand.advanceTo(open.closedUntilMillis());
      any = true;
      report();
    }
    if (open.closedBins() > mostBins
        || open.isLost()
        || open.headRows() > shape.mostHeadRows()
        || memory.mustEnd(this)) {
      endFront(left);
      long most = shape.mostHeadRows();
      restRows = Math.clamp(offeredRows > 2 * most ? 0 : 2 * restRows, most / 64, most);
      waitRows = restRows;
      return true;
    }
    return any;
  }

  /**
   * Drops, loads or shrinks as the node's memory and the queries ask, and says whether there was
   * anything to do. The tile needs no rows outside the box.
   */
  public boolean step(Box kept, SideRows left, Consumer<DamagedFileException> onDamage) {
    boolean any = slabs.forgetGone();
    if (slabs.finishLoad(onDamage)) {
      any = true;
      report();
      memory.endLoad();
    }
    if (front instanceof Front open) {
      any |= tend(open, kept, left);
    }
    if (era != memory.era()) {
      era = memory.era();
      demand.age();
      slabs.age();
    }
    reachMillis = Math.max(kept.fromMillis(), demand.newestMillis - shape.spanMillis());
    report();

    if ((memory.mustShrink(this) || slabs.droppableUntilMillis() <= reachMillis)
        && slabs.dropOldest()) {
      report();
      return true;
    }
    slabs.beginLoad(wantedMillis(), reachMillis, this);
    return any;
  }

  private boolean tend(Front open, Box kept, SideRows left) {
    if (open.hasMuchBefore(kept.fromMillis())) {
      open.finish();
      return true;
    }
    if (memory.mustCloseEarly(this) && isWithin(AT_THE_END_MILLIS, open, kept)) {
      closeAndEnd(open, left);
      return true;
    }
    return memory.mustCloseEarly(this)
        && closeBins(
            open, open.closedBins() + shape.mostBinsFor(open.headRows()), left, BuildScratch.get());
  }

  /**
   * Call it just before a checkpoint takes its version. The front ends if the feed has gone quiet,
   * or has come to the end of the tile's box, since heads would else fill the heap.
   */
  public void onCheckpoint(Box kept, SideRows left) {
    if (front instanceof Front open) {
      boolean stopped = open.lastMillis() == lastMillisAtCheckpoint;
      lastMillisAtCheckpoint = open.lastMillis();
      if (isWithin(stopped ? NEAR_THE_END_MILLIS : AT_THE_END_MILLIS, open, kept)
          || offeredRows - offeredAtCheckpoint <= shape.leastRows() / 16) {
        closeAndEnd(open, left);
      }
    }
    offeredAtCheckpoint = offeredRows;
    slabs.age();
  }

  private static boolean isWithin(long millis, Front open, Box kept) {
    return open.lastMillis() >= kept.untilMillis() - millis;
  }

  private void closeAndEnd(Front open, SideRows left) {
    long mostBins = open.closedBins() + shape.mostBinsFor(open.headRows());
    while (open.closedBins() < mostBins
        && open.headRows() > shape.leastHeadRows()
        && open.closeIfRoom(Box.FOREVER, BuildScratch.get())) {}
    endFront(left);
  }

  /** Ends its slab, and gives its head's rows back. */
  public void endFront(SideRows left) {
    if (front instanceof Front open) {
      open.finish();
      open.head()
          .scan(Box.ALL)
          .forEachRemaining(rows -> left.add(StoredRows.of(rows, open.lastCut()), 0, rows.size()));
    }
    front = null;
    report();
  }

  private void report() {
    long frontBytes = front == null ? 0 : front.heapBytes();
    memory.report(
        this,
        new HotMemory.Use(
            slabs.sum(StoredSlab::poolBytes),
            slabs.sum(StoredSlab::heapBytes) + frontBytes,
            frontBytes,
            slabs.sum(StoredSlab::undroppableBytes),
            droppable(),
            slabs.nextLoad(wantedMillis()) instanceof SlabLoad load
                ? new HotMemory.Missing(rank, load.bytes())
                : null));
  }

  private long wantedMillis() {
    return shape.keepsWindows() ? Math.max(demand.fromMillis(), reachMillis) : Box.FOREVER;
  }

  private HotMemory.@Nullable Droppable droppable() {
    long untilMillis = slabs.droppableUntilMillis();
    if (untilMillis == Box.FOREVER) {
      return null;
    }
    var worth = new Worth(untilMillis > reachMillis && demand.reaches(untilMillis), rank);
    boolean sought = front != null && untilMillis > demand.soughtFromMillis();
    return new HotMemory.Droppable(sought ? worth.whileSought() : worth, untilMillis);
  }
}
