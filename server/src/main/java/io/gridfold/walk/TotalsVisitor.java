package io.gridfold.walk;

import io.gridfold.reading.Totals;

/** The count, sum, minimum and maximum of each bucket. */
record TotalsVisitor(Totals totals) implements Visitor {
  private static final int COLUMNS = Column.setOf(Column.VALUE);

  @Override
  public int columns() {
    return COLUMNS;
  }

  @Override
  public boolean takeWhole(Cell cell, int bucket) {
    return cell.addTotals(totals, bucket);
  }

  @Override
  public boolean takeMatching(Cell cell, RowFilter conditions, int bucket) {
    return cell.addMatching(conditions, totals, bucket);
  }

  @Override
  public void takeMarked(RowChunk chunk, long[] marks, int bucket) {
    chunk.addMarked(marks, totals, bucket);
  }

  @Override
  public void takeEach(RowChunk chunk, long[] marks, int firstBucket, int[] offsets) {
    chunk.addEach(marks, totals, firstBucket, offsets);
  }

  @Override
  public void addWork(long cells, long scanned, long buffered) {
    totals.addWork(cells, scanned, buffered);
  }
}
