package io.gridfold.walk;

import io.gridfold.region.Overlap;

/** The values from one to another, both included. */
public record ValueRange(long minE6, long maxE6) implements Condition {
  static final ValueRange ALL = new ValueRange(Long.MIN_VALUE, Long.MAX_VALUE);

  @Override
  public int columns() {
    return Column.setOf(Column.VALUE);
  }

  @Override
  public Overlap judge(Cell cell) {
    long least = cell.least(Column.VALUE);
    long greatest = cell.greatest(Column.VALUE);
    if (greatest < minE6 || least > maxE6) {
      return Overlap.NONE;
    }
    return least >= minE6 && greatest <= maxE6 ? Overlap.ALL : Overlap.SOME;
  }

  @Override
  public void keep(RowChunk chunk, long[] marks) {
    chunk.keepBetween(Column.VALUE, minE6, maxE6, marks);
  }

  @Override
  public long[] words() {
    return new long[] {minE6, maxE6};
  }
}
