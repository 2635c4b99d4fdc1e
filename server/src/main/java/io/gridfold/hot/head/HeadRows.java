package io.gridfold.hot.head;

import io.gridfold.cell.Arrivals;
import io.gridfold.cell.SensorIds;
import io.gridfold.hot.slab.Columns;
import io.gridfold.hot.slab.Splits;
import io.gridfold.kernel.Kernels;
import io.gridfold.reading.Box;
import io.gridfold.reading.Rows;
import java.util.Arrays;
import java.util.Iterator;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** The whole readings of a head at one moment. Any thread may read them. */
public record HeadRows(Head.View head, SensorIds ids) {
  public static final HeadRows NONE = new HeadRows(new Head(Splits.NONE, 0).view(), SensorIds.NONE);

  private static final int BATCH_ROWS = 4_096;

  /** The rows in a box, in small batches, some of which may be empty. */
  public Iterator<Rows> scan(Box box) {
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
        int[] found = new int[count];
        int size = 0;
        Columns own = head.columns();
        for (; count > 0; count--, row++) {
          while (row == head.end(part)) {
            row = head.start(++part);
          }
          found[size] = row;
          size += box.contains(own.lons[row], own.lats[row], own.times[row]) ? 1 : 0;
        }
        return gather(found, size);
      }
    };
  }

  private Rows gather(int[] found, int size) {
    Columns own = head.columns();
    int[] codes = new int[size];
    Arrays.setAll(codes, i -> own.sensors[found[i]]);
    int[] offsets = new int[size + 1];
    byte[] text = ids.text(codes, size, offsets);
    var rows =
        new Rows(
            size,
            new long[size],
            new int[size],
            new int[size],
            new long[size],
            offsets,
            text,
            new char[own.hasTags() ? size : 0]);
    for (int i = 0; i < size; i++) {
      int row = found[i];
      rows.timeMillis()[i] = own.times[row];
      rows.latE7()[i] = own.lats[row];
      rows.lonE7()[i] = own.lons[row];
      rows.valueE6()[i] = own.values[row];
      if (own.hasTags()) {
        rows.tags()[i] = own.tags[row];
      }
    }
    return rows;
  }

  public Box times() {
    return Box.ALL.during(head.firstMillis(), head.lastMillis() + 1);
  }

  /**
   * Marks the arrivals that it holds. They have met filters that hold all of its rows. Each part in
   * which some would lie is passed once, and gives the few rows that look like them.
   */
  public void markHeld(Arrivals arrivals) {
    int count = head.rows() == 0 ? 0 : arrivals.chooseLikelyWithin(times());
    if (count == 0) {
      return;
    }
    Rows rows = arrivals.rows();
    int[] chosen = arrivals.chosen();
    long[] byPart = route(rows, chosen, count);
    IntStream.Builder alike = IntStream.builder();
    for (int from = 0, until = 0; from < count; from = until) {
      int part = (int) (byPart[from] >> 32);
      var likeness = new Likeness();
      for (; until < count && byPart[until] >> 32 == part; until++) {
        likeness.cover(rows.lonE7()[(int) byPart[until]], rows.timeMillis()[(int) byPart[until]]);
      }
      likeness.find(head.columns(), head.start(part), head.end(part), alike);
    }
    int[] found = alike.build().toArray();
    if (found.length > 0) {
      arrivals.markChosenIn(gather(found, found.length), count);
    }
  }

  /** What some rows have in common. Each set has a bit for six bits of a field. */
  private static final class Likeness {
    private int west = Integer.MAX_VALUE;
    private int east = Integer.MIN_VALUE;
    private long lons;
    private long fineTimes;
    private long coarseTimes;

    /** A shift counts modulo 64. */
    void cover(int lon, long time) {
      west = Math.min(west, lon);
      east = Math.max(east, lon);
      lons |= 1L << lon;
      fineTimes |= 1L << time;
      coarseTimes |= 1L << (time >> 6);
    }

    void find(Columns own, int from, int until, IntConsumer alike) {
      int words = (until - from) / Long.SIZE;
      long[] marks = new long[words + 1];
      Arrays.fill(marks, -1);
      marks[words] = ~(-1L << (until - from));
      Kernels.rows().keepWithin(own.lons, own.lons, from, words, west, west, east, east, marks);
      for (int word = 0; word <= words; word++) {
        for (long rest = marks[word]; rest != 0; rest &= rest - 1) {
          int row = from + Long.SIZE * word + Long.numberOfTrailingZeros(rest);
          if ((lons >>> own.lons[row] & 1) != 0
              && (fineTimes >>> own.times[row] & coarseTimes >>> (own.times[row] >> 6) & 1) != 0) {
            alike.accept(row);
          }
        }
      }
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
