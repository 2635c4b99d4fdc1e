package io.gridfold.query;

import io.gridfold.reading.RowHash;
import io.gridfold.reading.Rows;
import io.gridfold.reading.StoredRows;
import io.gridfold.tile.read.HashPasses;
import java.util.Arrays;

/**
 * The rows of one section that an export has passed on, as hashes, so that it can leave them out
 * when another replica gives the section from its start. Two rows with one hash cannot make the
 * export wrong: too many would then be left out, and that is noticed. One thread uses it at a time.
 */
final class SentRows {
  static final int MOST_ROWS = Rows.batchSize(1 << 19);

  private long[] hashes = {};
  private long size;

  /** The first so many are from earlier cursors, and are sorted. */
  private int earlier;

  private int leftOut;

  /**
   * In a {@link HashPasses}, the pass that those hashes are of. Earlier ones have been sent whole.
   */
  private int pass;

  private boolean exact = true;

  /** Prepares for a cursor that begins the section anew. False if too many rows have been sent. */
  boolean beginAgain() {
    if (size > MOST_ROWS) {
      return false;
    }
    earlier = (int) size;
    leftOut = 0;
    return true;
  }

  /** Forgets the section, and says whether exactly the earlier cursors' rows were left out. */
  boolean endSection() {
    exact &= leftOut == earlier;
    pass = 0;
    hashes = new long[0];
    size = 0;
    earlier = 0;
    leftOut = 0;
    return exact;
  }

  /** The same as {@link #unsent} for a page of a {@link HashPasses}, which has rows. */
  StoredRows unsentOfCrowd(StoredRows page) {
    int own = HashPasses.passOf(page.rows(), 0);
    if (own > pass) {
      endSection();
      pass = own;
    }
    return own < pass ? StoredRows.NONE : unsent(page);
  }

  /** Those of a page's rows that have not been sent, which now count as sent. */
  StoredRows unsent(StoredRows page) {
    if (size == earlier && leftOut == 0) {
      Arrays.sort(hashes, 0, earlier);
    }
    StoredRows fresh =
        earlier == 0
            ? page
            : page.keep(
                row -> Arrays.binarySearch(hashes, 0, earlier, RowHash.of(page.rows(), row)) < 0);
    int count = fresh.rows().size();
    leftOut += page.rows().size() - count;
    size += count;
    if (size <= MOST_ROWS) {
      if (size > hashes.length) {
        hashes = Arrays.copyOf(hashes, (int) Math.min(2 * size, MOST_ROWS));
      }
      for (int row = 0; row < count; row++) {
        hashes[(int) size - count + row] = RowHash.of(fresh.rows(), row);
      }
    }
    return fresh;
  }
}
