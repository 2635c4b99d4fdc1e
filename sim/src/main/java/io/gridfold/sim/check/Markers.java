package io.gridfold.sim.check;

import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * Each batch carries one reading that no other has, its marker, at its own longitude on a reserved
 * latitude. A query that also counts along that line reveals which batches its cut holds.
 */
public final class Markers {
  public static final int LAT_E7 = 123_456_789;
  static final String SENSOR_PREFIX = "#mark";
  static final int SENSOR_LENGTH = SENSOR_PREFIX.length() + 8;
  private static final int GAP_E7 = 1_000;

  private Markers() {}

  static Reading of(int dataset, int batch, long timeMillis) {
    String sensor = String.format(Locale.ROOT, "%s%02d%06d", SENSOR_PREFIX, dataset, batch);
    return new Reading(sensor, timeMillis, LAT_E7, batch * GAP_E7, batch);
  }

  /** The batch that this reading marks, or -1. */
  static int batchOf(Reading reading) {
    return reading.latE7() == LAT_E7 ? reading.lonE7() / GAP_E7 : -1;
  }

  /** The question whose bucket {@code i} counts the marker of batch {@code i}. */
  public static Buckets witness(int batches) {
    return new Buckets(
        IntStream.rangeClosed(0, batches).map(batch -> batch * GAP_E7).toArray(),
        new int[] {LAT_E7, LAT_E7 + 1},
        new long[] {0, Box.FOREVER});
  }
}
