package io.gridfold.cell.repeat;

import io.gridfold.cell.BloomFilter;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;

/**
 * Filters of all the rows that a tile holds in memory. Rows that arrive out of order overlap dozens
 * of small runs in time, and this spares nearly all of them a look at each. Its owner's lock guards
 * it, and only the tile's writer reads or sets the filters' bits.
 */
public final class Sieve {
  private static final int LEAST_ROWS = 256;
  private static final int MOST_ROWS = 1 << 23;

  /** Oldest first. Each has room for all that was unsealed before it, so they are few. */
  private List<BloomFilter> filters = List.of();

  /** For each filter, the count of offered rows at which it is full. */
  private final ArrayDeque<Long> fullAt = new ArrayDeque<>();

  private long offered;
  private long sealed;

  /** Counts more rows, and returns the filters. The last has room for these rows. */
  public List<BloomFilter> offer(int rows) {
    if (fullAt.isEmpty() || offered + rows > fullAt.getLast()) {
      int room = Math.max(rows, Math.clamp(offered - sealed, LEAST_ROWS, MOST_ROWS));
      filters = Stream.concat(filters.stream(), Stream.of(new BloomFilter(room))).toList();
      fullAt.add(offered + room);
    }
    offered += rows;
    return filters;
  }

  /** How many rows have ever been offered. */
  public long offered() {
    return offered;
  }

  /** Drops the filters that hold only rows from the first so many, which have left memory. */
  public void forget(long rows) {
    sealed = rows;
    while (!fullAt.isEmpty() && Math.min(offered, fullAt.getFirst()) <= rows) {
      fullAt.removeFirst();
      filters = List.copyOf(filters.subList(1, filters.size()));
    }
  }
}
