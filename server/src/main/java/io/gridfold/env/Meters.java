package io.gridfold.env;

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

  /** Returns a function that records nanoseconds in a histogram of seconds. */
  default LongConsumer timer(String name, String help) {
    return counter(name, help);
  }

  /** Returns a function that sets a gauge. */
  default LongConsumer gauge(String name, String help) {
    return counter(name, help);
  }
}
