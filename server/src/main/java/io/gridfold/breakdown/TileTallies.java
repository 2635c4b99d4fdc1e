package io.gridfold.breakdown;

import io.gridfold.reading.SensorNames;
import io.gridfold.reading.Totals;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;

/**
 * One tile's tallies, as they travel: the packed totals, the entries by value, those by sensor, the
 * offsets and the text of the sensors' ids, and a trailer. Immutable.
 */
public final class TileTallies implements SensorNames {
  /** Where the three parts after the totals begin, and the number of ids, or -1 for no tallies. */
  private static final int TRAILER = 4;

  final long[] words;
  final int valuesAt;
  final int sensorsAt;
  final int idsAt;
  private final MemorySegment ids;
  private final long textAt;

  public TileTallies(long[] words) {
    this.words = words;
    int trailer = words.length - TRAILER;
    valuesAt = (int) words[trailer];
    sensorsAt = (int) words[trailer + 1];
    idsAt = (int) words[trailer + 2];
    textAt = Integer.BYTES * (words[trailer + 3] + 1);
    ids = MemorySegment.ofArray(words).asSlice((long) Long.BYTES * idsAt);
  }

  static long[] packTotals(Totals totals) {
    long[] own = totals.pack();
    long[] words = Arrays.copyOf(own, own.length + TRAILER);
    words[own.length] = own.length;
    words[words.length - 1] = -1;
    return words;
  }

  /** The entries by sensor are in order of bucket. */
  static long[] pack(Totals totals, Entries byValue, Entries bySensor, DistinctSensors sensors) {
    long[] own = totals.pack();
    int sensorsAt = own.length + byValue.used;
    int idsAt = sensorsAt + bySensor.used;
    int count = sensors.table.size();
    long[] words = Arrays.copyOf(own, idsAt + sensors.words() + TRAILER);
    System.arraycopy(
        new long[] {own.length, sensorsAt, idsAt, count},
        0,
        words,
        words.length - TRAILER,
        TRAILER);
    int at = own.length;
    for (int entry : byValue.byBucket(totals.buckets())) {
      System.arraycopy(byValue.words, entry, words, at, byValue.width);
      at += byValue.width;
    }
    System.arraycopy(bySensor.words, 0, words, sensorsAt, bySensor.used);
    var packed = new TileTallies(words);
    int[] offsets = sensors.table.offsets();
    MemorySegment.copy(offsets, 0, packed.ids, ValueLayout.JAVA_INT, 0, count + 1);
    MemorySegment.copy(
        sensors.table.bytes(), 0, packed.ids, ValueLayout.JAVA_BYTE, packed.textAt, offsets[count]);
    return words;
  }

  public void addTotalsTo(Totals totals) {
    totals.addPacked(Arrays.copyOf(words, valuesAt));
  }

  /** How many rows its totals count. */
  public long rows() {
    return Totals.countOfPacked(words, valuesAt);
  }

  /** Whether they outgrew their room, so that it has only totals. */
  public boolean wereDropped() {
    return words[words.length - 1] < 0;
  }

  /** How many ids it has. */
  int sensors() {
    return (int) words[words.length - 1];
  }

  @Override
  public int id(int code, byte[] into, int at) {
    int from = ids.getAtIndex(ValueLayout.JAVA_INT, code);
    int length = ids.getAtIndex(ValueLayout.JAVA_INT, code + 1L) - from;
    MemorySegment.copy(ids, ValueLayout.JAVA_BYTE, textAt + from, into, at, length);
    return length;
  }

  /** In a range of entries, the first that is not before a bucket. */
  int first(int from, int until, int width, int bucket) {
    int low = 0;
    for (int high = (until - from) / width; low < high; ) {
      int middle = (low + high) >>> 1;
      if (Entries.bucket(words, from + width * middle) < bucket) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return from + width * low;
  }
}
