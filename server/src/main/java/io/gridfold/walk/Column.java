package io.gridfold.walk;

/** The numbers of a row's fields. A set of columns is an int with a bit for each. */
public final class Column {
  public static final int LON = 0;
  public static final int LAT = 1;
  public static final int TIME = 2;
  public static final int VALUE = 3;

  /** These two have no bounds. Sensors are read by a method of their own. */
  public static final int TAGS = 4;

  public static final int SENSOR = 5;

  /** Buckets divide the first so many. */
  static final int AXES = 3;

  /** The first so many are numbers. */
  static final int COUNT = 4;

  private Column() {}

  public static int setOf(int... columns) {
    int set = 0;
    for (int column : columns) {
      set |= 1 << column;
    }
    return set;
  }

  public static boolean has(int set, int column) {
    return (set >>> column & 1) != 0;
  }

  public static boolean hasAll(int set, int others) {
    return (others & ~set) == 0;
  }
}
