package io.gridfold.cell;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.cell.codec.Hashes;
import io.gridfold.cell.codec.Pairs;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.stream.IntStream;

/** Works out readings that share the hash by which segments are ordered. */
public final class Collisions {
  private static final long GOLDEN = 0x9E3779B97F4A7C15L;

  private Collisions() {}

  private static long mix(long hash, long word) {
    long product = (hash ^ word) * GOLDEN;
    return product ^ (product >>> 29);
  }

  /** Each one's value cancels its other fields. */
  public static Rows byValue(int count) {
    var rows = new RowsBuilder(count);
    long sensor = (long) Hashes.sensor(new byte[] {'s'}, 0, 1) << 32;
    for (int lon = 0; rows.size() < count; lon++) {
      long value = mix(mix(sensor, 7), Pairs.of(lon, 7));
      if (value >= 0 && value < 1_000_000_000_000_000_000L) {
        rows.add("s", 7, 7, lon, value);
      }
    }
    return checked(rows.build());
  }

  /** They differ only in their sensors, whose second word cancels the first. */
  public static Rows bySensor(int count) {
    var rows = new RowsBuilder(count);
    var id = ByteBuffer.allocate(16).order(ByteOrder.LITTLE_ENDIAN);
    for (int row = 0; row < count; row++) {
      rows.add(id.clear().putLong(row).putLong(mix(16, row)).array(), 0, 16, 7, 7, 7, 7);
    }
    return checked(rows.build());
  }

  private static Rows checked(Rows rows) {
    assertEquals(
        1,
        IntStream.range(0, rows.size())
            .map(row -> Hashes.reading(Hashes.sensor(rows, row), rows, row))
            .distinct()
            .count());
    return rows;
  }
}
