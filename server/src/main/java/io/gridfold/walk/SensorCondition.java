package io.gridfold.walk;

import io.gridfold.reading.Rows;
import io.gridfold.reading.SensorNames;
import io.gridfold.reading.SensorSet;
import io.gridfold.region.Overlap;

/**
 * The rows of some sensors. It reads the id of each row that it is shown, so a structure that can
 * find those rows by itself should show it no others.
 */
record SensorCondition(SensorSet sensors) implements Condition {
  private static final ThreadLocal<int[]> CODES =
      ThreadLocal.withInitial(() -> new int[RowChunk.MOST_ROWS]);

  @Override
  public int columns() {
    return 1 << Column.SENSOR;
  }

  @Override
  public Overlap judge(Cell cell) {
    return Overlap.SOME;
  }

  @Override
  public void keep(RowChunk chunk, long[] marks) {
    int[] codes = CODES.get();
    SensorNames names = chunk.readSensors(codes);
    int[] some = new int[Long.SIZE];
    int[] offsets = new int[some.length + 1];
    byte[] text = new byte[some.length * Rows.MAX_SENSOR_BYTES];
    for (int word = 0; word < Marks.words(chunk.rows()); word++) {
      int count = 0;
      for (long rest = marks[word]; rest != 0; rest &= rest - 1) {
        some[count++] = codes[Long.SIZE * word + Long.numberOfTrailingZeros(rest)];
      }
      names.ids(some, count, text, offsets);
      long rest = marks[word];
      for (int i = 0; i < count; i++, rest &= rest - 1) {
        marks[word] ^=
            sensors.contains(text, offsets[i], offsets[i + 1]) ? 0 : Long.lowestOneBit(rest);
      }
    }
  }

  @Override
  public long[] words() {
    int[] offsets = sensors.offsets();
    byte[] text = sensors.text();
    long[] words = new long[1 + offsets.length + Math.ceilDiv(text.length, Long.BYTES)];
    words[0] = offsets.length;
    for (int i = 0; i < offsets.length; i++) {
      words[1 + i] = offsets[i];
    }
    for (int at = 0; at < text.length; at++) {
      words[1 + offsets.length + at / Long.BYTES] |= (text[at] & 0xFFL) << (Byte.SIZE * at);
    }
    return words;
  }
}
