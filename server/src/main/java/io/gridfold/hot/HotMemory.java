package io.gridfold.hot;

import io.gridfold.env.Meters;
import io.gridfold.hot.memory.BlockPool;
import io.gridfold.hot.slab.FilterCache;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The memory of a node's hot indexes. Once the pool is nearly full, or their share of the heap is,
 * the index whose oldest saved bins have the least {@link Worth} is asked to drop those. Bins that
 * queries miss are loaded into spare room, or in place of ones that are worth less. Any thread may
 * call it.
 */
public final class HotMemory {
  /**
   * What an index takes and needs.
   *
   * @param frontBytes the part of the heap that its head and its table of sensors take
   * @param unsavedBytes the part of the pool that only a checkpoint can make droppable
   * @param droppable the oldest bins that it could drop, if there are any
   * @param missing the next bins that it would load, if queries have lately asked for any
   */
  record Use(
      long poolBytes,
      long heapBytes,
      long frontBytes,
      long unsavedBytes,
      @Nullable Droppable droppable,
      @Nullable Missing missing) {
    static final Use NONE = new Use(0, 0, 0, 0, null, null);
  }

  /** A group of bins that is both in memory and in a file. */
  record Droppable(Worth worth, long untilMillis) {
    static final Comparator<Droppable> FIRST_TO_GO =
        Comparator.comparing(Droppable::worth).thenComparingLong(Droppable::untilMillis);
  }

  /** Bins that are only in a file, and the room that they would take. */
  record Missing(ReplicaRank rank, long bytes) {}

  /** A query counts as recent for one to two times so many ticks. */
  private static final int TICKS_AN_ERA = 300;

  /**
   * The slabs of runs are sure of one part in so many. A hundredth of the rows, in runs, would
   * otherwise take a third of a search.
   */
  private static final int RUNS_ONE_IN = 16;

  /**
   * The totals of filters are sure of one part in so many of the heap's share, and get up to four
   * times that while it is spare. So they never cost a slab its bins.
   */
  private static final int FILTERS_ONE_IN = 16;

  /**
   * A load from a cold disk mostly waits. Its room counts only once it has ended, so loads overlap
   * only while half of the pool is free, as after a start.
   */
  private static final int LOADS_AT_ONCE = 3;

  private static final int TICKS_A_SECOND = 10;

  /** What the indexes count. */
  record Counters(
      LongConsumer bytes,
      LongConsumer heapBytes,
      LongConsumer splits,
      LongConsumer drops,
      LongConsumer loads,
      LongConsumer runSlabs) {}

  final BlockPool pool;
  final Executor background;
  final Counters counters;
  final RunIndexes runs;
  final FilterCache filters;
  private final LongConsumer fingerprintGauge;
  private final long mostHeapBytes;
  private final Map<HotIndex, Use> uses = new LinkedHashMap<>();
  private long poolBytes;
  private long heapBytes;

  /** The parts of those two that the slabs of runs take. */
  private long runPoolBytes;

  private long runHeapBytes;
  private long fingerprintBytes;
  private long frontBytes;
  private long unsavedBytes;
  private int fronts;
  private long ticks;
  private int loads;

  /** The indexes that miss bins, by rank, with the bytes of those. No rank is empty. */
  private final TreeMap<ReplicaRank, Map<HotIndex, Long>> missing = new TreeMap<>();

  private volatile int coldRanks;

  /** A block has found no hole, and nothing has been dropped since. */
  private boolean lacksRoom;

  /** What the indexes held when that last happened in this era, or else the pool's size. */
  private long usableBytes;

  public HotMemory(Executor background, long mostPoolBytes, long mostHeapBytes, Meters meters) {
    this.background = background;
    this.mostHeapBytes = mostHeapBytes;
    pool = new BlockPool(mostPoolBytes);
    usableBytes = pool.capacityBytes;
    counters =
        new Counters(
            meters.gauge("gridfold_hot_bytes", "Memory held by the slabs of recent rows"),
            meters.gauge("gridfold_hot_heap_bytes", "Heap held by those slabs and their fronts"),
            meters.counter("gridfold_cell_splits_total", "Cells split in two"),
            meters.counter(
                "gridfold_slab_drops_total", "Groups of bins that were dropped from memory"),
            meters.counter(
                "gridfold_slab_loads_total", "Ranges of bins that were loaded from files"),
            meters.counter(
                "gridfold_run_slabs_total", "Segments that were given a slab in memory"));
    fingerprintGauge =
        meters.gauge("gridfold_fingerprint_bytes", "Memory held by the fingerprints of late rows");
    runs = new RunIndexes(this);
    filters =
        new FilterCache(
            mostHeapBytes / FILTERS_ONE_IN,
            meters.counter(
                "gridfold_filter_totals_total", "Cells that were given totals for a filter"));
  }

  void onSplits(int splits) {
    counters.splits.accept(splits);
  }

  public synchronized long heapBytes() {
    return heapBytes + filters.bytes();
  }

  /** Whether bins that are in no file take room that is needed. */
  public synchronized boolean needsCheckpoint() {
    return unsavedBytes > pool.capacityBytes / 2
        || (unsavedBytes > 0 && isOver() && firstToGo() == null);
  }

  /** An index that uses nothing is forgotten. */
  synchronized void report(HotIndex index, Use use) {
    Use before = uses.getOrDefault(index, Use.NONE);
    if (use.poolBytes == 0 && use.heapBytes == 0 && use.missing == null) {
      uses.remove(index);
    } else {
      uses.put(index, use);
    }
    lacksRoom &= use.poolBytes >= before.poolBytes && !uses.isEmpty();
    poolBytes += use.poolBytes - before.poolBytes;
    heapBytes += use.heapBytes - before.heapBytes;
    frontBytes += use.frontBytes - before.frontBytes;
    unsavedBytes += use.unsavedBytes - before.unsavedBytes;
    fronts += Long.signum(use.frontBytes) - Long.signum(before.frontBytes);
    counters.bytes.accept(poolBytes - fingerprintBytes);
    counters.heapBytes.accept(heapBytes);
    if (!Objects.equals(use.missing, before.missing)) {
      noteMissing(index, use.missing);
    }
    if (toShrink() instanceof HotIndex other && !other.equals(index)) {
      other.wake.run();
    }
    if (areFrontsOver() && use.frontBytes > before.frontBytes && !mustCloseEarly(index)) {
      least(each -> -each.frontBytes).wake.run();
    }
  }

  synchronized void reportRuns(long inPool, long onHeap) {
    poolBytes += inPool - runPoolBytes;
    heapBytes += onHeap - runHeapBytes;
    runPoolBytes = inPool;
    runHeapBytes = onHeap;
    counters.bytes.accept(poolBytes - fingerprintBytes);
    counters.heapBytes.accept(heapBytes);
  }

  /** The slabs of runs may take their share, and up to a quarter while loads could have that. */
  synchronized boolean hasRoomForRuns(long bytes) {
    return fitRuns(bytes, RUNS_ONE_IN)
        || (fitRuns(bytes, 4) && missing.isEmpty() && bytes <= spareBytes());
  }

  synchronized boolean wantsRoomFromRuns() {
    return !fitRuns(0, RUNS_ONE_IN) && spareBytes() <= 0;
  }

  private boolean fitRuns(long moreBytes, int oneIn) {
    return runPoolBytes + moreBytes <= pool.capacityBytes / oneIn
        && runHeapBytes <= mostHeapBytes / oneIn;
  }

  /** Counts more or fewer bytes that the fingerprints of late rows take. Bins give way to them. */
  public synchronized void reportFingerprints(long moreBytes, long moreOnHeap) {
    heapBytes += moreOnHeap;
    fingerprintBytes += moreBytes;
    poolBytes += moreBytes;
    fingerprintGauge.accept(fingerprintBytes);
    if (moreBytes > 0 && toShrink() instanceof HotIndex index) {
      index.wake.run();
    }
  }

  public synchronized boolean hasRoomForFingerprints(long bytes) {
    return fingerprintBytes + bytes <= pool.capacityBytes / 4;
  }

  /** What is spare for filters of bins leaves the fronts and the slabs room to grow. */
  synchronized boolean hasSpareHeap(long bytes) {
    return heapBytes + bytes <= mostHeapBytes / 4 * 3;
  }

  /** Whether those that no row has lately needed should go. */
  public synchronized boolean wantsRoomFromFingerprints() {
    return fingerprintBytes > pool.capacityBytes / 64;
  }

  private void noteMissing(HotIndex index, @Nullable Missing bins) {
    missing.values().removeIf(some -> some.remove(index) != null && some.isEmpty());
    if (bins != null) {
      missing.computeIfAbsent(bins.rank, _ -> new LinkedHashMap<>()).put(index, bins.bytes);
    }
    coldRanks = missing.keySet().stream().mapToInt(ReplicaRank::bit).sum();
  }

  /** The {@link ReplicaRank#bit}s of the indexes whose files must answer recent queries. */
  public int coldRanks() {
    return coldRanks;
  }

  /** Call it ten times a second. A tile that is no longer written has nothing else to wake it. */
  public void tick() {
    runs.tick();
    tickIndexes();
  }

  private synchronized void tickIndexes() {
    if (++ticks % TICKS_AN_ERA == 0) {
      usableBytes = pool.capacityBytes;
      List.copyOf(uses.keySet()).forEach(index -> index.wake.run());
    }
    if (ticks % TICKS_A_SECOND == 0) {
      long sureBytes = mostHeapBytes / FILTERS_ONE_IN;
      filters.trim(Math.clamp(mostHeapBytes - heapBytes, sureBytes, 4 * sureBytes));
    }
    wakeLoaders();
  }

  public synchronized long era() {
    return ticks / TICKS_AN_ERA;
  }

  /** The holes may all be too small, however many bytes are free. */
  synchronized void onNoRoom() {
    lacksRoom = !uses.isEmpty();
    usableBytes = poolBytes;
    if (firstToGo() instanceof HotIndex index) {
      index.wake.run();
    }
  }

  /**
   * Fronts grow with a feed's disorder and its sensors, and dropping bins would not shrink them.
   */
  synchronized boolean mustCloseEarly(HotIndex index) {
    return areFrontsOver() && hasMuchOfTheFronts(index);
  }

  /** The heap in which the fronts may yet remember sensors. The rest is for their heads to vary. */
  synchronized long roomForSensors() {
    return mostHeapBytes / 8 * 5 - frontBytes;
  }

  /** A slab ends at so many codes, since joining it takes heap for each. */
  int mostCodes() {
    return (int) Math.min(mostHeapBytes / 64, 1 << 23);
  }

  /** Closing early has not been enough. */
  synchronized boolean mustEnd(HotIndex index) {
    return frontBytes > mostHeapBytes / 8 * 7 && hasMuchOfTheFronts(index);
  }

  private boolean hasMuchOfTheFronts(HotIndex index) {
    return uses.getOrDefault(index, Use.NONE).frontBytes * fronts >= frontBytes;
  }

  private boolean areFrontsOver() {
    return frontBytes > mostHeapBytes / 4 * 3;
  }

  synchronized boolean mustShrink(HotIndex index) {
    return index.equals(toShrink());
  }

  private @Nullable HotIndex toShrink() {
    return isOver() ? firstToGo() : toDisplace();
  }

  /** A search visits each load apart, so room is made for a whole one. */
  private @Nullable HotIndex toDisplace() {
    return !missing.isEmpty()
            && spareBytes() <= Collections.max(missing.lastEntry().getValue().values())
            && firstToGo() instanceof HotIndex index
            && uses.getOrDefault(index, Use.NONE).droppable instanceof Droppable bins
            && bins.worth.compareTo(new Worth(true, missing.lastKey())) < 0
        ? index
        : null;
  }

  /** The rest of the pool is for holes, and for what is added before bins have been dropped. */
  private boolean isOver() {
    return lacksRoom || poolBytes > pool.capacityBytes / 32 * 31 || heapBytes > mostHeapBytes;
  }

  /** Slabs fill the heap's share in the end, so they do not count: the oldest will make room. */
  synchronized boolean mayBegin() {
    return pool.capacityBytes > 0 && !areFrontsOver();
  }

  /**
   * Returns how many bytes an index may load. Unless that is none, it has the turn until {@link
   * #endLoad}. The highest rank goes first.
   */
  synchronized long beginLoad(HotIndex index) {
    if (!loaders().contains(index)) {
      return 0;
    }
    loads++;
    return spareBytes();
  }

  synchronized void endLoad() {
    loads--;
    wakeLoaders();
  }

  /** Ends a turn in which nothing fitted. The next tick offers another. */
  synchronized void passLoad() {
    loads--;
  }

  private void wakeLoaders() {
    List.copyOf(loaders()).forEach(index -> index.wake.run());
  }

  /** Those of which one may begin a load. */
  private Set<HotIndex> loaders() {
    int mostLoads = poolBytes < usableBytes / 2 ? LOADS_AT_ONCE : 1;
    return loads >= mostLoads || missing.isEmpty() || spareBytes() <= 0 || toShrink() != null
        ? Set.of()
        : missing.lastEntry().getValue().keySet();
  }

  /** Loads stop well short of where drops begin, or each would undo the other. */
  private long spareBytes() {
    return heapBytes > mostHeapBytes / 8 * 7 ? 0 : usableBytes / 8 * 7 - poolBytes;
  }

  /** Null if no index has bins to drop. */
  private @Nullable HotIndex firstToGo() {
    HotIndex first = null;
    Droppable least = null;
    for (var entry : uses.entrySet()) {
      if (entry.getValue().droppable instanceof Droppable bins
          && (least == null || Droppable.FIRST_TO_GO.compare(bins, least) < 0)) {
        first = entry.getKey();
        least = bins;
      }
    }
    return first;
  }

  private HotIndex least(ToLongFunction<Use> measure) {
    return uses.entrySet().stream()
        .min(Comparator.comparingLong(entry -> measure.applyAsLong(entry.getValue())))
        .orElseThrow()
        .getKey();
  }
}
