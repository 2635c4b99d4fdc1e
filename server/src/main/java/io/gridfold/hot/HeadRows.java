package io.gridfold.hot;

import io.gridfold.cell.Arrivals;
import io.gridfold.reading.Box;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import java.util.Arrays;
import java.util.Iterator;

/** The whole readings of a head at one moment. Any thread may read them. */
record HeadRows(Head.View head, SensorIds ids) {
  static final HeadRows NONE = new HeadRows(new Head(Splits.NONE, 0).view(), SensorIds.NONE);

  private static final int BATCH_ROWS = 4_096;

  /** The rows in a box, in small batches, some of which may be empty. */
  Iterator<Rows> scan(Box box) {
    return new Iterator<>() {
      private int left = box.overlaps(times()) ? head.rows() : 0;
      private int part;
      private int row = head.start(0);

      @Override
      public boolean hasNext() {
        return left > 0;
      }

      @Override
      public Rows next() {
        int count = Math.min(left, BATCH_ROWS);
        left -= count;
        var found = new RowsBuilder(count);
        for (; count > 0; count--) {
          while (row == head.end(part)) {
            row = head.start(++part);
          }
          addIfIn(box, row++, found);
        }
        return found.build();
      }
    };
  }

  private void addIfIn(Box box, int row, RowsBuilder found) {
    Columns own = head.columns();
    if (box.contains(own.lons[row], own.lats[row], own.times[row])) {
      add(row, found);
    }
  }

  private void add(int row, RowsBuilder found) {
    Columns own = head.columns();
    int at = ids.offsets()[own.sensors[row]];
    found.add(
        ids.text(),
        at,
        ids.offsets()[own.sensors[row] + 1] - at,
        own.times[row],
        own.lats[row],
        own.lons[row],
        own.values[row]);
    found.tagLast(own.hasTags() ? own.tags[row] : 0);
  }

  Box times() {
    return Box.ALL.during(head.firstMillis(), head.lastMillis() + 1);
  }

  /**
   * Marks the arrivals that it holds. They have met filters that hold all of its rows. Each part in
   * which some would lie is passed once, and gives the few rows that look like them.
   */
  void markHeld(Arrivals arrivals) {
    int count = head.rows() == 0 ? 0 : arrivals.chooseLikelyWithin(times());
    if (count == 0) {
      return;
    }
    Rows rows = arrivals.rows();
    int[] chosen = arrivals.chosen();
    long[] byPart = route(rows, chosen, count);
    Columns own = head.columns();
    var alike = new RowsBuilder(0);
    for (int i = 0; i < count; ) {
      int part = (int) (byPart[i] >> 32);
      // Each has a bit for six bits of a field. A shift counts modulo 64.
      long fine = 0;
      long coarse = 0;
      long places = 0;
      for (; i < count && byPart[i] >> 32 == part; i++) {
        fine |= 1L << rows.timeMillis()[(int) byPart[i]];
        coarse |= 1L << (rows.timeMillis()[(int) byPart[i]] >> 6);
        places |= 1L << rows.lonE7()[(int) byPart[i]];
      }
      for (int row = head.start(part), end = head.end(part); row < end; row++) {
        long time = own.times[row];
        if (((fine >>> time) & (coarse >>> (time >> 6)) & 1) != 0
            && ((places >>> own.lons[row]) & 1) != 0) {
          add(row, alike);
        }
      }
    }
    if (alike.size() > 0) {
      arrivals.markChosenIn(alike.build(), count);
    }
  }

  /** The sorted pairs of a part and a chosen row that would lie in it. */
  private long[] route(Rows rows, int[] chosen, int count) {
    var places = new Columns();
    places.makeRoom(count);
    for (; places.size < count; places.size++) {
      places.lons[places.size] = rows.lonE7()[chosen[places.size]];
      places.lats[places.size] = rows.latE7()[chosen[places.size]];
    }
    head.splits().route(places, Integer.numberOfTrailingZeros(head.partCount()));
    long[] byPart = new long[count];
    Arrays.setAll(byPart, i -> ((long) places.nodes[i] - head.partCount()) << 32 | chosen[i]);
    Arrays.sort(byPart);
    return byPart;
  }
}
