package io.gridfold.hot.memory;

import java.lang.foreign.MemorySegment;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A node's memory for hot indexes, outside the heap. The smallest hole that fits is used, so the
 * untouched end goes last. Any thread may call it.
 */
public final class BlockPool {
  /** No hole is large enough. */
  public static final class FullException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public final long bytes;

    FullException(long bytes) {
      this.bytes = bytes;
    }
  }

  /** A pool this small overwrites what is freed, so that tests see a reader that comes too late. */
  private static final long OVERWRITING_BYTES = 64 << 20;

  /** A vector, or a guess at where rows end, may reach this far past a block. */
  private static final int SPARE_BYTES = 4 * Memory.LINE_BYTES;

  /** Less than this is not worth giving back, and then touching again. */
  private static final long LEAST_GIVEN_BACK_BYTES = 256 << 20;

  public final long capacityBytes;

  private final TreeMap<Long, Block> holes = new TreeMap<>();
  private final TreeSet<Block> bySize =
      new TreeSet<>(Comparator.comparingLong(Block::bytes).thenComparingLong(Block::address));

  /** Keeps the memory mapped. */
  private @Nullable MemorySegment reserved;

  private long usedBytes;

  /** The most that was in use since the holes were last given back. */
  private long peakBytes;

  public BlockPool(long capacityBytes) {
    this.capacityBytes = capacityBytes & -Memory.LINE_BYTES;
  }

  /** The block holds whatever it last did. */
  public synchronized Block allocate(long leastBytes) {
    if (reserved == null) {
      reserved = HugePages.reserve(capacityBytes + SPARE_BYTES);
      addHole(new Block(reserved.address(), Math.max(0, reserved.byteSize() - SPARE_BYTES)));
    }
    long bytes = Memory.wholeLines(Math.max(1, leastBytes));
    Block hole = bySize.ceiling(new Block(0, bytes));
    if (hole == null) {
      throw new FullException(bytes);
    }
    removeHole(hole);
    addHole(new Block(hole.address() + bytes, hole.bytes() - bytes));
    usedBytes += bytes;
    peakBytes = Math.max(peakBytes, usedBytes);
    return new Block(hole.address(), bytes);
  }

  public synchronized boolean isNearlyFull() {
    return usedBytes > capacityBytes / 8 * 7;
  }

  public synchronized void free(Block block) {
    if (capacityBytes <= OVERWRITING_BYTES) {
      Memory.ALL.asSlice(block.address(), block.bytes()).fill((byte) 1);
    }
    long from = block.address();
    long until = block.end();
    if (holes.get(until) instanceof Block after) {
      removeHole(after);
      until = after.end();
    }
    Map.Entry<Long, Block> before = holes.lowerEntry(from);
    if (before != null && before.getValue().end() == from) {
      removeHole(before.getValue());
      from = before.getValue().address();
    }
    addHole(new Block(from, until - from));
    usedBytes -= block.bytes();
    if (peakBytes - usedBytes > Math.max(usedBytes, LEAST_GIVEN_BACK_BYTES)) {
      giveHolesBack();
    }
  }

  /**
   * What the indexes no longer cover is read from segments, which need the room for their pages.
   */
  private void giveHolesBack() {
    holes.values().forEach(hole -> HugePages.giveBack(hole.address(), hole.end()));
    peakBytes = usedBytes;
  }

  private void addHole(Block hole) {
    if (hole.bytes() > 0) {
      holes.put(hole.address(), hole);
      bySize.add(hole);
    }
  }

  private void removeHole(Block hole) {
    holes.remove(hole.address());
    bySize.remove(hole);
  }
}
