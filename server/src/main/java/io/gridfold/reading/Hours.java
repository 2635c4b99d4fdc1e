package io.gridfold.reading;

/**
 * One of several parts that take the hours in turn. A reading's part follows from its time alone,
 * so parts fit together even if they were read at different cuts, from different tiles.
 *
 * @param part from 1 to {@code parts}
 */
public record Hours(int part, int parts) {
  public static final long HOUR_MILLIS = 3_600_000;
  public static final int MOST_PARTS = 1_000;

  public Hours {
    if (part < 1 || part > parts || parts > MOST_PARTS) {
      throw new IllegalArgumentException(
          "a part looks like 3/12, of up to " + MOST_PARTS + ", but is " + part + "/" + parts);
    }
  }

  /** The number of a time's hour, from 1970 on. */
  public static long hourOf(long timeMillis) {
    return Math.floorDiv(timeMillis, HOUR_MILLIS);
  }

  public boolean contain(long timeMillis) {
    return sinceOwn(hourOf(timeMillis)) == 0;
  }

  /** A box without the other parts' hours at either end. It may be empty. */
  public Box trim(Box box) {
    long first = hourOf(box.fromMillis()) + parts - 1;
    first -= sinceOwn(first);
    long last = hourOf(box.untilMillis() - 1);
    last -= sinceOwn(last);
    if (first > last) {
      return box.during(0, 0);
    }
    return box.during(
        Math.max(box.fromMillis(), first * HOUR_MILLIS),
        Math.min(box.untilMillis() - HOUR_MILLIS, last * HOUR_MILLIS) + HOUR_MILLIS);
  }

  private int sinceOwn(long hour) {
    return Math.floorMod(hour - (part - 1), parts);
  }

  @Override
  public String toString() {
    return part + "/" + parts;
  }
}
