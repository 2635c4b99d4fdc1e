package io.gridfold.cell.repeat;

import io.gridfold.cell.RowSet;
import io.gridfold.cell.codec.HashIndex;
import io.gridfold.cell.codec.Hashes;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Tags;
import java.util.ArrayList;
import java.util.List;

/**
 * Gathers the distinct rows of one cut, each with the lowest tags that it comes with. A cut that is
 * too large for that is gone through once for each of some pieces, and equal rows fall in the same
 * piece. One thread uses it.
 */
public final class LowestTags {
  private final Tags tags;
  private final int piece;
  private final int pieces;
  private final RowsBuilder distinct;
  private final HashIndex index = new HashIndex();

  /** So many of the rows are of earlier cuts. */
  private int settled;

  public LowestTags(Tags tags, int piece, int pieces, int rowsOfCut) {
    this.tags = tags;
    this.piece = piece;
    this.pieces = pieces;
    distinct = new RowsBuilder(pieces == 1 ? rowsOfCut : rowsOfCut / pieces * 9 / 8);
    index.expect(rowsOfCut / pieces);
  }

  public void add(Rows rows) {
    for (int row = 0; row < rows.size(); row++) {
      int hash = Hashes.secretReading(rows, row);
      // Hashed again, since a piece's rows would otherwise crowd some of the index's slots.
      if (pieces == 1 || Math.floorMod(Hashes.reading(hash, 0, 0, 0), pieces) == piece) {
        add(rows, row, hash);
      }
    }
  }

  private void add(Rows rows, int row, int hash) {
    index.expect(distinct.size() + 1);
    int slot = slotOf(rows, row, hash);
    int earlier = index.number(slot);
    if (earlier < 0) {
      index.put(slot, hash, distinct.size());
      distinct.add(rows, row);
    } else if (earlier >= settled
        && tags.compare(rows.tag(row), distinct.build().tag(earlier)) < 0) {
      distinct.retag(earlier, rows.tag(row));
    }
  }

  private int slotOf(Rows rows, int row, int hash) {
    int slot = index.first(hash);
    while (index.number(slot) >= 0
        && !RowSet.equal(distinct.build(), index.number(slot), rows, row)) {
      slot = index.next(hash, slot);
    }
    return slot;
  }

  /** Rows that are added from now on are of a later cut, and change no tags of those so far. */
  public void endCut() {
    settled = distinct.size();
  }

  /** Takes the tags of these rows for those that equal them, and adds none. */
  public void adopt(Rows rows) {
    for (int row = 0; row < rows.size() && distinct.size() > 0; row++) {
      int hash = Hashes.secretReading(rows, row);
      int equal = index.number(slotOf(rows, row, hash));
      if (equal >= 0) {
        distinct.retag(equal, rows.tag(row));
      }
    }
  }

  public List<Rows> batches(int mostRows) {
    Rows all = distinct.build();
    var batches = new ArrayList<Rows>(1);
    for (int from = 0; from < all.size(); from += mostRows) {
      int size = Math.min(mostRows, all.size() - from);
      if (size == all.size()) {
        return List.of(all);
      }
      var batch = new RowsBuilder(size);
      batch.add(all, from, from + size);
      batches.add(batch.build());
    }
    return batches;
  }
}
