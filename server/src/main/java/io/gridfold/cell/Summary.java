package io.gridfold.cell;

import io.gridfold.reading.Box;
import io.gridfold.reading.Rows;

/** The inclusive bounds and the totals of a cell that is being built. One thread uses it. */
final class Summary {
  int lonMin = Integer.MAX_VALUE;
  int lonMax = Integer.MIN_VALUE;
  int latMin = Integer.MAX_VALUE;
  int latMax = Integer.MIN_VALUE;
  long timeMin = Long.MAX_VALUE;
  long timeMax = Long.MIN_VALUE;
  int hashMin = Integer.MAX_VALUE;
  int hashMax = Integer.MIN_VALUE;
  int count;
  long sumHigh;
  long sumLow;
  long min = Long.MAX_VALUE;
  long max = Long.MIN_VALUE;

  static Summary of(Cells cells) {
    var all = new Summary();
    for (int cell = 0; cell < cells.size(); cell++) {
      all.cover(cells.lonMin(cell), cells.latMin(cell), cells.timeMin(cell));
      all.cover(cells.lonMax(cell), cells.latMax(cell), cells.timeMax(cell));
      all.coverHash(cells.hashMin(cell));
      all.coverHash(cells.hashMax(cell));
      all.coverValue(cells.min(cell));
      all.coverValue(cells.max(cell));
      all.add(cells.count(cell), cells.sumHigh(cell), cells.sumLow(cell));
    }
    return all;
  }

  void cover(int lonE7, int latE7, long timeMillis) {
    coverPlace(lonE7, latE7);
    coverTime(timeMillis);
  }

  /** A loop for each column, which the compiler makes vector code of. */
  void cover(Rows rows, int from, int until) {
    int[] lons = rows.lonE7();
    int[] lats = rows.latE7();
    long[] times = rows.timeMillis();
    for (int row = from; row < until; row++) {
      coverPlace(lons[row], lats[row]);
    }
    for (int row = from; row < until; row++) {
      coverTime(times[row]);
    }
  }

  void coverPlaces(long[] lons, long[] lats, int rows) {
    for (int row = 0; row < rows; row++) {
      coverPlace((int) lons[row], (int) lats[row]);
    }
  }

  void coverTimes(long[] times, int rows) {
    for (int row = 0; row < rows; row++) {
      coverTime(times[row]);
    }
  }

  void coverHashes(int[] hashes, int rows) {
    for (int row = 0; row < rows; row++) {
      coverHash(hashes[row]);
    }
  }

  /** Counts the rows too. */
  void addValues(long[] values, int rows) {
    long highHalves = 0;
    long lowHalves = 0;
    for (int row = 0; row < rows; row++) {
      coverValue(values[row]);
      highHalves += values[row] >> 32;
      lowHalves += values[row] & 0xFFFFFFFFL;
    }
    add(rows, highHalves >> 32, highHalves << 32);
    add(0, 0, lowHalves);
  }

  /** Whether a cell has these totals and this place, and if it is whole, the other bounds. */
  boolean describes(Cells cells, int cell, boolean whole) {
    return count == cells.count(cell)
        && sumHigh == cells.sumHigh(cell)
        && sumLow == cells.sumLow(cell)
        && min == cells.min(cell)
        && max == cells.max(cell)
        && lonMin == cells.lonMin(cell)
        && lonMax == cells.lonMax(cell)
        && latMin == cells.latMin(cell)
        && latMax == cells.latMax(cell)
        && (!whole
            || (timeMin == cells.timeMin(cell)
                && timeMax == cells.timeMax(cell)
                && hashMin == cells.hashMin(cell)
                && hashMax == cells.hashMax(cell)));
  }

  void coverPlace(int lonE7, int latE7) {
    lonMin = Math.min(lonMin, lonE7);
    lonMax = Math.max(lonMax, lonE7);
    latMin = Math.min(latMin, latE7);
    latMax = Math.max(latMax, latE7);
  }

  void coverTime(long timeMillis) {
    timeMin = Math.min(timeMin, timeMillis);
    timeMax = Math.max(timeMax, timeMillis);
  }

  void coverHash(int hash) {
    hashMin = Math.min(hashMin, hash);
    hashMax = Math.max(hashMax, hash);
  }

  void coverValue(long valueE6) {
    min = Math.min(min, valueE6);
    max = Math.max(max, valueE6);
  }

  void add(int rows, long high, long low) {
    count += rows;
    sumLow += low;
    sumHigh += high + (Long.compareUnsigned(sumLow, low) < 0 ? 1 : 0);
  }

  Box bounds() {
    return new Box(lonMin, lonMax + 1, latMin, latMax + 1, timeMin, timeMax + 1);
  }
}
