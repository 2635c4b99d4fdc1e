package io.gridfold.store;

import io.gridfold.cell.RunShape;
import io.gridfold.env.HeapShare;
import io.gridfold.env.MemoryAccount;
import io.gridfold.hot.slab.HotShape;

/**
 * The sizes that shape a node's stores. None affects what an answer is.
 *
 * @param leafRows a leaf cell with more rows than this splits
 * @param tailRows the most rows in a tail. A quarter of it is folded at once
 * @param binRows about how many rows a bin of the hot index holds
 * @param slabRows about the most rows, close in time, that share one tree
 * @param segmentRows the most rows that are merged into one run
 * @param recentMillis a segment this far behind the node's newest rows becomes a single slab
 * @param cacheBytes an eighth of the measure of the stores' {@link HeapShare}s
 * @param hotBytes memory for the tiles' hot indexes
 */
public record StoreSettings(
    int leafRows,
    int tailRows,
    int binRows,
    int slabRows,
    int segmentRows,
    long recentMillis,
    long cacheBytes,
    long hotBytes) {
  private static final int MAX_SEGMENT_ROWS = 1 << 24;

  /** So much memory for each row of a bin holds about 30 slabs. */
  private static final int HOT_BYTES_A_BIN_ROW = 1 << 16;

  /** The hot index serves windows of a quarter of an hour, and series of them. */
  private static final long HOT_MILLIS = 25 * 60_000;

  /**
   * Each column of such a tail fills whole regions of the collector, so it is never copied, and is
   * freed at once. Smaller ones leave the old generation full of holes.
   */
  private static final int LARGE_TAIL_ROWS = (1 << 18) - 8;

  /** What a row takes while it is merged. */
  private static final int BUILD_BYTES_A_ROW = 80;

  /** So many sensors of a join or a digest take as much. */
  static final int SENSORS_A_ROW = 8;

  private static final int CACHES_IN_MEMORY = 8;

  public StoreSettings {
    var _ = new RunShape(leafRows, slabRows, 1);
    require("segment-rows", segmentRows, 16, MAX_SEGMENT_ROWS);
    require("tail-rows", tailRows, 1, MAX_SEGMENT_ROWS);
    require("bin-rows", binRows, 2, HotShape.MOST_BIN_ROWS);
    require("hot-bytes", hotBytes, 0, Long.MAX_VALUE);
    require("cache-bytes", cacheBytes, 0, Long.MAX_VALUE);
  }

  /** A node with a smaller cache has a smaller heap, and so builds smaller segments. */
  public static StoreSettings standard(long cacheBytes, long hotBytes) {
    int segmentRows = Math.clamp(buildRows(cacheBytes) * 3 / 4, 1 << 17, 1 << 22);
    int tailRows = segmentRows < 1 << 21 ? segmentRows / 64 : LARGE_TAIL_ROWS;
    int binRows =
        Integer.highestOneBit(
            Math.clamp(
                hotBytes / HOT_BYTES_A_BIN_ROW, HotShape.LEAST_BIN_ROWS, HotShape.MOST_BIN_ROWS));
    return new StoreSettings(
        1024, tailRows, binRows, 1 << 20, segmentRows, 3_600_000, cacheBytes, hotBytes);
  }

  /** The most sensors of one file that a join or a digest holds. A larger node's may have more. */
  long mostCodes() {
    return Math.max(1 << 20, (long) SENSORS_A_ROW * buildRows(cacheBytes));
  }

  long bytesFor(HeapShare share) {
    return share.of(CACHES_IN_MEMORY * cacheBytes);
  }

  RunShape recentShape() {
    return new RunShape(leafRows, slabRows, recentMillis);
  }

  public HotShape hotShape() {
    // Heads of fuller bins need heap too.
    long roomBytes = Math.min(hotBytes, hotHeapBytes() / 2);
    return HotShape.of(binRows, roomBytes, Math.min(recentMillis, HOT_MILLIS));
  }

  /** The heap for the indexes' heads, sensors, bounds and saved boxes. */
  long hotHeapBytes() {
    return Math.max(1 << 20, bytesFor(HeapShare.HOT_INDEXES))
        + MemoryAccount.frontBytes(hotBytes)
        + lentBytes();
  }

  /** The last part of that, which the tails have while the indexes do not need it. */
  long lentBytes() {
    return bytesFor(HeapShare.UNSEALED_ROWS) / 2;
  }

  /** The heap for the pieces of heat maps. */
  long pieceBytes() {
    return Math.max(1 << 20, bytesFor(HeapShare.PIECES));
  }

  /**
   * The most rows in all merges at once. Each merge holds its output and one unpacked slab, which
   * for old rows is all of them. It grows with the heap.
   */
  long mergingRows() {
    return Math.max(segmentRows * 4L / 3, buildRows(cacheBytes));
  }

  private static long buildRows(long cacheBytes) {
    return HeapShare.BUILDS.of(CACHES_IN_MEMORY * cacheBytes) / BUILD_BYTES_A_ROW;
  }

  /** So small that a few dozen rows make cells split, seal and compact. */
  public static StoreSettings tiny() {
    return new StoreSettings(4, 8, 4, 16, 96, 2_000, 4096, 1 << 20);
  }

  private static void require(String name, long value, long least, long most) {
    if (value < least || value > most) {
      throw new IllegalArgumentException(
          name + " must be from " + least + " to " + most + " but is " + value);
    }
  }
}
