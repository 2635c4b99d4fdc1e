package io.gridfold.hot.slab;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.region.Extent;
import org.junit.jupiter.api.Test;

class SavedTotalsTest {
  @Test
  void aBoxTakesLittleHeapInAShortSlabAndGetsMoreAsThatGrows() {
    var totals = new SavedTotals(8, 128, new ValueCode(0, 1, Short.SIZE));
    var box = new SavedBox(new Extent(0, 0, 9, 9), null, 0, 1);
    long[] few = totals.of(box, 3);
    long fewBytes = totals.bytes();
    assertSame(few, totals.of(box, 16));

    long[] all = totals.of(box, 17);
    assertFalse(totals.knows(all, SavedTotals.binEntry(127)));
    assertSame(all, totals.of(box, 3), "an older version does not shorten it");
    assertTrue(4 * fewBytes < totals.bytes());
  }
}
