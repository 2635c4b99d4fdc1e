package io.gridfold.hot.head;

import io.gridfold.reading.Cuts;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.StoredRows;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gathers the rows that an index leaves to the side runs. One thread uses it at a time. */
public final class SideRows {
  private final int batchRows;
  private final List<StoredRows> batches = new ArrayList<>();
  private RowsBuilder rows = new RowsBuilder(0);
  private Cuts.Builder cuts = new Cuts.Builder();
  private int lastRows;

  public SideRows(int batchRows) {
    this.batchRows = batchRows;
  }

  public void add(StoredRows others, int from, int until) {
    for (int first = from; first < until; ) {
      int end = Math.min(until, first + batchRows - rows.size());
      if (rows.size() == 0) {
        rows = new RowsBuilder(Math.clamp(lastRows + lastRows / 4, end - first, batchRows));
      }
      rows.add(others.rows(), first, end);
      cuts.add(others.cuts(), first, end);
      first = end;
      if (rows.size() == batchRows) {
        endBatch();
      }
    }
  }

  /** The next batch, which it then forgets, or null if it is empty. */
  public @Nullable StoredRows poll() {
    if (batches.isEmpty() && rows.size() > 0) {
      endBatch();
    }
    return batches.isEmpty() ? null : batches.removeFirst();
  }

  private void endBatch() {
    batches.add(new StoredRows(rows.build(), cuts.build()));
    lastRows = rows.size();
    rows = new RowsBuilder(0);
    cuts = new Cuts.Builder();
  }
}
