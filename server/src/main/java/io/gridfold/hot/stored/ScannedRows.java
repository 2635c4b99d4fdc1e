package io.gridfold.hot.stored;

import io.gridfold.env.DamagedFileException;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import java.util.Iterator;
import java.util.NoSuchElementException;

/** Gives the rows of a {@link SlabScan} their sensors' ids. One thread uses it at a time. */
public final class ScannedRows implements Iterator<Rows> {
  private static final int MOST_ROWS = 2_048;
  private static final int MOST_SLOTS = 4_096;

  private final SlabScan scan;

  /** The ids that were read last. A cell's sensors have neighbouring codes, which share no slot. */
  private final int[] codes;

  private final byte[] lengths;
  private final byte[] text;
  private int row;

  public ScannedRows(SlabScan scan) {
    this.scan = scan;
    int slots = Integer.highestOneBit(Math.clamp(scan.sensors.length, 1, MOST_SLOTS));
    codes = new int[slots];
    lengths = new byte[slots];
    text = new byte[Rows.MAX_SENSOR_BYTES * slots];
  }

  @Override
  public boolean hasNext() {
    while (row == scan.size()) {
      row = 0;
      if (!scan.next()) {
        return false;
      }
    }
    return true;
  }

  @Override
  public Rows next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    int end = Math.min(scan.size(), row + MOST_ROWS);
    var rows = new RowsBuilder(end - row);
    try (var access = scan.open()) {
      for (int i = row; i < end; i++) {
        int slot = scan.sensors[i] & (codes.length - 1);
        if ((codes[slot] == scan.sensors[i] && lengths[slot] > 0)
            || read(access, scan.sensors[i], slot)) {
          rows.add(
              text,
              Rows.MAX_SENSOR_BYTES * slot,
              lengths[slot],
              scan.times[i],
              scan.lats[i],
              scan.lons[i],
              scan.values[i]);
          rows.tagLast(scan.tags[i]);
        }
      }
    }
    row = end;
    return rows.build();
  }

  private boolean read(SlabAccess access, int code, int slot) {
    try {
      lengths[slot] = (byte) access.readId(code, text, Rows.MAX_SENSOR_BYTES * slot);
      codes[slot] = code;
      return true;
    } catch (DamagedFileException damage) {
      scan.onDamage.accept(damage);
      return false;
    }
  }
}
