package io.gridfold.hot;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.gridfold.cell.Arrivals;
import io.gridfold.env.Hold;
import io.gridfold.hot.head.FeedOrder;
import io.gridfold.hot.head.SideRows;
import io.gridfold.hot.slab.HotShape;
import io.gridfold.hot.stored.SlabFile;
import io.gridfold.hot.stored.SlabRig;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.StoredRows;
import io.gridfold.reading.Totals;
import io.gridfold.store.Counters;
import io.gridfold.walk.Walk;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Assertions;

/**
 * An index with no store around it. A row comes each millisecond, and its pool overwrites what is
 * freed.
 */
final class IndexRig {
  record Row(int lon, int lat, long time, long value) {}

  final Counters counters = new Counters();
  final HotMemory memory;
  final HotIndex index;
  final List<Row> held = new ArrayList<>();
  private final SideRows left = new SideRows(100);

  /** An empty one, which may share another's memory. */
  IndexRig(long spanMillis, HotMemory shared) {
    memory = shared != null ? shared : new HotMemory(Runnable::run, 32 << 20, 1 << 30, counters);
    index = new HotIndex(HotShape.of(1_024, 0, spanMillis), memory, () -> {}, Hold::close);
    index.begin(new long[FeedOrder.SAMPLES], Box.ALL);
  }

  IndexRig(long spanMillis, int rows, Random random) {
    this(spanMillis, null);
    while (held.size() < rows) {
      add(random);
    }
  }

  /** Checks the count of all rows from some time on. */
  void ask(Box window) {
    var totals = new Totals(1);
    index.version().offer(Walk.of(window, Buckets.of(Box.ALL), totals));
    assertEquals(held.size() - window.fromMillis(), totals.count(0));
  }

  /** Looks for a late row among those that it holds. */
  void seek(long millis) {
    var late = new RowsBuilder(1);
    late.add("late", millis, 0, 0, 0);
    index.version().markHeld(new Arrivals(late.build()));
  }

  /** Adds 500 rows, and now and then saves the new bins. */
  void add(Random random) {
    var builder = new RowsBuilder(500);
    for (int i = 0; i < 500; i++) {
      var row =
          new Row(
              random.nextInt(65_536), random.nextInt(65_536), held.size(), random.nextInt(9_999));
      held.add(row);
      builder.add("car", row.time, row.lat, row.lon, row.value);
    }
    index.add(StoredRows.of(builder.build(), 1), 0, left);
    assertNull(left.poll());
    for (TileSlab.At slab : index.version().slabs()) {
      if (held.size() % 4_000 == 0 && slab.rows().unsaved() instanceof SlabFile.Draft bins) {
        slab.slab().stored.saved(SlabRig.write(bins));
      }
    }
    while (index.step(Box.ALL, left, Assertions::fail)) {}
  }
}
