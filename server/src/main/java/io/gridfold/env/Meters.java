package io.gridfold.env;

import java.util.List;
import java.util.function.LongConsumer;

/**
 * Registers metrics by their Prometheus names. Meters that tell no kinds apart need only {@link
 * #counter}. Any thread may record.
 */
public interface Meters {
  /** Records nothing. */
  Meters NONE = (_, _) -> _ -> {};

  /** Returns a function that adds to a counter. */
  LongConsumer counter(String name, String help);

  /** Counters of one name, which the values of their labels tell apart. */
  interface Family {
    LongConsumer of(String... values);
  }

  /** Those whose name ends in {@code _seconds_total} are given nanoseconds. */
  default Family counters(String name, String help, String... labels) {
    return values -> counter(name + List.of(values), help);
  }

  /** Drops the counter of a family that has these values. */
  default void forget(String name, String... values) {}

  /** Returns a function that records nanoseconds in a histogram of seconds. */
  default LongConsumer timer(String name, String help) {
    return counter(name, help);
  }

  /** Returns a function that sets a gauge. */
  default LongConsumer gauge(String name, String help) {
    return counter(name, help);
  }
}
