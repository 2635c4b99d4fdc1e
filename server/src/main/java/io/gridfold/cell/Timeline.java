package io.gridfold.cell;

import io.gridfold.env.Turn;
import java.util.Arrays;

/**
 * The times and values of a cell's rows, written once more in order of time. They stand in for the
 * cell's leaves when no edge in place crosses it, so a window's end then costs one piece of the
 * timeline instead of every leaf. One thread uses it.
 */
final class Timeline {
  private static final int DIGIT_BITS = 9;

  private final int[] starts = new int[1 << DIGIT_BITS];
  private long[] times;
  private long[] values;
  private long[] spareTimes;
  private long[] spareValues;
  private int size;

  Timeline(int mostRows) {
    times = new long[mostRows];
    values = new long[mostRows];
    spareTimes = new long[mostRows];
    spareValues = new long[mostRows];
  }

  void add(long[] moreTimes, long[] moreValues, int rows) {
    System.arraycopy(moreTimes, 0, times, size, rows);
    System.arraycopy(moreValues, 0, values, size, rows);
    size += rows;
  }

  /** Writes and forgets the rows of a cell with this summary, and returns the pieces' cells. */
  Cells write(Summary cell, int pieceRows, LeafWriter leaves) {
    for (int shift = 0; shift < Planes.bits(cell.timeMax - cell.timeMin); shift += DIGIT_BITS) {
      sortByDigit(cell.timeMin, shift);
    }
    var pieces = new Cells(Math.ceilDiv(size, pieceRows));
    for (int from = 0; from < size; from += pieceRows) {
      Turn.giveWay();
      leaves.writePiece(cell, times, values, from, Math.min(pieceRows, size - from), pieces);
    }
    size = 0;
    return pieces;
  }

  /** One pass of a radix sort. */
  private void sortByDigit(long firstMillis, int shift) {
    long[] oldTimes = times;
    long[] oldValues = values;
    Arrays.fill(starts, 0);
    for (int row = 0; row < size; row++) {
      starts[digit(oldTimes[row] - firstMillis, shift)]++;
    }
    for (int digit = 0, start = 0; digit < starts.length; digit++) {
      int rows = starts[digit];
      starts[digit] = start;
      start += rows;
    }
    times = spareTimes;
    values = spareValues;
    for (int row = 0; row < size; row++) {
      int at = starts[digit(oldTimes[row] - firstMillis, shift)]++;
      times[at] = oldTimes[row];
      values[at] = oldValues[row];
    }
    spareTimes = oldTimes;
    spareValues = oldValues;
  }

  private static int digit(long number, int shift) {
    return (int) (number >>> shift) & ((1 << DIGIT_BITS) - 1);
  }
}
