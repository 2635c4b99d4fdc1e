package io.gridfold.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.HeapArrays;
import io.gridfold.reading.Box;
import io.gridfold.reading.Rows;
import io.gridfold.reading.Scan;
import java.util.ArrayList;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** A spilled version has all its rows, however many of its bins have been saved meanwhile. */
class SpilledVersionTest {
  @Property(tries = 100)
  void itHasItsRowsAndNoneOfTheirHeap(@ForAll long seed, @ForAll boolean closesFirst) {
    var rig = new Rig(StoreSettings.tiny(), Feed.traffic(seed), seed);
    rig.grow(30, 30);
    var version = (Version) rig.add(20);
    Set<Reading> held = Set.copyOf(rig.held);
    try (var _ = version.hold()) {
      rig.grow(rig.random.nextInt(12), 30);
      if (closesFirst) {
        close(rig);
      }
      assertTrue(
          version.heapArrays().bytesBeyond(new HeapArrays()) >= version.size().memoryBytes());
      assertEquals(0, version.savedOnly().heapArrays().bytesBeyond(new HeapArrays()));
      var spilled = SpilledVersion.write(version, Box.ALL, rig.disk, 0);
      if (!closesFirst) {
        rig.grow(30, 30);
        close(rig);
      }

      var found = new ArrayList<Reading>();
      TileVersion.Cursor cursor = spilled.scan(Box.ALL, Scan.ALL);
      while (cursor.next(100) instanceof Rows rows) {
        for (int row = 0; row < rows.size(); row++) {
          found.add(Reading.of(rows, row));
        }
      }
      assertEquals(held, Set.copyOf(found));
      assertEquals(held.size(), found.size());
      assertEquals(held.size(), spilled.count(Box.ALL, Scan.ALL.sinceCut()));
    }
  }

  private static void close(Rig rig) {
    var _ = rig.store.close();
    rig.settle();
    for (int tick = 0; tick <= Mappings.LINGER_TICKS; tick++) {
      rig.stores.tick();
    }
    rig.settle();
  }
}
