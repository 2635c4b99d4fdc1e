package io.gridfold.cli.kafka;

import java.util.Optional;

/** An offset, and the epoch of a leader whose log reached it. Some brokers have no epochs. */
record LogOffset(long offset, Optional<Integer> epoch) {
  static final LogOffset ZERO = new LogOffset(0, Optional.empty());
}
