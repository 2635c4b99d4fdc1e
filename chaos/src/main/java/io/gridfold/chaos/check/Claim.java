package io.gridfold.chaos.check;

import io.gridfold.chaos.history.Event.Read;
import java.util.List;

/**
 * An answer, read under one era and one retention horizon.
 *
 * @param sole whether no other reading of the answer is possible, so that it may narrow arrivals
 */
record Claim(Read read, long horizonMs, boolean sole, List<Probe> probes) {
  Claim(Read read, long horizonMs, boolean sole) {
    this(read, horizonMs, sole, Probe.of(read, horizonMs));
  }

  long cut() {
    return read.call().cut();
  }

  boolean listsRows() {
    return read.query().kind().listsRows();
  }
}
