package io.gridfold.walk;

import io.gridfold.reading.Rows;

/** Rows that are in no cell, copied into a chunk with bounds. One thread uses it. */
final class ListedRows extends ArrayChunk {
  private static final int ROOM = MOST_ROWS + SPARE_ROWS;

  ListedRows() {
    super(new int[ROOM], new int[ROOM], new long[ROOM], new long[ROOM]);
  }

  /** Becomes the first so many rows of a list, of which there is one at least. */
  ListedRows gather(Rows rows, int[] listed, int count) {
    setRange(0, count);
    gather(Column.LON, rows.lonE7(), listed, lonsE7);
    gather(Column.LAT, rows.latE7(), listed, latsE7);
    gather(Column.TIME, rows.timeMillis(), listed, timesMillis);
    gather(Column.VALUE, rows.valueE6(), listed, valuesE6);
    return this;
  }

  private void gather(int column, int[] from, int[] listed, int[] to) {
    int least = Integer.MAX_VALUE;
    int greatest = Integer.MIN_VALUE;
    for (int row = 0; row < rows(); row++) {
      to[row] = from[listed[row]];
      least = Math.min(least, to[row]);
      greatest = Math.max(greatest, to[row]);
    }
    setBounds(column, least, greatest);
  }

  private void gather(int column, long[] from, int[] listed, long[] to) {
    long least = Long.MAX_VALUE;
    long greatest = Long.MIN_VALUE;
    for (int row = 0; row < rows(); row++) {
      to[row] = from[listed[row]];
      least = Math.min(least, to[row]);
      greatest = Math.max(greatest, to[row]);
    }
    setBounds(column, least, greatest);
  }
}
