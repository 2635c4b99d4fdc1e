package io.gridfold.cell;

import io.gridfold.reading.Box;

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
      all.coverContent(cells.hashMin(cell), cells.min(cell));
      all.coverContent(cells.hashMax(cell), cells.max(cell));
      all.add(cells.count(cell), cells.sumHigh(cell), cells.sumLow(cell));
    }
    return all;
  }

  void cover(int lonE7, int latE7, long timeMillis) {
    lonMin = Math.min(lonMin, lonE7);
    lonMax = Math.max(lonMax, lonE7);
    latMin = Math.min(latMin, latE7);
    latMax = Math.max(latMax, latE7);
    timeMin = Math.min(timeMin, timeMillis);
    timeMax = Math.max(timeMax, timeMillis);
  }

  void coverContent(int hash, long valueE6) {
    hashMin = Math.min(hashMin, hash);
    hashMax = Math.max(hashMax, hash);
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
