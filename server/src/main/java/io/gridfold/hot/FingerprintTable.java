package io.gridfold.hot;

import io.gridfold.env.SecretHash;
import io.gridfold.hot.memory.Block;
import io.gridfold.hot.memory.BlockPool;
import io.gridfold.hot.memory.Memory;
import io.gridfold.kernel.Packed;
import java.lang.foreign.Arena;
import java.util.Arrays;

/**
 * Tells which of 64 generations of rows may hold a reading, from one cache line. It lies in the hot
 * index's pool, at about six bytes a row. One thread uses it at a time.
 *
 * <p>A reading's <b>fingerprint</b> names a shard, and 26 more of its bits a line there. An entry
 * is those bits and a generation. A line is a count and up to 15 entries, and a full one overflows
 * into the next. Shards grow one by one, so the table needs neither a large hole nor a long pause.
 */
public final class FingerprintTable {
  public static final int GENERATIONS = Long.SIZE;
  public static final int BYTES_A_ROW = 7;
  public static final int AT_ONCE = 256;

  private static final int GENERATION_BITS = 6;
  private static final int LINE_ENTRIES = 15;
  private static final int FETCHED_LINES = 3;

  /** The mean entries in a line after a shard has grown, and at which it does. */
  private static final int FEW_ENTRIES = 8;

  private static final int MANY_ENTRIES = 12;

  /** A shard gets so many lines in two steps, since each costs as much as adding 100 rows. */
  private static final int QUICK_LINES = 32;

  /** A shard's word is its number of lines, and above that its address in lines. */
  private static final int LINE_COUNT_BITS = 22;

  private static final long EMPTY =
      wordOf(Arena.global().allocate(Memory.LINE_BYTES, Memory.LINE_BYTES).address(), 0);

  private static final long BOTH_HALVES = 1L << Integer.SIZE | 1;

  /** A pool has a shard for each 2 MiB, so that even a full table is seldom mistaken. */
  private static final int POOL_BITS_A_SHARD = 21;

  private static final int MOST_SHARD_BITS = 10;

  private final BlockPool pool;
  private final long[] shards;
  private final int[] sizes;
  private final long[] lines = new long[AT_ONCE];
  private long bytes;
  private long rows;

  /** Takes what was read only to warm the cache, so that the compiler keeps the reads. */
  long touched;

  /** Once a shard has found no room to grow, it adds no more. */
  private boolean isFull;

  public FingerprintTable(HotMemory memory) {
    pool = memory.pool;
    int bits = Packed.bitsOf(pool.capacityBytes) - POOL_BITS_A_SHARD;
    sizes = new int[1 << Math.clamp(bits, 0, MOST_SHARD_BITS)];
    shards = new long[sizes.length];
    Arrays.fill(shards, EMPTY);
  }

  /** The time tells apart readings of a large table that have the same hash. */
  public static long fingerprint(int hash, long timeMillis) {
    return SecretHash.spread(SecretHash.term(0, timeMillis) + SecretHash.term(1, hash));
  }

  public long bytes() {
    return bytes;
  }

  public long heapBytes() {
    return (long) Long.BYTES * (shards.length + lines.length) + (long) Integer.BYTES * sizes.length;
  }

  public long rows() {
    return rows;
  }

  public boolean isFull() {
    return isFull;
  }

  public void free() {
    for (int number = 0; number < shards.length; number++) {
      replace(number, EMPTY);
    }
  }

  /**
   * Replaces each fingerprint by a bit for each generation that may have it. It also adds each to a
   * generation, unless that is negative.
   */
  public void findOrAdd(long[] prints, int count, int generation) {
    fetch(prints, count);
    for (int i = 0; i < count; i++) {
      int number = shardOf(prints[i]);
      int entry = entryOf(prints[i]);
      long shard = shards[number];
      long line = home(shard, entry);
      long found = generationsIn(line, entry);
      while (Memory.getInt(line) == LINE_ENTRIES) {
        line = after(shard, line);
        found |= generationsIn(line, entry);
      }
      prints[i] = found;
      if (generation >= 0 && (found >>> generation & 1) == 0 && !isFull) {
        add(number, line, entry | generation);
      }
    }
  }

  private void add(int number, long line, int entry) {
    if (sizes[number] < MANY_ENTRIES * lines(shards[number])) {
      append(line, entry);
    } else if (grow(number)) {
      put(shards[number], entry);
    }
    sizes[number]++;
    rows++;
  }

  /** Reads the lines, and then those that they overflow into, so that the cache misses overlap. */
  private void fetch(long[] prints, int count) {
    for (int i = 0; i < count; i++) {
      lines[i] = home(shards[shardOf(prints[i])], entryOf(prints[i]));
    }
    // A block may be read a little past its end.
    for (int round = 0, left = count; round < FETCHED_LINES; round++) {
      long seen = 0;
      for (int i = 0; i < left; i++) {
        seen += Memory.getInt(lines[i]);
      }
      touched = seen;
      int full = 0;
      for (int i = 0; i < left; i++) {
        long line = lines[i];
        lines[full] = line + Memory.LINE_BYTES;
        full += ((Memory.getInt(line) & LINE_ENTRIES) + 1) / (LINE_ENTRIES + 1);
      }
      left = full;
    }
  }

  /** It compares two entries at a time, and only after a match looks at which are in use. */
  private static long generationsIn(long line, int entry) {
    long wanted = Integer.toUnsignedLong(entry) * BOTH_HALVES;
    long borrows = 0;
    for (int at = 0; at < Memory.LINE_BYTES; at += Long.BYTES) {
      long differing = (Memory.getLong(line + at) ^ wanted) >>> GENERATION_BITS;
      borrows |= (differing & (-1 >>> GENERATION_BITS) * BOTH_HALVES) - BOTH_HALVES;
    }
    long found = 0;
    if ((borrows & BOTH_HALVES << (Integer.SIZE - 1)) != 0) {
      for (int at = Integer.BYTES * Memory.getInt(line); at > 0; at -= Integer.BYTES) {
        int held = Memory.getInt(line + at);
        found |= (held ^ entry) >>> GENERATION_BITS == 0 ? 1L << held : 0;
      }
    }
    return found;
  }

  private static void put(long shard, int entry) {
    long line = home(shard, entry);
    while (Memory.getInt(line) == LINE_ENTRIES) {
      line = after(shard, line);
    }
    append(line, entry);
  }

  private static void append(long line, int entry) {
    int count = Memory.getInt(line) + 1;
    Memory.putInt(line + (long) Integer.BYTES * count, entry);
    Memory.putInt(line, count);
  }

  /** Each shard grows by a factor of its own, so that they do not all do so at once. */
  private boolean grow(int number) {
    long count = 1 + 64L * sizes[number] / (64 * FEW_ENTRIES + number % 64);
    count = Math.max(count, Math.min(QUICK_LINES, QUICK_LINES / 4 * (1 + lines(shards[number]))));
    Block block;
    try {
      block = pool.allocate(count * Memory.LINE_BYTES);
    } catch (BlockPool.FullException _) {
      isFull = true;
      return false;
    }
    Memory.ALL.asSlice(block.address(), block.bytes()).fill((byte) 0);
    long old = shards[number];
    long grown = wordOf(block.address(), count);
    for (long line = start(old); line < end(old); line += Memory.LINE_BYTES) {
      for (int at = Integer.BYTES * Memory.getInt(line); at > 0; at -= Integer.BYTES) {
        put(grown, Memory.getInt(line + at));
      }
    }
    replace(number, grown);
    return true;
  }

  private void replace(int number, long shard) {
    long old = shards[number];
    if (old != EMPTY) {
      pool.free(new Block(start(old), end(old) - start(old)));
    }
    bytes += (lines(shard) - lines(old)) * Memory.LINE_BYTES;
    shards[number] = shard;
  }

  private int shardOf(long print) {
    return (int) (print >>> (Integer.SIZE + GENERATION_BITS - MOST_SHARD_BITS))
        & (sizes.length - 1);
  }

  private static int entryOf(long print) {
    return (int) (print >>> Integer.SIZE) & -GENERATIONS;
  }

  /** Lines are in the order of their entries, so growing reads and writes memory in order. */
  private static long home(long shard, int entry) {
    long line = (Integer.toUnsignedLong(entry & -GENERATIONS) * lines(shard)) >>> Integer.SIZE;
    return start(shard) + line * Memory.LINE_BYTES;
  }

  private static long after(long shard, long line) {
    return line + Memory.LINE_BYTES < end(shard) ? line + Memory.LINE_BYTES : start(shard);
  }

  private static long wordOf(long address, long lineCount) {
    return (address / Memory.LINE_BYTES) << LINE_COUNT_BITS | lineCount;
  }

  private static long lines(long shard) {
    return shard & ((1L << LINE_COUNT_BITS) - 1);
  }

  private static long start(long shard) {
    return (shard >>> LINE_COUNT_BITS) * Memory.LINE_BYTES;
  }

  private static long end(long shard) {
    return start(shard) + lines(shard) * Memory.LINE_BYTES;
  }
}
