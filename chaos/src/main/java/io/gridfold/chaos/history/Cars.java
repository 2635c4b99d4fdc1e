package io.gridfold.chaos.history;

import io.gridfold.chaos.fleet.Row;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** So many sensors, with the numbers from one on. */
public record Cars(long first, int count) {
  boolean has(long sensor) {
    return sensor >= first && sensor < first + count;
  }

  /** As a URL's further parameters. */
  public String text() {
    return LongStream.range(first, first + count)
        .mapToObj(sensor -> "&sensor=" + new Row(sensor, 0, 0, 0, 0).sensorName())
        .collect(Collectors.joining());
  }
}
