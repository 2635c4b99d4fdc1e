package io.gridfold.breakdown;

import java.util.Arrays;

/**
 * Tallies that lie end to end, each of the same number of words and named by where it begins. An
 * entry's first word has its bucket in the high half, and its count of rows in the low one. One
 * thread uses it.
 */
class Entries {
  final int width;
  long[] words = new long[64];

  /** How many of the words are entries'. The others are 0. */
  int used;

  Entries(int width) {
    this.width = width;
  }

  static int bucket(long[] words, int entry) {
    return (int) (words[entry] >>> Integer.SIZE);
  }

  static long count(long[] words, int entry) {
    return words[entry] & 0xFFFF_FFFFL;
  }

  /** Makes an entry with no rows, whose second word says what it counts. */
  final int append(int bucket, long key) {
    if (used + width > words.length) {
      words = Arrays.copyOf(words, used + used / 2);
    }
    words[used] = (long) bucket << Integer.SIZE;
    words[used + 1] = key;
    used += width;
    return used - width;
  }

  final int size() {
    return used / width;
  }

  /** The entries in order of bucket, of which there are so many. */
  final int[] byBucket(int buckets) {
    int[] starts = new int[buckets + 1];
    for (int entry = 0; entry < used; entry += width) {
      starts[bucket(words, entry) + 1]++;
    }
    for (int bucket = 0; bucket < buckets; bucket++) {
      starts[bucket + 1] += starts[bucket];
    }
    int[] order = new int[size()];
    for (int entry = 0; entry < used; entry += width) {
      order[starts[bucket(words, entry)]++] = entry;
    }
    return order;
  }
}
