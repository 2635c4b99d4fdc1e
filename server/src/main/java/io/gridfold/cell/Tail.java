package io.gridfold.cell;

import io.gridfold.reading.Box;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import java.util.Iterator;
import java.util.stream.IntStream;

/** Rows that are not yet in cells: a {@link RowSet} at one moment. Any thread may read it. */
public final class Tail implements Part {
  private static final int BATCH_ROWS = 1024;

  private final Rows rows;
  private final Box bounds;
  private final long indexBytes;
  private final RowSet source;

  Tail(Rows rows, Box bounds, long indexBytes, RowSet source) {
    this.rows = rows;
    this.bounds = bounds;
    this.indexBytes = indexBytes;
    this.source = source;
  }

  @Override
  public int rows() {
    return rows.size();
  }

  @Override
  public int sensorCount() {
    return rows.size();
  }

  @Override
  public long sensorBytes() {
    return rows.sensorOffsets()[rows.size()];
  }

  @Override
  public Box bounds() {
    return bounds;
  }

  public long memoryBytes() {
    return 28L * rows.timeMillis().length + rows.sensorBytes().length + indexBytes;
  }

  Rows contents() {
    return rows;
  }

  @Override
  public Iterator<Rows> scan(Box box) {
    return IntStream.range(0, box.overlaps(bounds) ? Math.ceilDiv(rows(), BATCH_ROWS) : 0)
        .mapToObj(batch -> rowsIn(box, batch * BATCH_ROWS))
        .iterator();
  }

  private Rows rowsIn(Box box, int from) {
    var found = new RowsBuilder(0);
    for (int row = from; row < Math.min(rows(), from + BATCH_ROWS); row++) {
      if (box.contains(rows.lonE7()[row], rows.latE7()[row], rows.timeMillis()[row])) {
        found.add(rows, row);
      }
    }
    return found.build();
  }

  @Override
  public void markHeld(Arrivals arrivals) {
    int count = arrivals.chooseWithin(bounds);
    source.warm(arrivals.hashes(), arrivals.chosen(), count);
    for (int i = 0; i < count; i++) {
      int row = arrivals.chosen()[i];
      if (source.holds(arrivals, row)) {
        arrivals.setHeld(row);
      }
    }
  }
}
