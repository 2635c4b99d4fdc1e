package io.gridfold.breakdown;

import io.gridfold.env.SecretHash;
import java.util.Arrays;

/**
 * A count, and perhaps a sum, for each pair of a bucket and a key. The <b>entries</b> lie end to
 * end, and each is named by where it begins. One thread uses it.
 */
final class Tallies {
  /** An entry's words. The first has the bucket in its high half, and the count in its low one. */
  static final int KEY = 1;

  static final int SUM_HIGH = 2;
  static final int SUM_LOW = 3;

  /** The widths of an entry without a sum, and with one. */
  static final int COUNTED = 2;

  static final int SUMMED = 4;

  static final int FEW_SLOTS = 64;

  private final int width;
  private long[] words = new long[64];
  private int used;

  /** Each entry plus one, by its hash. At most half are taken. */
  private int[] slots;

  /** It begins with so many slots, a power of two. */
  Tallies(int width, int firstSlots) {
    slots = new int[firstSlots];
    this.width = width;
  }

  static int bucket(long[] words, int entry) {
    return (int) (words[entry] >>> Integer.SIZE);
  }

  static long count(long[] words, int entry) {
    return words[entry] & 0xFFFF_FFFFL;
  }

  long[] words() {
    return words;
  }

  /** How many of the words are entries'. */
  int used() {
    return used;
  }

  /** Finds an entry, or makes an empty one. */
  int entry(int bucket, long key) {
    int slot = slot(bucket, key);
    return slots[slot] > 0 ? slots[slot] - 1 : make(slot, bucket, key);
  }

  private int slot(int bucket, long key) {
    int slot =
        SecretHash.finish(SecretHash.term(0, key) + SecretHash.term(1, bucket))
            & (slots.length - 1);
    for (int entry;
        (entry = slots[slot] - 1) >= 0
            && (words[entry + KEY] != key || bucket(words, entry) != bucket); ) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private int make(int slot, int bucket, long key) {
    if (used + width > words.length) {
      words = Arrays.copyOf(words, used + used / 2);
    }
    words[used] = (long) bucket << Integer.SIZE;
    words[used + KEY] = key;
    slots[slot] = used + 1;
    used += width;
    if (2 * used > width * slots.length) {
      slots = new int[2 * slots.length];
      for (int entry = 0; entry < used; entry += width) {
        slots[slot(bucket(words, entry), words[entry + KEY])] = entry + 1;
      }
    }
    return used - width;
  }

  void addCount(int entry, long count) {
    words[entry] += count;
  }

  /** The sum is the two's complement number {@code high:low}. */
  void add(int entry, long count, long high, long low) {
    words[entry] += count;
    words[entry + SUM_LOW] += low;
    words[entry + SUM_HIGH] +=
        high + (Long.compareUnsigned(words[entry + SUM_LOW], low) < 0 ? 1 : 0);
  }

  /** Adds the count and the sum of an entry among other words. */
  void add(int entry, long[] others, int other) {
    add(entry, count(others, other), others[other + SUM_HIGH], others[other + SUM_LOW]);
  }

  /** Copies the entries in order of bucket, of which there are so many. */
  void copyTo(long[] into, int at, int buckets) {
    int[] starts = new int[buckets + 1];
    for (int entry = 0; entry < used; entry += width) {
      starts[bucket(words, entry) + 1] += width;
    }
    for (int bucket = 0; bucket < buckets; bucket++) {
      starts[bucket + 1] += starts[bucket];
    }
    for (int entry = 0; entry < used; entry += width) {
      System.arraycopy(words, entry, into, at + starts[bucket(words, entry)], width);
      starts[bucket(words, entry)] += width;
    }
  }
}
