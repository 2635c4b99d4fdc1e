package io.gridfold.sim.check;

import java.util.BitSet;
import java.util.Optional;
import java.util.stream.Stream;

/** One answer about one dataset at one cut. */
public sealed interface Observation permits AggregateSeen, ExportSeen {
  long cut();

  /** The answer says of each batch below this number whether its marker is there. */
  int witnessed();

  /** The batches whose markers are there. */
  BitSet shown();

  /** Whether this reading, if it were at the cut, would be part of the answer. */
  boolean covers(Reading reading);

  /** How the answer differs from a scan of exactly these readings, if it does. */
  Optional<AssertionError> differenceFrom(Stream<Reading> readings);
}
