package io.gridfold.reading;

import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * Readings in columns. The arrays may be longer than {@code size}, and nobody changes them.
 *
 * @param sensorOffsets row {@code i}'s sensor is the UTF-8 text in {@code sensorBytes} from {@code
 *     sensorOffsets[i]} up to {@code sensorOffsets[i + 1]}; the first offset is 0
 * @param tags each row's tags in 16 bits, which are no part of its identity; empty if all are 0
 */
public record Rows(
    int size,
    long[] timeMillis,
    int[] latE7,
    int[] lonE7,
    long[] valueE6,
    int[] sensorOffsets,
    byte[] sensorBytes,
    char[] tags)
    implements SensorNames {
  public static final int MAX_SENSOR_BYTES = 64;
  static final char[] NO_TAGS = {};
  public static final Rows NONE = new RowsBuilder(0).build();

  /** Rows with no tags. */
  public Rows(
      int size,
      long[] timeMillis,
      int[] latE7,
      int[] lonE7,
      long[] valueE6,
      int[] sensorOffsets,
      byte[] sensorBytes) {
    this(size, timeMillis, latE7, lonE7, valueE6, sensorOffsets, sensorBytes, NO_TAGS);
  }

  /**
   * The rows for a batch that is kept: just under a power of two. The collector gives an array of
   * 512 KiB or more whole regions of 1 MiB, so one that passes such a size by its header takes
   * twice what any account counts.
   */
  public static int batchSize(int most) {
    int power = Integer.highestOneBit(most);
    return power - power / 1024;
  }

  /** The rows of all the parts, in order. A lone part is not copied. */
  public static Rows join(List<Rows> parts) {
    if (parts.size() == 1) {
      return parts.getFirst();
    }
    var joined =
        new RowsBuilder(
            parts.stream().mapToInt(Rows::size).sum(),
            parts.stream().mapToInt(part -> part.sensorOffsets[part.size]).sum());
    for (Rows part : parts) {
      joined.add(part, 0, part.size);
    }
    return joined.build();
  }

  /** A copy of a range of them. */
  public Rows slice(int from, int until) {
    var part = new RowsBuilder(until - from);
    part.add(this, from, until);
    return part.build();
  }

  /** The numbers of all the rows, in order. */
  public int[] numbers() {
    int[] all = new int[size];
    for (int row = 0; row < size; row++) {
      all[row] = row;
    }
    return all;
  }

  public int sensorLength(int row) {
    return sensorOffsets[row + 1] - sensorOffsets[row];
  }

  public int tag(int row) {
    return tags.length == 0 ? 0 : tags[row];
  }

  public Rows withTags(char[] others) {
    return new Rows(size, timeMillis, latE7, lonE7, valueE6, sensorOffsets, sensorBytes, others);
  }

  /** A row's number is its code. */
  @Override
  public int id(int row, byte[] into, int at) {
    System.arraycopy(sensorBytes, sensorOffsets[row], into, at, sensorLength(row));
    return sensorLength(row);
  }

  public String sensor(int row) {
    return new String(sensorBytes, sensorOffsets[row], sensorLength(row), StandardCharsets.UTF_8);
  }

  /** About how much memory the rows take. */
  public int heapBytes() {
    return (tags.length == 0 ? 28 : 30) * size + sensorOffsets[size];
  }
}
