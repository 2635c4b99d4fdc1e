package io.gridfold.hot;

import io.gridfold.env.Meters;
import io.gridfold.reading.Box;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The memory of a node's hot indexes. Once the pool is nearly full, or their share of the heap is,
 * the index with the oldest bins that are in a file is asked to drop those. Any thread may call it.
 */
public final class HotMemory {
  /**
   * What an index takes and needs.
   *
   * @param frontBytes the part of the heap that its head and its table of sensors take
   * @param unsavedBytes the part of the pool that only a checkpoint can make droppable
   * @param droppableFromMillis when the oldest bins that it could drop begin, or else for ever
   * @param newestMillis where its feed's bins end
   * @param wantedFromMillis the earliest time that queries have lately asked for
   */
  record Use(
      long poolBytes,
      long heapBytes,
      long frontBytes,
      long unsavedBytes,
      long droppableFromMillis,
      long newestMillis,
      long wantedFromMillis) {
    static final Use NONE = new Use(0, 0, 0, 0, Box.FOREVER, 0, Box.FOREVER);
  }

  /** What the indexes count. */
  record Counters(
      LongConsumer bytes, LongConsumer splits, LongConsumer drops, LongConsumer loads) {}

  final BlockPool pool;
  final Executor background;
  final Counters counters;
  private final long mostHeapBytes;
  private final Map<HotIndex, Use> uses = new LinkedHashMap<>();
  private final Set<HotIndex> waitingToLoad = new LinkedHashSet<>();
  private long poolBytes;
  private long heapBytes;
  private long frontBytes;
  private long unsavedBytes;
  private int fronts;
  private boolean loading;
  private boolean allowed = true;

  /** A block has found no hole, and nothing has been dropped since. */
  private boolean lacksRoom;

  public HotMemory(Executor background, long mostPoolBytes, long mostHeapBytes, Meters meters) {
    this.background = background;
    this.mostHeapBytes = mostHeapBytes;
    pool = new BlockPool(mostPoolBytes);
    counters =
        new Counters(
            meters.gauge("gridfold_hot_bytes", "Memory held by the slabs of recent rows"),
            meters.counter("gridfold_cell_splits_total", "Cells split in two"),
            meters.counter(
                "gridfold_slab_drops_total", "Groups of bins that were dropped from memory"),
            meters.counter(
                "gridfold_slab_loads_total", "Ranges of bins that were loaded from files"));
  }

  void onSplits(int splits) {
    counters.splits.accept(splits);
  }

  public synchronized long heapBytes() {
    return heapBytes;
  }

  /** Whether bins that are in no file take room that is needed. */
  public synchronized boolean needsCheckpoint() {
    return unsavedBytes > pool.capacityBytes / 2
        || (unsavedBytes > 0 && isOver() && oldest() == null);
  }

  /** An index that uses nothing is forgotten. */
  synchronized void report(HotIndex index, Use use) {
    Use before = uses.getOrDefault(index, Use.NONE);
    if (use.poolBytes == 0 && use.heapBytes == 0) {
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
    counters.bytes.accept(poolBytes);
    if (isOver() && oldest() instanceof HotIndex other && !other.equals(index)) {
      other.wake.run();
    }
    if (areFrontsOver() && use.frontBytes > before.frontBytes && !mustCloseEarly(index)) {
      least(each -> -each.frontBytes).wake.run();
    }
  }

  /** The holes may all be too small, however many bytes are free. */
  synchronized void onNoRoom() {
    lacksRoom = !uses.isEmpty();
    if (oldest() instanceof HotIndex index) {
      index.wake.run();
    }
  }

  /**
   * Fronts grow with a feed's disorder and its sensors, and dropping bins would not shrink them.
   */
  synchronized boolean mustCloseEarly(HotIndex index) {
    return areFrontsOver() && hasMuchOfTheFronts(index);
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
    return isOver() && index.equals(oldest());
  }

  /** The rest of the pool is for holes, and for what is added before bins have been dropped. */
  private boolean isOver() {
    return lacksRoom || poolBytes > pool.capacityBytes / 32 * 31 || heapBytes > mostHeapBytes;
  }

  /** A front that has begun goes on. */
  public synchronized void allowBeginning(boolean allow) {
    allowed = allow;
  }

  /** Slabs fill the heap's share in the end, so they do not count: the oldest will make room. */
  synchronized boolean mayBegin() {
    return allowed && pool.capacityBytes > 0 && !areFrontsOver();
  }

  /**
   * Returns how many bytes an index may load. Unless that is none, it has the turn until {@link
   * #endLoad}. One load runs at a time, and only into spare room.
   */
  synchronized long beginLoad(HotIndex index) {
    long roomBytes = pool.capacityBytes / 8 * 7 - poolBytes;
    if (roomBytes <= 0 || heapBytes > mostHeapBytes / 8 * 7 || lacksRoom) {
      return 0;
    }
    if (loading) {
      waitingToLoad.add(index);
      return 0;
    }
    loading = true;
    return roomBytes;
  }

  synchronized void endLoad() {
    loading = false;
    List<HotIndex> woken = List.copyOf(waitingToLoad);
    waitingToLoad.clear();
    woken.forEach(index -> index.wake.run());
  }

  /** Null if no index has bins to drop. */
  private @Nullable HotIndex oldest() {
    HotIndex index = uses.isEmpty() ? null : least(Use::droppableFromMillis);
    return uses.getOrDefault(index, Use.NONE).droppableFromMillis < Box.FOREVER ? index : null;
  }

  private HotIndex least(ToLongFunction<Use> measure) {
    return uses.entrySet().stream()
        .min(Comparator.comparingLong(entry -> measure.applyAsLong(entry.getValue())))
        .orElseThrow()
        .getKey();
  }
}
