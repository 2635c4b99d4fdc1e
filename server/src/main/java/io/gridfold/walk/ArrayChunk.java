package io.gridfold.walk;

import io.gridfold.kernel.Kernels;
import io.gridfold.kernel.RowKernels;
import io.gridfold.kernel.TagSet;
import io.gridfold.reading.Totals;
import io.gridfold.region.Points;

/** A chunk whose columns are ranges of plain arrays. One thread uses it at a time. */
public abstract class ArrayChunk extends RowChunk {
  /** A vector may reach this far past the rows, so the arrays must too. */
  public static final int SPARE_ROWS = RowKernels.PADDING;

  protected final int[] lonsE7;
  protected final int[] latsE7;
  protected final long[] timesMillis;
  protected final long[] valuesE6;
  private final long[] found = new long[4];
  private int start;

  protected ArrayChunk(int[] lonsE7, int[] latsE7, long[] timesMillis, long[] valuesE6) {
    this.lonsE7 = lonsE7;
    this.latsE7 = latsE7;
    this.timesMillis = timesMillis;
    this.valuesE6 = valuesE6;
  }

  /** Its rows are those of the arrays from one index until another. */
  protected final void setRange(int from, int until) {
    start = from;
    setRows(0, until - from);
  }

  @Override
  protected final void markBelow(int column, long limit, long[] marks) {
    switch (column) {
      case Column.LON -> Kernels.rows().markBelow(lonsE7, start, rows(), (int) limit, marks);
      case Column.LAT -> Kernels.rows().markBelow(latsE7, start, rows(), (int) limit, marks);
      default -> Kernels.rows().markBelow(longs(column), start, rows(), limit, marks);
    }
  }

  /** The rows' tags, which stand as the other columns do; empty if all are 0. */
  protected abstract char[] tags();

  protected final int start() {
    return start;
  }

  @Override
  protected final void keepTagged(TagSet passing, long[] marks) {
    char[] tags = tags();
    short[] fields = ChunkScan.get().tags;
    for (int row = 0, rows = rows(); row < rows; row++) {
      fields[row] = tags.length == 0 ? 0 : (short) tags[start + row];
    }
    Kernels.packed().keepTagged(fields, rows(), passing, marks);
  }

  private long[] longs(int column) {
    return switch (column) {
      case Column.TIME -> timesMillis;
      case Column.VALUE -> valuesE6;
      default -> throw new IllegalArgumentException("it has no column " + column);
    };
  }

  @Override
  public final long[] read(int column) {
    long[] fields = buffer(column);
    if (column == Column.TAGS) {
      char[] tags = tags();
      for (int row = 0; row < rows(); row++) {
        fields[row] = tags.length == 0 ? 0 : tags[start + row];
      }
    } else if (column == Column.LON || column == Column.LAT) {
      int[] coordinates = column == Column.LON ? lonsE7 : latsE7;
      for (int row = 0; row < rows(); row++) {
        fields[row] = coordinates[start + row];
      }
    } else {
      System.arraycopy(longs(column), start, fields, 0, rows());
    }
    return fields;
  }

  @Override
  protected final void readPlaces(Points points) {
    System.arraycopy(lonsE7, start, points.lonsE7, 0, rows());
    System.arraycopy(latsE7, start, points.latsE7, 0, rows());
  }

  @Override
  public final void addMarked(long[] marks, Totals totals, int bucket) {
    Kernels.rows().total(valuesE6, start, rows(), marks, found);
    totals.addHalves(bucket, Marks.count(marks, rows()), found[0], found[1], found[2], found[3]);
  }

  @Override
  protected final boolean prefersMarks(int squares, int spans) {
    return squares * spans <= 4;
  }
}
