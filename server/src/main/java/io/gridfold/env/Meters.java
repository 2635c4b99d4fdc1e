package io.gridfold.env;

import java.util.function.LongConsumer;

/** Registers metrics by their Prometheus names. Any thread may record. */
public interface Meters {
  /** Records nothing. */
  Meters NONE =
      new Meters() {
        @Override
        public LongConsumer counter(String name, String help) {
          return _ -> {};
        }

        @Override
        public LongConsumer timer(String name, String help) {
          return counter(name, help);
        }

        @Override
        public LongConsumer gauge(String name, String help) {
          return counter(name, help);
        }
      };

  /** Returns a function that adds to a counter. */
  LongConsumer counter(String name, String help);

  /** Returns a function that records nanoseconds in a histogram of seconds. */
  LongConsumer timer(String name, String help);

  /** Returns a function that sets a gauge. */
  LongConsumer gauge(String name, String help);
}
