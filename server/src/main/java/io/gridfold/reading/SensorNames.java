package io.gridfold.reading;

/** Gives the ids of the sensors that some rows name by codes. One id may have several codes. */
public interface SensorNames {
  /** Copies a code's id, and returns its length. */
  int id(int code, byte[] into, int at);
}
