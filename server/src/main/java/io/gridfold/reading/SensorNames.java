package io.gridfold.reading;

/** Gives the ids of the sensors that some rows name by codes. One id may have several codes. */
public interface SensorNames {
  /** Copies a code's id, and returns its length. */
  int id(int code, byte[] into, int at);

  /**
   * Copies the ids of the first so many codes end to end, and notes where each ends after {@code
   * offsets[0]}. It is quickest if they ascend.
   */
  default void ids(int[] codes, int count, byte[] into, int[] offsets) {
    for (int i = 0; i < count; i++) {
      offsets[i + 1] = offsets[i] + id(codes[i], into, offsets[i]);
    }
  }
}
