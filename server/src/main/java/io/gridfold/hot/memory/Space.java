package io.gridfold.hot.memory;

import io.gridfold.kernel.Packed;
import org.jspecify.annotations.Nullable;

/**
 * What a slab's addresses refer to: memory, or a file. Every read of a slab names its range here
 * first. In memory that changes nothing. For a file it gives a checked copy, which lasts for the
 * next {@link PageReader#LONG_RANGES} ranges, or throws. Any thread may call it.
 */
public final class Space {
  public static final Space MEMORY = new Space(null);

  /** The address of a file's offset 0. No process has memory there. */
  public static final long FILE = 1L << 52;

  private final @Nullable Pages pages;

  public Space(@Nullable Pages pages) {
    this.pages = pages;
  }

  public boolean isFile() {
    return pages != null;
  }

  /** Where in memory so many bytes can be read. */
  public long at(long address, long bytes) {
    return pages == null ? address : PageReader.at(pages, address - FILE, bytes);
  }

  public int getInt(long address) {
    return Memory.getInt(at(address, Integer.BYTES));
  }

  public long getLong(long address) {
    return Memory.getLong(at(address, Long.BYTES));
  }

  /** A {@link Packed} column in memory with a range of another's rows, which begins on a byte. */
  public long rows(long column, long first, long until) {
    if (pages == null) {
      return Packed.from(column, first);
    }
    int width = Packed.widthOf(column);
    long bytes = ((until - first) * width + 7) >> 3;
    return Packed.column(at(Packed.address(column, first), bytes), width);
  }

  public long get(long column, long row) {
    long first = row & -Packed.ALIGNED_ROWS;
    return Packed.get(rows(column, first, row + 1), row - first);
  }

  /** Has the disk fetch a range of a file, without waiting for it. */
  public void announce(long from, long until) {
    if (pages != null) {
      pages.announce(from - FILE, until - FILE);
    }
  }
}
