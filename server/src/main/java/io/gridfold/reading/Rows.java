package io.gridfold.reading;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Readings in columns. The arrays may be longer than {@code size}, and nobody changes them.
 *
 * @param sensorOffsets row {@code i}'s sensor is the UTF-8 text in {@code sensorBytes} from {@code
 *     sensorOffsets[i]} up to {@code sensorOffsets[i + 1]}; the first offset is 0
 */
public record Rows(
    int size,
    long[] timeMillis,
    int[] latE7,
    int[] lonE7,
    long[] valueE6,
    int[] sensorOffsets,
    byte[] sensorBytes) {
  public static final int MAX_SENSOR_BYTES = 64;
  public static final Rows NONE = new RowsBuilder(0).build();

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

  public int sensorLength(int row) {
    return sensorOffsets[row + 1] - sensorOffsets[row];
  }

  public String sensor(int row) {
    return new String(sensorBytes, sensorOffsets[row], sensorLength(row), StandardCharsets.UTF_8);
  }

  /** A copy of the rows with these numbers. */
  public Rows select(int[] rows) {
    int count = rows.length;
    long[] times = new long[count];
    int[] lats = new int[count];
    int[] lons = new int[count];
    long[] values = new long[count];
    int[] offsets = new int[count + 1];
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      times[i] = timeMillis[row];
      lats[i] = latE7[row];
      lons[i] = lonE7[row];
      values[i] = valueE6[row];
      offsets[i + 1] = offsets[i] + sensorLength(row);
    }
    byte[] sensors = new byte[offsets[count]];
    for (int i = 0; i < count; i++) {
      System.arraycopy(
          sensorBytes, sensorOffsets[rows[i]], sensors, offsets[i], offsets[i + 1] - offsets[i]);
    }
    return new Rows(count, times, lats, lons, values, offsets, sensors);
  }

  /**
   * Hands on the rows with these ascending numbers, at most so many at a time. If all the rows go
   * at once, they are not copied.
   */
  public void split(int[] rows, int mostRows, Consumer<Rows> sink) {
    if (rows.length > mostRows) {
      for (int from = 0; from < rows.length; from += mostRows) {
        sink.accept(select(Arrays.copyOfRange(rows, from, Math.min(rows.length, from + mostRows))));
      }
    } else if (rows.length > 0) {
      sink.accept(rows.length == size ? this : select(rows));
    }
  }

  /** About how much memory the rows take. */
  public int heapBytes() {
    return 28 * size + sensorOffsets[size];
  }
}
