package io.gridfold.walk;

import io.gridfold.reading.Totals;
import io.gridfold.region.Points;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** A chunk whose columns are ranges of plain arrays. One thread uses it at a time. */
public abstract class ArrayChunk extends RowChunk {
  /** A vector may reach this far past the rows, so the arrays must too. */
  public static final int SPARE_ROWS = 16;

  private static final VectorSpecies<Integer> INTS =
      IntVector.SPECIES_PREFERRED.length() > SPARE_ROWS
          ? IntVector.SPECIES_512
          : IntVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Long> LONGS = INTS.withLanes(long.class);

  protected final int[] lonsE7;
  protected final int[] latsE7;
  protected final long[] timesMillis;
  protected final long[] valuesE6;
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
      case Column.LON -> markInts(lonsE7, (int) limit, marks);
      case Column.LAT -> markInts(latsE7, (int) limit, marks);
      default -> markLongs(longs(column), limit, marks);
    }
  }

  private long[] longs(int column) {
    return switch (column) {
      case Column.TIME -> timesMillis;
      case Column.VALUE -> valuesE6;
      default -> throw new IllegalArgumentException("it has no column " + column);
    };
  }

  private void markInts(int[] fields, int limit, long[] marks) {
    long word = 0;
    for (int row = 0; row < rows(); row += INTS.length()) {
      long below = IntVector.fromArray(INTS, fields, start + row).lt(limit).toLong();
      word = Marks.append(word, row, below);
      marks[row >>> 6] = word;
    }
  }

  private void markLongs(long[] fields, long limit, long[] marks) {
    long word = 0;
    for (int row = 0; row < rows(); row += LONGS.length()) {
      long below = LongVector.fromArray(LONGS, fields, start + row).lt(limit).toLong();
      word = Marks.append(word, row, below);
      marks[row >>> 6] = word;
    }
  }

  @Override
  public final long[] read(int column) {
    long[] fields = buffer(column);
    if (column == Column.LON || column == Column.LAT) {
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
    LongVector sums = LongVector.zero(LONGS);
    LongVector highs = sums;
    LongVector mins = LongVector.broadcast(LONGS, Long.MAX_VALUE);
    LongVector maxes = LongVector.broadcast(LONGS, Long.MIN_VALUE);
    for (int row = 0; row < rows(); row += LONGS.length()) {
      // A small region holds few of a tail's rows.
      if (marks[row >>> 6] == 0) {
        row += Long.SIZE - LONGS.length();
        continue;
      }
      VectorMask<Long> in = VectorMask.fromLong(LONGS, marks[row >>> 6] >>> row);
      LongVector value = LongVector.fromArray(LONGS, valuesE6, start + row);
      sums = sums.add(value, in);
      highs = highs.add(value.lanewise(VectorOperators.ASHR, 32), in);
      mins = mins.lanewise(VectorOperators.MIN, value, in);
      maxes = maxes.lanewise(VectorOperators.MAX, value, in);
    }
    long sum = sums.reduceLanes(VectorOperators.ADD);
    long highHalves = highs.reduceLanes(VectorOperators.ADD);
    long min = mins.reduceLanes(VectorOperators.MIN);
    long max = maxes.reduceLanes(VectorOperators.MAX);
    totals.addHalves(bucket, Marks.count(marks, rows()), sum, highHalves, min, max);
  }

  @Override
  protected final boolean prefersMarks(int squares, int spans) {
    return squares * spans <= 4;
  }
}
