package io.gridfold.breakdown;

import io.gridfold.env.Turn;
import io.gridfold.reading.SensorNames;
import org.jspecify.annotations.Nullable;

/**
 * A search's sums by bucket and sensor. Rows come with the codes of one <b>source</b> after
 * another, and are added up by those. A source's ids are read only once it has ended, each once and
 * in the order of its file. A pair may have several entries until they are {@link #merge}d. One
 * thread uses it.
 */
final class SensorTallies {
  private static final int FEW_SLOTS = 1 << 14;
  private static final int MOST_SLOTS = 1 << 20;

  /** It is odd. A car that drives along several roads so keeps its entry for each. */
  private static final int SLOTS_APART = 0x9E37_79B9;

  final DistinctSensors sensors = new DistinctSensors();
  SensorSums sums;

  private final int buckets;
  private @Nullable SensorNames source;

  /** The entries before these have been merged; and have distinct sensors' numbers, not codes. */
  private int merged;

  private int named;

  /** By the low bits of a code and a bucket, the entry that was last added to. */
  private int[] recent = {};

  SensorTallies(int buckets, boolean withLast) {
    sums = new SensorSums(withLast);
    this.buckets = buckets;
  }

  /** Says whose codes the next rows have. */
  @SuppressWarnings("ReferenceEquality")
  void begin(SensorNames names) {
    if (names != source) {
      name();
      source = names;
    }
    if (recent.length < Math.clamp(4L * (sums.used - named) / sums.width, FEW_SLOTS, MOST_SLOTS)) {
      recent = new int[Math.max(FEW_SLOTS, 4 * recent.length)];
    }
  }

  int entry(int bucket, int code) {
    int slot = (code + bucket * SLOTS_APART) & (recent.length - 1);
    int entry = recent[slot];
    if (entry < named || !sums.isOf(entry, bucket, code)) {
      entry = sums.make(bucket, code);
      recent[slot] = entry;
    }
    return entry;
  }

  /** How many words it holds. */
  long words() {
    return (long) sums.used + sensors.words();
  }

  /** The same, without the entries that may be repeats. */
  long leastWords() {
    return (long) merged + sensors.words();
  }

  /** Merges once the new entries are as many as the old, and take over so many words. */
  void mergeBeyond(long words) {
    if (sums.used - merged > Math.max(merged / 2, words)) {
      merge();
    }
  }

  /** Leaves one entry for each pair, in order of bucket. */
  void merge() {
    name();
    var distinct = new SensorSums(sums.withLast);
    long[] words = sums.words;
    int[] order = sums.byBucket(buckets);
    for (int i = 0; i < order.length; i++) {
      int entry = order[i];
      distinct.merge(Entries.bucket(words, entry), SensorSums.sensor(words, entry), words, entry);
      if (i % FEW_SLOTS == 0) {
        Turn.giveWay();
      }
    }
    sums = distinct;
    merged = sums.used;
    named = merged;
  }

  /** A bit for each code in their range sorts the codes, and finds each one's place among them. */
  private void name() {
    if (source == null || named == sums.used) {
      return;
    }
    long[] words = sums.words;
    int least = Integer.MAX_VALUE;
    int greatest = Integer.MIN_VALUE;
    for (int entry = named; entry < sums.used; entry += sums.width) {
      least = Math.min(least, SensorSums.sensor(words, entry));
      greatest = Math.max(greatest, SensorSums.sensor(words, entry));
    }
    long[] met = new long[((greatest - least) >> 6) + 1];
    for (int entry = named; entry < sums.used; entry += sums.width) {
      int bit = SensorSums.sensor(words, entry) - least;
      met[bit >> 6] |= 1L << bit;
    }
    int[] before = new int[met.length];
    int[] numbers = new int[(sums.used - named) / sums.width];
    int count = 0;
    for (int word = 0; word < met.length; word++) {
      before[word] = count;
      for (long rest = met[word]; rest != 0; rest &= rest - 1) {
        numbers[count++] = least + Long.SIZE * word + Long.numberOfTrailingZeros(rest);
      }
    }
    sensors.number(source, numbers, count);
    for (; named < sums.used; named += sums.width) {
      int bit = SensorSums.sensor(words, named) - least;
      sums.setSensor(
          named, numbers[before[bit >> 6] + Long.bitCount(met[bit >> 6] & ~(-1L << bit))]);
    }
  }
}
