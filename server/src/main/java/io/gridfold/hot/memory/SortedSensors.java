package io.gridfold.hot.memory;

import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The cells whose sensors a node has sorted by leaf lately. A city's roads are searched 64 at a
 * time, and would otherwise have each cell sorted ten times over. Any thread may use it.
 */
public final class SortedSensors {
  /** A leaf's row of some rank has the code at that rank plus the leaf's offset. */
  public record Sorted(int[] codes, int[] offsets) {
    long bytes() {
      return (long) Integer.BYTES * codes.length + 512;
    }
  }

  public record Key(Object version, int cell, int firstBin, int endBin) {}

  private final LinkedHashMap<Key, Sorted> cells = new LinkedHashMap<>(16, 0.75f, true);
  private long roomBytes;

  SortedSensors(long roomBytes) {
    this.roomBytes = roomBytes;
  }

  public synchronized @Nullable Sorted get(Key key) {
    return cells.get(key);
  }

  public synchronized void put(Key key, Sorted sorted) {
    roomBytes -= cells.putIfAbsent(key, sorted) == null ? sorted.bytes() : 0;
    while (roomBytes < 0) {
      roomBytes += cells.pollFirstEntry().getValue().bytes();
    }
  }
}
