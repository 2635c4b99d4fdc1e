package io.gridfold.hot.memory;

import io.gridfold.kernel.Packed;
import java.lang.foreign.ValueLayout;

/**
 * Brings cache lines in together. A miss that waits by itself costs as much as twenty that overlap,
 * and loads overlap in a tight loop. One thread uses it at a time.
 */
public final class CacheLines {
  private static final int MOST_RUNS = 1_024;
  private static final int START_BYTES = 4 * Memory.LINE_BYTES;

  /** Where each run's first line begins, and where its bytes end. */
  private final long[] runs = new long[2 * MOST_RUNS];

  private int size;
  private long bytes;
  private Space space = Space.MEMORY;

  /** Takes what was read, so that the compiler keeps the reads. */
  public long seen;

  /** About how many lines wait. */
  public long size() {
    return bytes / Memory.LINE_BYTES + size / 2;
  }

  /** Says what the next addresses refer to. A file's are announced to the disk, and not read. */
  public void read(Space next) {
    space = next;
    clear();
  }

  /** The same, but it first fetches what was wanted elsewhere. */
  @SuppressWarnings("ReferenceEquality")
  public void turnTo(Space next) {
    if (next != space) {
      fetch();
      space = next;
    }
  }

  public void clear() {
    size = 0;
    bytes = 0;
  }

  public void want(long address) {
    want(address, address + 1);
  }

  public void want(long from, long until) {
    if (size == runs.length) {
      fetch();
    }
    runs[size++] = from & -Memory.LINE_BYTES;
    runs[size++] = until;
    bytes += until - from;
  }

  /** Wants what the kernels load for a range of a packed column's rows. */
  public void want(long column, int from, int until) {
    want(
        Packed.address(column, from & -Packed.ALIGNED_ROWS),
        Packed.loadedUntil(column, from, until));
  }

  /**
   * The same for a range that a kernel will read once, from its start. The processor fetches the
   * rest of that by itself while the kernel works. See journal/the-start-of-each-column.md.
   */
  public void wantStart(long column, int from, int until) {
    long start = Packed.address(column, from & -Packed.ALIGNED_ROWS);
    long end = Packed.loadedUntil(column, from, until);
    want(start, space.isFile() ? end : Math.min(end, start + START_BYTES));
  }

  public void fetch() {
    if (space.isFile()) {
      for (int run = 0; run < size; run += 2) {
        space.announce(runs[run], runs[run + 1]);
      }
      clear();
    }
    long sum = 0;
    for (int run = 0; run < size; run += 2) {
      long until = runs[run + 1];
      for (long at = runs[run]; at < until; at += Memory.LINE_BYTES) {
        sum += Memory.ALL.get(ValueLayout.JAVA_BYTE, at);
      }
    }
    seen += sum;
    clear();
  }
}
