package io.gridfold.client;

import java.time.Instant;
import java.util.Objects;

/** One reading, with its position in WGS 84 degrees. The cluster checks the fields' ranges. */
public record Reading(String sensor, Instant time, double lat, double lon, double value) {
  public Reading {
    Objects.requireNonNull(sensor, "a reading needs a sensor");
    Objects.requireNonNull(time, "a reading needs a time");
  }
}
