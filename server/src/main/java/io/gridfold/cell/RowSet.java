package io.gridfold.cell;

import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import java.util.Arrays;

/** Distinct rows in order of arrival, from which tails are taken. The tile's writer owns it. */
public final class RowSet {
  private final RowsBuilder rows;
  private final Summary extent = new Summary();
  private final HashIndex index = new HashIndex();

  public RowSet(int expectedRows) {
    rows = new RowsBuilder(expectedRows);
    index.expect(expectedRows);
  }

  public int size() {
    return rows.size();
  }

  /** Adds the arrivals that are neither marked nor here already. */
  public void addNew(Arrivals arrivals) {
    Rows offered = arrivals.rows();
    int count = arrivals.chooseWithin(arrivals.bounds());
    index.expect(size() + count);
    warm(arrivals.hashes(), arrivals.chosen(), count);
    for (int i = 0; i < count; i++) {
      int row = arrivals.chosen()[i];
      int hash = arrivals.hashes()[row];
      int slot = find(offered, row, hash);
      if (index.number(slot) < 0) {
        index.put(slot, hash, size());
        rows.add(offered, row);
        extent.cover(offered.lonE7()[row], offered.latE7()[row], offered.timeMillis()[row]);
      }
    }
  }

  /** Reads the slots of some rows with no branches, so that the cache misses overlap. */
  void warm(int[] hashes, int[] chosen, int count) {
    int seen = 0;
    for (int i = 0; i < count; i++) {
      seen += index.guess(hashes[chosen[i]]);
    }
    Scratch.get().touched += seen;
  }

  /** The rows so far. */
  public Tail tail() {
    return new Tail(rows.build(), extent.bounds(), index.bytes(), this);
  }

  boolean holds(Arrivals arrivals, int row) {
    return index.number(find(arrivals.rows(), row, arrivals.hashes()[row])) >= 0;
  }

  /** The slot that holds a row, or the empty one where it belongs. */
  private int find(Rows other, int row, int hash) {
    int slot = index.first(hash);
    while (index.number(slot) >= 0 && !equal(index.number(slot), other, row)) {
      slot = index.next(hash, slot);
    }
    return slot;
  }

  private boolean equal(int ownRow, Rows other, int row) {
    Rows own = rows.build();
    return own.timeMillis()[ownRow] == other.timeMillis()[row]
        && own.lonE7()[ownRow] == other.lonE7()[row]
        && own.latE7()[ownRow] == other.latE7()[row]
        && own.valueE6()[ownRow] == other.valueE6()[row]
        && Arrays.equals(
            own.sensorBytes(),
            own.sensorOffsets()[ownRow],
            own.sensorOffsets()[ownRow + 1],
            other.sensorBytes(),
            other.sensorOffsets()[row],
            other.sensorOffsets()[row + 1]);
  }
}
