package io.gridfold.tile.read;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.tile.read.TallyPool.Borrower;
import org.junit.jupiter.api.Test;

class TallyPoolTest {
  private final TallyPool pool = new TallyPool(1000, 10);

  @Test
  void aLargeSearchGivesWayToAnAssuredOneAndFitsAfterIt() {
    try (var large = pool.new Loan(new Borrower());
        var small = pool.new Loan(new Borrower())) {
      assertTrue(large.growTo(1000));
      assertTrue(small.growTo(100));
      assertThrows(TallyPool.Crowded.class, () -> large.growTo(1000));
    }
    assertTrue(pool.new Loan(new Borrower()).growTo(1000));
  }

  @Test
  void aReadWhoseOwnSearchesFillThePoolIsTooLargeForGood() {
    var read = new Borrower();
    assertTrue(pool.new Loan(read).growTo(600));
    assertFalse(pool.new Loan(read).growTo(600));
  }
}
