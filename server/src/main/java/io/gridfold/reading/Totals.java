package io.gridfold.reading;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The count, sum, minimum and maximum of each of some buckets, and the work that they took. Sums
 * are 128 bits wide, so partials add up exactly in any order. One thread uses it at a time.
 */
public final class Totals {
  private static final int COUNT = 0;
  private static final int SUM_HIGH = 1;
  private static final int SUM_LOW = 2;
  private static final int MIN = 3;
  private static final int MAX = 4;
  private static final int FIELDS = 5;
  static final int WORK_FIELDS = 4;

  private final long[] slots;
  private long cellsSummarized;
  private long rowsScanned;
  private long rowsBuffered;
  private long searchNanos;

  public Totals(int buckets) {
    slots = new long[buckets * FIELDS];
  }

  public int buckets() {
    return slots.length / FIELDS;
  }

  void clear() {
    Arrays.fill(slots, 0);
    forgetWork();
  }

  /** Sets the counts of cells and rows to 0. */
  public void forgetWork() {
    cellsSummarized = 0;
    rowsScanned = 0;
    rowsBuffered = 0;
  }

  /** Adds one reading. */
  public void add(int bucket, long valueE6) {
    add(bucket, 1, valueE6 >> 63, valueE6, valueE6, valueE6);
  }

  /** Adds a summary whose sum is the two's complement number {@code sumHigh:sumLow}. */
  public void add(int bucket, long count, long sumHigh, long sumLow, long minE6, long maxE6) {
    if (count == 0) {
      return;
    }
    int at = bucket * FIELDS;
    // No branch, since a grid's rows meet empty buckets, which are all zeros, in no order.
    long first = (slots[at + COUNT] - 1) >> 63;
    long before = slots[at + SUM_LOW];
    long low = before + sumLow;
    slots[at + COUNT] += count;
    slots[at + SUM_HIGH] += sumHigh + (((before & sumLow) | ((before | sumLow) & ~low)) >>> 63);
    slots[at + SUM_LOW] = low;
    slots[at + MIN] = Math.min(slots[at + MIN] | (first & minE6), minE6);
    slots[at + MAX] = Math.max(slots[at + MAX] | (first & maxE6), maxE6);
  }

  /** Adds a summary whose sum has wrapped, and comes with that of the values' high 32 bits. */
  public void addHalves(
      int bucket, long count, long wrappedSum, long highHalves, long minE6, long maxE6) {
    long carry = Long.compareUnsigned(wrappedSum, highHalves << 32) < 0 ? 1 : 0;
    add(bucket, count, (highHalves >> 32) + carry, wrappedSum, minE6, maxE6);
  }

  /** Adds one bucket of other totals, which may be these. */
  public void add(int bucket, Totals other, int otherBucket) {
    addFields(bucket, other.slots, otherBucket * FIELDS);
  }

  private void addFields(int bucket, long[] from, int at) {
    add(
        bucket,
        from[at + COUNT],
        from[at + SUM_HIGH],
        from[at + SUM_LOW],
        from[at + MIN],
        from[at + MAX]);
  }

  public void addWork(long cells, long scanned, long buffered) {
    cellsSummarized += cells;
    rowsScanned += scanned;
    rowsBuffered += buffered;
  }

  /** Notes in a share's packed result, which nobody else holds, how long it took. */
  public static void setSearchTime(long[] packed, long nanos) {
    packed[3] = nanos;
  }

  /** The work and the buckets that are not empty, for {@link #addPacked}. */
  public long[] pack() {
    int used = 0;
    for (int bucket = 0; bucket < buckets(); bucket++) {
      used += count(bucket) == 0 ? 0 : 1;
    }
    long[] packed = new long[WORK_FIELDS + used * (1 + FIELDS)];
    packWork(packed);
    for (int bucket = 0, at = WORK_FIELDS; at < packed.length; bucket++) {
      if (count(bucket) != 0) {
        packed[at] = bucket;
        System.arraycopy(slots, bucket * FIELDS, packed, at + 1, FIELDS);
        at += 1 + FIELDS;
      }
    }
    return packed;
  }

  void packWork(long[] packed) {
    packed[0] = cellsSummarized;
    packed[1] = rowsScanned;
    packed[2] = rowsBuffered;
    packed[3] = searchNanos;
  }

  public void addPacked(long[] packed) {
    addWork(packed[0], packed[1], packed[2]);
    searchNanos += packed[3];
    for (int at = WORK_FIELDS; at < packed.length; at += 1 + FIELDS) {
      addFields((int) packed[at], packed, at + 1);
    }
  }

  /** All the buckets' counts, where so many words begin with what {@link #pack} gave. */
  public static long countOfPacked(long[] packed, int words) {
    long count = 0;
    for (int at = WORK_FIELDS; at < words; at += 1 + FIELDS) {
      count += packed[at + 1 + COUNT];
    }
    return count;
  }

  public long count(int bucket) {
    return slots[bucket * FIELDS + COUNT];
  }

  long sumHigh(int bucket) {
    return slots[bucket * FIELDS + SUM_HIGH];
  }

  long sumLow(int bucket) {
    return slots[bucket * FIELDS + SUM_LOW];
  }

  public BigInteger sumE6(int bucket) {
    return sum(sumHigh(bucket), sumLow(bucket));
  }

  /** The two's complement number {@code high:low}. */
  public static BigInteger sum(long high, long low) {
    return high == low >> 63
        ? BigInteger.valueOf(low)
        : new BigInteger(ByteBuffer.allocate(16).putLong(high).putLong(low).array());
  }

  /** Meaningless for an empty bucket, as is {@link #maxE6}. */
  public long minE6(int bucket) {
    return slots[bucket * FIELDS + MIN];
  }

  public long maxE6(int bucket) {
    return slots[bucket * FIELDS + MAX];
  }

  public long cellsSummarized() {
    return cellsSummarized;
  }

  public long rowsScanned() {
    return rowsScanned;
  }

  /** The scanned rows that were not yet in cells. */
  public long rowsBuffered() {
    return rowsBuffered;
  }

  /** How long the searches took, on all nodes together. */
  public long searchNanos() {
    return searchNanos;
  }
}
