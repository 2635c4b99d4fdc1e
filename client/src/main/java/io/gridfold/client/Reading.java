package io.gridfold.client;

import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * One reading, with its position in WGS 84 degrees. The cluster checks the fields' ranges.
 *
 * @param tags by name. One that the dataset has not declared is not stored
 */
public record Reading(
    String sensor, Instant time, double lat, double lon, double value, Map<String, String> tags) {
  public Reading {
    Objects.requireNonNull(sensor, "a reading needs a sensor");
    Objects.requireNonNull(time, "a reading needs a time");
    tags = Map.copyOf(tags);
  }

  public Reading(String sensor, Instant time, double lat, double lon, double value) {
    this(sensor, time, lat, lon, value, Map.of());
  }

  /** With a name from a tag's list, as in {@code tag("class", "truck")}. */
  public Reading tag(String tag, String name) {
    var more = new HashMap<>(tags);
    more.put(tag, name);
    return new Reading(sensor, time, lat, lon, value, more);
  }

  /** With a name that is a number, or with whole degrees. */
  public Reading tag(String tag, long number) {
    return tag(tag, Long.toString(number));
  }

  /** With an angle from 0 to 360. */
  public Reading tag(String tag, double degrees) {
    return tag(tag, Double.toString(degrees));
  }
}
