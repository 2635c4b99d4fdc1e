package io.gridfold.walk;

import io.gridfold.kernel.TagSet;
import io.gridfold.reading.SensorNames;
import io.gridfold.reading.Totals;
import io.gridfold.region.Points;
import org.jspecify.annotations.Nullable;

/**
 * A cell whose rows can be read, as columns. A structure may work on its own encoding, or else
 * unpack into an {@link ArrayChunk}. One thread uses it at a time.
 */
public abstract class RowChunk extends Cell {
  public static final int MOST_ROWS = 4_096;

  /** Every offset of a bucket that its rows are given is below this. */
  protected int offsets;

  private int firstRow;
  private int rows;

  /** The rows before the first are not its own. They let it begin where a vector does. */
  protected final void setRows(int first, int end) {
    firstRow = first;
    rows = end;
  }

  protected final int firstRow() {
    return firstRow;
  }

  /** The number after that of its last row. */
  public final int rows() {
    return rows;
  }

  /** Marks all its rows, and no others. */
  final void markAll(long[] marks) {
    Marks.set(firstRow, rows, marks);
  }

  /** Unmarks the rows whose field is below one number or above another. */
  public final void keepBetween(int column, long least, long greatest, long[] marks) {
    if (least > greatest(column) || greatest < least(column)) {
      Marks.setFirst(0, rows, marks);
      return;
    }
    ChunkScan scan = ChunkScan.get();
    long[] tooLow = Marks.NONE;
    if (least > least(column)) {
      tooLow = scan.tooLow;
      markBelow(column, least, tooLow);
    }
    long[] lowEnough = marks;
    if (greatest < greatest(column)) {
      lowEnough = scan.lowEnough;
      markBelow(column, greatest + 1, lowEnough);
    }
    Marks.combine(marks, lowEnough, tooLow, rows, marks);
  }

  /**
   * Marks the rows whose field is below a limit, and unmarks its other rows. The limit is above its
   * lower bound, and not above its upper one. Rows that are not its own may get any mark.
   */
  protected abstract void markBelow(int column, long limit, long[] marks);

  /** Unmarks the rows whose tags are not in a set. */
  protected abstract void keepTagged(TagSet passing, long[] marks);

  /** Gives each row's sensor as a code, and returns what names those. */
  public abstract SensorNames readSensors(int[] codes);

  /** Each row's field. The array is valid until the thread next reads this column of a chunk. */
  public abstract long[] read(int column);

  /**
   * Gives each row's value as a number on a scale, or returns null if they are not held so. The
   * array has 64 places to spare.
   */
  public @Nullable ValueScale readNumbers(int[] numbers) {
    return null;
  }

  protected abstract void readPlaces(Points points);

  /** Adds the values of the marked rows, of which there is one at least, to a bucket. */
  public abstract void addMarked(long[] marks, Totals totals, int bucket);

  /** Adds the value of each marked row to the bucket at its own offset from a first. */
  public void addEach(long[] marks, Totals totals, int firstBucket, int[] ofRows) {
    long[] valuesE6 = read(Column.VALUE);
    for (int word = 0; word < Marks.words(rows); word++) {
      for (long rest = marks[word]; rest != 0; rest &= rest - 1) {
        int row = Long.SIZE * word + Long.numberOfTrailingZeros(rest);
        totals.add(firstBucket + ofRows[row], valuesE6[row]);
      }
    }
  }

  /**
   * Whether marking the rows of each bucket, and going over them for each, is cheaper than taking
   * them one by one. It changes no answer.
   */
  protected abstract boolean prefersMarks(int squares, int spans);

  /** The calling thread's array for {@link #read}. */
  protected static long[] buffer(int column) {
    return ChunkScan.get().buffer(column);
  }
}
