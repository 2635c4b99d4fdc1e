package io.gridfold.sim.world;

import io.gridfold.env.Meters;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;

/** Adds up each counter, and counts each timer's records, over all hosts. The world owns it. */
public final class SimMeters implements Meters {
  private static final class Gauge {
    long peak;
    long last;
  }

  private final Map<String, long[]> counts = new TreeMap<>();
  private final Map<String, Gauge> gauges = new TreeMap<>();

  @Override
  public LongConsumer counter(String name, String help) {
    long[] total = counts.computeIfAbsent(name, _ -> new long[1]);
    return amount -> total[0] += amount;
  }

  @Override
  public LongConsumer timer(String name, String help) {
    LongConsumer records = counter(name, help);
    return gauge(name, help).andThen(_ -> records.accept(1));
  }

  @Override
  public LongConsumer gauge(String name, String help) {
    Gauge gauge = gauges.computeIfAbsent(name, _ -> new Gauge());
    return value -> {
      gauge.peak = Math.max(gauge.peak, value);
      gauge.last = value;
    };
  }

  /** The counts so far, by name. */
  public Map<String, Long> counts() {
    var copy = new TreeMap<String, Long>();
    counts.forEach((name, total) -> copy.put(name, total[0]));
    return copy;
  }

  public long count(String name) {
    return counts.getOrDefault(name, new long[1])[0];
  }

  /** The highest value that any host gave a gauge or a timer. */
  public long peak(String name) {
    return gauges.getOrDefault(name, new Gauge()).peak;
  }

  /** The value that a gauge was last given, by any host. */
  public long last(String name) {
    return gauges.getOrDefault(name, new Gauge()).last;
  }
}
