package io.gridfold.store;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class FiltersTest {
  /** Rows of all ages pass by every segment, so all want a filter, and only a few fit. */
  @Test
  void backgroundWorkEndsThoughTheFiltersOutgrowTheirBudget() {
    var rig = new Rig(new StoreSettings(4, 8, 3, 16, 96, 2_000, 2_048, 0), Feed.Kind.TRAFFIC, 1);
    for (int round = 0; round < 40; round++) {
      var readings = new ArrayList<Reading>();
      for (int i = 0; i < 90; i++) {
        readings.add(new Reading("s" + i, rig.random.nextLong(1L << 40), i, i, 1));
      }
      rig.add(readings);
      rig.checkpoint();
    }
    rig.settle();
    assertEquals(3_600, rig.store.size().rows());
  }
}
