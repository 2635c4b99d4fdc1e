package io.gridfold.input.row;

import java.util.List;

/**
 * The five fields of a reading, and then the cells that hold a part of one, or two. A set of them
 * is a mask of their bits.
 */
public enum Field {
  SENSOR("sensor"),
  TIME("time", "timestamp"),
  LAT("lat", "latitude"),
  LON("lon", "longitude", "lng"),
  VALUE("value"),
  POSITION("position"),
  /** The first of several columns that {@code time=} names. */
  DATE("time"),
  CLOCK("time"),
  THIRD_OF_TIME("time"),
  FOURTH_OF_TIME("time"),
  FIFTH_OF_TIME("time"),
  SIXTH_OF_TIME("time"),
  /** The first of two columns that {@code sensor=} names. */
  FIRST_OF_SENSOR("sensor"),
  SECOND_OF_SENSOR("sensor"),
  /** The first of two columns that {@code hemispheres=} names. */
  NORTH_SOUTH("hemispheres"),
  EAST_WEST("hemispheres"),
  /** The dataset's tags, in declared order. */
  FIRST_TAG("tag"),
  SECOND_TAG("tag"),
  THIRD_TAG("tag"),
  FOURTH_TAG("tag");

  public static final List<Field> ALL = List.of(values());
  static final List<Field> STORED = List.of(SENSOR, TIME, LAT, LON, VALUE);
  static final int TIME_PARTS = (SIXTH_OF_TIME.bit() << 1) - DATE.bit();
  static final int SENSOR_PARTS = FIRST_OF_SENSOR.bit() | SECOND_OF_SENSOR.bit();
  public static final int PARTS = TIME_PARTS | SENSOR_PARTS;

  /** The fields that may be joined from parts. */
  public static final List<Field> JOINED = List.of(SENSOR, TIME);

  static final int HEMISPHERES = NORTH_SOUTH.bit() | EAST_WEST.bit();
  public static final int TAGS =
      FIRST_TAG.bit() | SECOND_TAG.bit() | THIRD_TAG.bit() | FOURTH_TAG.bit();

  /** What each dataset of a list reads for itself. */
  public static final int OWN = VALUE.bit() | TAGS;

  private static final Field[] BY_INDEX = values();

  /** The field's usual column name, and the parameter that names another. */
  final String key;

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable
  final List<String> aliases;

  Field(String key, String... aliases) {
    this.key = key;
    this.aliases = List.of(aliases);
  }

  @SuppressWarnings("EnumOrdinal") // indexes small arrays in the parse loop
  public int index() {
    return ordinal();
  }

  public int bit() {
    return 1 << index();
  }

  public static Field ofTag(int tag) {
    return BY_INDEX[FIRST_TAG.index() + tag];
  }

  /** Its place among the dataset's tags, which is negative if it is none of them. */
  public int tag() {
    return index() - FIRST_TAG.index();
  }

  /** The mask of the parts from which it may be joined. */
  public int parts() {
    return this == TIME ? TIME_PARTS : this == SENSOR ? SENSOR_PARTS : 0;
  }

  /** Whether it is the sensor, or a part of that. */
  public boolean isOfSensor() {
    return this == SENSOR || (bit() & SENSOR_PARTS) != 0;
  }

  /** The first field of a mask that is not empty. */
  public static Field first(int mask) {
    return BY_INDEX[Integer.numberOfTrailingZeros(mask)];
  }
}
