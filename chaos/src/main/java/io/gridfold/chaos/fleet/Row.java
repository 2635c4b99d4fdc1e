package io.gridfold.chaos.fleet;

/**
 * One reading as it is stored.
 *
 * @param sensor a car's number, or the complement of a batch's id for that batch's beacon
 */
public record Row(long sensor, long timeMs, int latE7, int lonE7, long valueE6, Tags tags) {
  private static final String CAR = "car-";
  private static final String BEACON = "batch-";
  private static final long FIRST_CAR = 1_000_000_000_000L;

  public Row(long sensor, long timeMs, int latE7, int lonE7, long valueE6) {
    this(sensor, timeMs, latE7, lonE7, valueE6, Tags.NONE);
  }

  public Row with(Tags other) {
    return new Row(sensor, timeMs, latE7, lonE7, valueE6, other);
  }

  public boolean isBeacon() {
    return sensor < 0;
  }

  public String sensorName() {
    return isBeacon() ? BEACON + ~sensor : CAR + (FIRST_CAR + sensor);
  }

  /** The inverse of {@link #sensorName}. */
  public static long sensorNamed(String name) {
    if (name.startsWith(CAR)) {
      return Long.parseLong(name, CAR.length(), name.length(), 10) - FIRST_CAR;
    }
    if (name.startsWith(BEACON)) {
      return ~Long.parseLong(name, BEACON.length(), name.length(), 10);
    }
    throw new IllegalArgumentException("no client sent the sensor " + name);
  }

  /** A hash of all five fields and the tags. Its sum over a set of rows stands for the set. */
  public long fingerprint() {
    return mix(mix(mix(mix(mix(mix(sensor) + timeMs) + latE7) + lonE7) + valueE6) + tags.code());
  }

  static long mix(long bits) {
    long mixed = (bits ^ (bits >>> 31) ^ 0x5851F42D4C957F2DL) * 0x9E3779B97F4A7C15L;
    mixed = (mixed ^ (mixed >>> 29)) * 0xD6E8FEB86659FD93L;
    return mixed ^ (mixed >>> 32);
  }
}
