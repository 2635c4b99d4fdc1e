package io.gridfold.query;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assumptions.abort;

import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.StoredRows;
import io.gridfold.tile.read.HashPasses;
import org.junit.jupiter.api.Test;

class SentRowsTest {
  private static final int PAGE_ROWS = 10_000;

  /** Expected to fail, so it counts as skipped. It fails once the promise holds. */
  @Test
  void nineMillionRowsOfOnePointAndInstantCanChangeReplica() {
    var sent = new SentRows();
    for (int first = 0; first < 9_000_000; first += PAGE_ROWS) {
      var page = new RowsBuilder(PAGE_ROWS);
      for (int value = first; value < first + PAGE_ROWS; value++) {
        page.add("meter", 1_000, 1, 1, value);
      }
      Rows rows = page.build();
      var _ =
          sent.unsentOfCrowd(StoredRows.of(rows, 1).keep(row -> HashPasses.passOf(rows, row) == 0));
    }
    assertFalse(sent.beginAgain(), "the known issue is gone");
    abort("A known issue: the export cannot go on from another replica");
  }
}
