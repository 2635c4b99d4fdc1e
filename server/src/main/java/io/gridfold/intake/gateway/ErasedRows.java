package io.gridfold.intake.gateway;

import io.gridfold.ledger.map.ClusterMap;
import io.gridfold.ledger.map.Erasures;
import io.gridfold.reading.ErasureFilter;
import io.gridfold.reading.Rows;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The rows that a batch leaves out, since they match an erasure. The gateway is the only filter, so
 * they never reach the buffer. One thread fills it, and the main loop then reads it.
 */
public final class ErasedRows {
  private final int dataset;
  private final Erasures erasures;

  /** For each write, their places among its rows. */
  private final List<BitSet> places = new ArrayList<>();

  ErasedRows(int dataset, Erasures erasures) {
    this.dataset = dataset;
    this.erasures = erasures;
  }

  /** Takes the next write's rows, and returns those that are to be stored. */
  Rows filter(Rows rows) {
    if (erasures.rulesCut == 0) {
      return rows;
    }
    BitSet matching = erasures.forWrites().matching(rows);
    places.add(matching);
    return ErasureFilter.without(rows, matching);
  }

  /** Whether the rules have changed. The entry that changed them has closed every stream. */
  boolean isOutdated(ClusterMap map) {
    return map.erasures(dataset).rulesCut != erasures.rulesCut;
  }

  /** Those of the write with this number and these rows. One that has expired counts as that. */
  BitSet of(int write, Rows rows, long horizonMillis) {
    var unexpired = new BitSet(0);
    if (!places.isEmpty()) {
      places.get(write).stream()
          .filter(row -> rows.timeMillis()[row] >= horizonMillis)
          .forEach(unexpired::set);
    }
    return unexpired;
  }
}
