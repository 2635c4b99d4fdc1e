package io.gridfold.hot;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * The memory of a node's hot indexes. Past its bound, the index with the least recently written
 * slab is asked to drop that. Any thread may call it.
 */
public final class HotMemory {
  private record Use(long bytes, long oldestUsedAt) {}

  private final long boundBytes;
  private final LongConsumer bytesGauge;
  private final LongConsumer splitsCounter;
  private final Map<HotIndex, Use> uses = new LinkedHashMap<>();
  private long bytes;
  private long clock;
  private boolean rebuilding;

  public HotMemory(long boundBytes, LongConsumer bytesGauge, LongConsumer splitsCounter) {
    this.boundBytes = boundBytes;
    this.bytesGauge = bytesGauge;
    this.splitsCounter = splitsCounter;
  }

  /** Counts the bins that the node's indexes have closed. */
  synchronized long tick() {
    return ++clock;
  }

  void onSplits(int splits) {
    splitsCounter.accept(splits);
  }

  /** An index of no bytes is forgotten. */
  synchronized void report(HotIndex index, long ownBytes, long oldestUsedAt) {
    Use before =
        ownBytes == 0 ? uses.remove(index) : uses.put(index, new Use(ownBytes, oldestUsedAt));
    bytes += ownBytes - (before == null ? 0 : before.bytes);
    bytesGauge.accept(bytes);
    if (bytes > boundBytes && !oldest().equals(index)) {
      oldest().wake.run();
    }
  }

  synchronized boolean mustShrink(HotIndex index) {
    return bytes > boundBytes && oldest().equals(index);
  }

  boolean hasAny() {
    return boundBytes > 0;
  }

  /**
   * One rebuild runs at a time, so that they leave the node its cores, and only into spare room.
   */
  synchronized boolean mayRebuild() {
    return !rebuilding && bytes <= boundBytes / 8 * 7;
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
    return uses.entrySet().stream()
        .min((one, other) ->
            Long.compare(one.getValue().oldestUsedAt, other.getValue().oldestUsedAt))
        .orElseThrow()
        .getKey();
  }
}
