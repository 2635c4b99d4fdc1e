package io.gridfold.hot.stored;

import io.gridfold.env.Turn;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;

/**
 * One sensor's rows of a {@link SlabScan}. It looks through the slab's ids first, and reads no row
 * if the sensor is not among them. One thread uses it at a time.
 */
public final class OneSensorsRows implements Iterator<Rows> {
  private static final int IDS_AT_ONCE = 4_096;

  private final SlabScan scan;
  private final byte[] sensor;
  private final int firstCode;

  /** Its codes, less the first: one in the files, and another in the bins that are in none. */
  private final BitSet codes = new BitSet();

  /** The codes before this have been looked at. More come as the slab's bins are saved. */
  private int knownUntil;

  private boolean hasBatch;

  public OneSensorsRows(SlabScan scan, byte[] sensor) {
    this.scan = scan;
    this.sensor = sensor;
    firstCode = -scan.version.ids.size();
    knownUntil = firstCode;
  }

  private void findCodes() {
    List<SlabFile> files = scan.version.filesNow();
    int endCode = files.isEmpty() ? 0 : files.getLast().outline.sensors().endCode();
    byte[] id = new byte[Rows.MAX_SENSOR_BYTES];
    while (knownUntil < endCode) {
      Turn.giveWay();
      try (var access = scan.open()) {
        for (int end = Math.min(endCode, knownUntil + IDS_AT_ONCE);
            knownUntil < end;
            knownUntil++) {
          int length = access.readId(knownUntil, id, 0);
          if (Arrays.equals(id, 0, length, sensor, 0, sensor.length)) {
            codes.set(knownUntil - firstCode);
          }
        }
      }
    }
  }

  @Override
  public boolean hasNext() {
    if (!hasBatch) {
      findCodes();
      hasBatch = !codes.isEmpty() && scan.next();
    }
    return hasBatch;
  }

  @Override
  public Rows next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    hasBatch = false;
    findCodes();
    var rows = new RowsBuilder(0);
    for (int i = 0; i < scan.size(); i++) {
      if (codes.get(scan.sensors[i] - firstCode)) {
        rows.add(
            sensor, 0, sensor.length, scan.times[i], scan.lats[i], scan.lons[i], scan.values[i]);
        rows.tagLast(scan.tags[i]);
      }
    }
    return rows.build();
  }
}
