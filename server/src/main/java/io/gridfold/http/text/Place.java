package io.gridfold.http.text;

/** Where a request reads or writes. */
public interface Place {
  boolean isInside(Area area);

  /** Whether the answer would tell of particular sensors. */
  default boolean namesSensors() {
    return false;
  }
}
