package io.gridfold.cell;

import io.gridfold.reading.Box;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.walk.Walk;
import java.util.Arrays;
import java.util.Iterator;
import java.util.stream.IntStream;

/** Rows that are not yet in a segment: a {@link RowSet} at one moment. Any thread may read it. */
public final class Tail implements Part {
  private static final int BATCH_ROWS = 1024;

  private final Rows rows;

  /** Each has a row's hash in its high half. */
  private final long[] links;

  private final Box bounds;
  private final long indexBytes;
  private final RowSet source;

  Tail(Rows rows, long[] links, Box bounds, long indexBytes, RowSet source) {
    this.links = links;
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

  public Rows contents() {
    return rows;
  }

  int hash(int row) {
    return Pairs.high(links[row]);
  }

  TailCells cells() {
    return source.cells;
  }

  /** The rows from one on, each with an empty sensor, to build from. */
  Tail withoutSensors(int from) {
    int until = rows.size();
    var nameless =
        new Rows(
            until - from,
            Arrays.copyOfRange(rows.timeMillis(), from, until),
            Arrays.copyOfRange(rows.latE7(), from, until),
            Arrays.copyOfRange(rows.lonE7(), from, until),
            Arrays.copyOfRange(rows.valueE6(), from, until),
            new int[until - from + 1],
            new byte[0]);
    return new Tail(nameless, Arrays.copyOfRange(links, from, until), bounds, 0, source);
  }

  @Override
  public Iterator<Rows> scan(Box box) {
    return IntStream.range(0, box.overlaps(bounds) ? Math.ceilDiv(rows(), BATCH_ROWS) : 0)
        .mapToObj(batch -> rowsIn(box, batch * BATCH_ROWS))
        .iterator();
  }

  @Override
  public void forEach(Box box, Visitor visitor) {
    for (int row = box.overlaps(bounds) ? 0 : rows(); row < rows(); row++) {
      if (box.contains(rows.lonE7()[row], rows.latE7()[row], rows.timeMillis()[row])) {
        visitor.visit(
            rows.lonE7()[row], rows.latE7()[row], rows.timeMillis()[row], rows.valueE6()[row]);
      }
    }
  }

  /** Offers a walk the readings from one row on. */
  public void offer(int firstRow, Walk walk) {
    if (walk.box().overlaps(bounds)) {
      TailScan.offer(rows, firstRow, walk);
    }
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
