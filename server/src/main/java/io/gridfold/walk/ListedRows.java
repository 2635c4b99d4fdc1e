package io.gridfold.walk;

import io.gridfold.reading.Rows;
import io.gridfold.reading.SensorNames;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Rows that are in no cell, copied into a chunk with bounds. One thread uses it. */
final class ListedRows extends ArrayChunk {
  private static final int ROOM = MOST_ROWS + SPARE_ROWS;

  private static final char[] NO_TAGS = {};

  private final char[] tags = new char[MOST_ROWS];
  private boolean tagged;

  /** Set only while they are scanned, so that an idle thread keeps no rows. */
  @Nullable SensorNames names;

  final int[] sensors = new int[MOST_ROWS];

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
    tagged = rows.tags().length > 0;
    for (int row = 0; tagged && row < count; row++) {
      tags[row] = rows.tags()[listed[row]];
    }
    return this;
  }

  @Override
  protected char[] tags() {
    return tagged ? tags : NO_TAGS;
  }

  @Override
  public SensorNames readSensors(int[] codes) {
    System.arraycopy(sensors, 0, codes, 0, rows());
    return Objects.requireNonNull(names);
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
