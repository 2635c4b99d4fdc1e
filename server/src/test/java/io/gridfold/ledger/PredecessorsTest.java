package io.gridfold.ledger;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.Voucher;
import org.junit.jupiter.api.Test;

/** When a voter may skip its probation. Process n is registered by cut 10 n. */
class PredecessorsTest {
  private final Voucher voucher = Voucher.onHeap();

  @Test
  void onlyOnceOneHasPassedItOnThisMachine() {
    start(1, 1);
    Predecessors second = start(2, 1, 2);
    assertFalse(second.areVouchedFor());
    second.onPassed(20);
    assertTrue(start(3, 1, 2, 3).areVouchedFor());
  }

  @Test
  void alsoAfterOneThatNeverLearnedOfItsRegistration() {
    start(1, 1).onPassed(10);
    start(2, 1);
    assertTrue(start(3, 2, 3).areVouchedFor());
  }

  @Test
  void neverAfterOneElsewhereThoughASnapshotHidesIt() {
    start(1, 1).onPassed(10);
    assertFalse(start(3, 2).areVouchedFor());
    assertFalse(start(4, 3, 4).areVouchedFor());
  }

  private Predecessors start(long process, long... seen) {
    var predecessors = new Predecessors(voucher, process);
    for (long other : seen) {
      predecessors.see(10 * other, other);
    }
    return predecessors;
  }
}
