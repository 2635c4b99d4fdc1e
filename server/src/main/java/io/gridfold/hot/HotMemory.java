package io.gridfold.hot;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;

/**
 * The memory of a node's hot indexes. Once the pool is nearly full, or their share of the heap is,
 * the index with the least recently written bins is asked to drop those. Any thread may call it.
 */
public final class HotMemory {
  /** What an index takes, its heads' part of the heap, and when its oldest bins were written. */
  record Use(long poolBytes, long heapBytes, long headBytes, long oldestUsedAt) {
    static final Use NONE = new Use(0, 0, 0, 0);
  }

  final BlockPool pool;
  final Executor background;

  private final BooleanSupplier hurried;
  private final long mostHeapBytes;
  private final LongConsumer bytesGauge;
  private final LongConsumer splitsCounter;
  private final Map<HotIndex, Use> uses = new LinkedHashMap<>();
  private long poolBytes;
  private long heapBytes;
  private long headBytes;
  private long clock;
  private boolean rebuilding;
  private boolean allowed = true;

  /** A block has found no hole, and nothing has been dropped since. */
  private boolean lacksRoom;

  public HotMemory(
      Executor background,
      BooleanSupplier hurried,
      long mostPoolBytes,
      long mostHeapBytes,
      LongConsumer bytesGauge,
      LongConsumer splitsCounter) {
    this.background = background;
    this.hurried = hurried;
    this.mostHeapBytes = mostHeapBytes;
    this.bytesGauge = bytesGauge;
    this.splitsCounter = splitsCounter;
    pool = new BlockPool(mostPoolBytes);
  }

  /** Counts the bins that the node's indexes have closed. */
  synchronized long tick() {
    return ++clock;
  }

  void onSplits(int splits) {
    splitsCounter.accept(splits);
  }

  /** An index that uses nothing is forgotten. */
  synchronized void report(HotIndex index, Use use) {
    Use before = uses.getOrDefault(index, Use.NONE);
    if (use.equals(Use.NONE)) {
      uses.remove(index);
    } else {
      uses.put(index, use);
    }
    lacksRoom &= use.poolBytes >= before.poolBytes && !uses.isEmpty();
    poolBytes += use.poolBytes - before.poolBytes;
    heapBytes += use.heapBytes - before.heapBytes;
    headBytes += use.headBytes - before.headBytes;
    bytesGauge.accept(poolBytes);
    if (isOver() && !oldest().equals(index)) {
      oldest().wake.run();
    }
    if (areHeadsOver() && !mustCloseEarly(index)) {
      least(each -> -each.headBytes).wake.run();
    }
  }

  /** The holes may all be too small, however many bytes are free. */
  synchronized void onNoRoom() {
    if (!uses.isEmpty()) {
      lacksRoom = true;
      oldest().wake.run();
    }
  }

  /** Heads grow with a feed's disorder, and dropping slabs would not shrink them. */
  synchronized boolean mustCloseEarly(HotIndex index) {
    return areHeadsOver() && hasMuchOfTheHeads(index);
  }

  /** Closing early has not been enough. */
  synchronized boolean mustEnd(HotIndex index) {
    return headBytes > mostHeapBytes / 3 * 2 && hasMuchOfTheHeads(index);
  }

  private boolean hasMuchOfTheHeads(HotIndex index) {
    return uses.getOrDefault(index, Use.NONE).headBytes * uses.size() >= headBytes;
  }

  private boolean areHeadsOver() {
    return headBytes > mostHeapBytes / 2;
  }

  synchronized boolean mustShrink(HotIndex index) {
    return isOver() && oldest().equals(index);
  }

  /** The rest of the pool is for holes, and for what is added before a slab has been dropped. */
  private boolean isOver() {
    return lacksRoom || poolBytes > pool.capacityBytes / 32 * 31 || heapBytes > mostHeapBytes;
  }

  /** An index that has begun goes on. */
  public synchronized void allowBeginning(boolean allow) {
    allowed = allow;
  }

  /** Slabs fill the heap's share in the end, so they do not count: the oldest will make room. */
  synchronized boolean mayBegin() {
    return allowed && pool.capacityBytes > 0 && headBytes <= mostHeapBytes / 3 * 2;
  }

  /**
   * One rebuild runs at a time, so that they leave the node its cores, only into spare room, and
   * not while the feed waits for seals.
   */
  synchronized boolean mayRebuild() {
    return !rebuilding
        && !hurried.getAsBoolean()
        && poolBytes <= pool.capacityBytes / 5 * 4
        && heapBytes <= mostHeapBytes / 4 * 3;
  }

  synchronized boolean beginRebuild() {
    boolean may = mayRebuild();
    rebuilding |= may;
    return may;
  }

  synchronized void endRebuild() {
    rebuilding = false;
  }

  private HotIndex oldest() {
    return least(Use::oldestUsedAt);
  }

  private HotIndex least(ToLongFunction<Use> measure) {
    return uses.entrySet().stream()
        .min(Comparator.comparingLong(entry -> measure.applyAsLong(entry.getValue())))
        .orElseThrow()
        .getKey();
  }
}
