package io.gridfold.bench.oracle;

import io.gridfold.bench.workload.Reading;
import java.util.Set;

/** Some sensors' readings before a time, which are in no answer from a cut on. */
public record Erased(Set<Long> sensors, long untilMillis, long dropCut) {
  boolean takes(Reading reading, long cut) {
    return cut >= dropCut
        && reading.timeMillis() < untilMillis
        && sensors.contains(reading.sensor());
  }
}
