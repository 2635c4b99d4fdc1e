package io.gridfold.store;

import io.gridfold.env.Meters;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;

/** Meters that add up whatever is recorded. */
public final class Counters implements Meters {
  private final Map<String, Long> sums = new ConcurrentHashMap<>();

  public long get(String name) {
    return sums.getOrDefault(name, 0L);
  }

  @Override
  public LongConsumer counter(String name, String help) {
    return amount -> sums.merge(name, amount, Long::sum);
  }

  @Override
  public void forget(String name, String... values) {
    sums.remove(name + List.of(values));
  }

  @Override
  public LongConsumer gauge(String name, String help) {
    return value -> sums.put(name, value);
  }
}
