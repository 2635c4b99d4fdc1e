package io.gridfold.node;

import io.gridfold.env.Tuning;
import io.gridfold.ledger.map.Dataset;
import io.gridfold.reading.Measurements;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The datasets whose lines this node has lately turned away with 503. Thread-safe. */
final class UndeclaredLines {
  /** Longer than InfluxDB's clients wait between two tries. */
  private static final long LATELY_NANOS = 300 * Tuning.SECONDS;

  private record Refused(@Nullable Measurements under, long atNanos) {}

  private final Function<String, @Nullable Measurements> measurements;
  private final LongSupplier nanos;
  private final Map<String, Refused> refused = new ConcurrentSkipListMap<>();

  UndeclaredLines(Function<String, @Nullable Measurements> measurements, LongSupplier nanos) {
    this.measurements = measurements;
    this.nanos = nanos;
  }

  void note(String dataset) {
    if (refused.size() < Dataset.MAX_COUNT) {
      refused.put(dataset, new Refused(measurements.apply(dataset), nanos.getAsLong()));
    }
  }

  List<String> warnings() {
    refused
        .entrySet()
        .removeIf(one ->
            nanos.getAsLong() - one.getValue().atNanos > LATELY_NANOS
                || !Objects.equals(one.getValue().under, measurements.apply(one.getKey())));
    return refused.keySet().stream()
        .limit(10)
        .map(dataset ->
            "Line protocol for %s is refused until its measurement is declared. Run: gridfold measurements %s MEASUREMENT"
                .formatted(dataset, dataset))
        .toList();
  }
}
