package io.gridfold.cell;

import io.gridfold.reading.Box;
import io.gridfold.reading.Rows;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A tail's rows in cells, without their sensors, for questions that the hot index does not serve.
 * They are built in the background once scanning the tail has cost about as much as building does,
 * so a node whose index serves everything pays nothing. Any thread may use it.
 */
final class TailCells {
  // Costs, in units of passing over a row that is outside the box.
  private static final int TESTING_A_ROW = 20;
  private static final int BUILDING_A_ROW = 128;

  private final AtomicLong spent = new AtomicLong();
  private volatile @Nullable Run run;

  /** Adds the tail's rows to a question, or gives the run to search in its place. */
  @Nullable Run scanUnlessBuilt(Tail tail, BucketTotals question, Partials known) {
    Run built = run;
    if (built == null) {
      Rows rows = tail.contents();
      long cost = rows.size() + (long) TESTING_A_ROW * TailScan.add(rows, 0, question);
      long before = spent.getAndAdd(cost);
      long price = (long) BUILDING_A_ROW * rows.size();
      if (before < price && before + cost >= price) {
        known.background.execute(() -> build(tail, known));
      }
    }
    return built;
  }

  private void build(Tail tail, Partials known) {
    var shape = new RunShape(known.leafRows, Integer.MAX_VALUE, false);
    Run built = RunBuilder.merge(List.of(tail.withoutSensors()), Box.ALL, shape, new Workspace());
    if (built != null) {
      built.setFilter(null);
      known.enroll(built);
      run = built;
    }
  }
}
