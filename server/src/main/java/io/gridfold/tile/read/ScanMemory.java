package io.gridfold.tile.read;

import io.gridfold.env.HeapShare;
import io.gridfold.env.Tuning;
import java.util.function.LongConsumer;

/**
 * The account of the heap that scans hold at a replica: their pins' rows, and their cursors. Past
 * their share, whichever has over half of it must shrink. Until it has, they borrow from the tails,
 * and once they have half of those, no scan begins. Owned by the main loop.
 */
final class ScanMemory {
  /** A cursor has a batch and a page. Both are smaller on a small node, in step with the share. */
  private static final long MOST_CURSOR_BYTES = 4 << 20;

  private static final int CURSORS_IN_A_SMALL_SHARE = 20;

  private final long shareBytes;
  private final long mostBytes;
  private final long cursorBytes;
  private final LongConsumer borrower;
  private long pinsBytes;
  private long cursorsBytes;

  ScanMemory(Tuning tuning, LongConsumer borrower) {
    this.borrower = borrower;
    shareBytes = tuning.bytesFor(HeapShare.EXPORTS);
    mostBytes = shareBytes + tuning.bytesFor(HeapShare.UNSEALED_ROWS) / 2;
    cursorBytes = Math.min(MOST_CURSOR_BYTES, shareBytes / CURSORS_IN_A_SMALL_SHARE);
  }

  void setPinsBytes(long bytes) {
    pinsBytes = bytes;
    borrower.accept(excessBytes());
  }

  void setCursors(int count) {
    cursorsBytes = count * cursorBytes;
    borrower.accept(excessBytes());
  }

  boolean hasRoom() {
    return pinsBytes + cursorsBytes < mostBytes;
  }

  /** A backup's cursors are never dropped, so they must leave some room for exports. */
  boolean hasRoomForBackup() {
    return pinsBytes + cursorsBytes < mostBytes - shareBytes / 2;
  }

  boolean pinsMustShrink() {
    return excessBytes() > 0 && pinsBytes > shareBytes / 2;
  }

  boolean cursorsMustShrink() {
    return excessBytes() > 0 && cursorsBytes > shareBytes / 2;
  }

  private long excessBytes() {
    return Math.max(0, pinsBytes + cursorsBytes - shareBytes);
  }
}
