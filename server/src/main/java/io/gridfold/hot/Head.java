package io.gridfold.hot;

import java.util.List;

/**
 * Rows of any time, whole, in the order of their arrival within each part of the world. A part is a
 * subtree of the {@link Splits}. One thread adds to it, and any may search a {@link View}.
 */
final class Head {
  static final int COUNT = 0;
  static final int SUM = 1;
  static final int HIGH_HALVES = 2;
  static final int MIN = 3;
  static final int MAX = 4;
  static final int FIRST_TIME = 5;
  static final int LAST_TIME = 6;
  static final int WORDS = 7;

  private static final int MOST_DEPTH = 10;

  /** The head at one moment, with so many {@link #WORDS} of summary for each part. */
  record View(Head head, long[] summaries, long firstMillis, long lastMillis) {}

  final Splits splits;
  final Bounds bounds;
  final Pages pages;
  final Column lons;
  final Column lats;
  final Column times;
  final Column values;
  final Column[] columns;

  private final Column leaves;
  private final int partShift;
  private View view;
  private int rows;

  Head(HotShape shape, Splits splits) {
    this.splits = splits;
    partShift = Math.max(0, splits.depth - MOST_DEPTH);
    int parts = splits.leaves() >> partShift;
    int pageBits = shape.headPageBits();
    int blockBits = Math.max(Pages.blockBits(parts, pageBits), HotShape.bits(shape.binRows() / 8));
    lons = new IntColumn(0, blockBits);
    lats = new IntColumn(1, blockBits);
    times = new LongColumn(2, blockBits);
    values = new LongColumn(3, blockBits);
    leaves = new ShortColumn(4, blockBits);
    columns = new Column[] {lons, lats, times, values, leaves};
    pages =
        new Pages(parts, pageBits, blockBits, List.of(List.of(columns)));
    bounds = new Bounds(parts);
    long[] summaries = new long[parts * WORDS];
    for (int at = 0; at < summaries.length; at += WORDS) {
      summaries[at + MIN] = Long.MAX_VALUE;
      summaries[at + MAX] = Long.MIN_VALUE;
      summaries[at + FIRST_TIME] = Long.MAX_VALUE;
    }
    view = new View(this, summaries, Long.MAX_VALUE, 0);
  }

  View view() {
    return view;
  }

  int rows() {
    return rows;
  }

  long bytes() {
    return pages.bytes() + bounds.bytes() + (long) Long.BYTES * view.summaries.length;
  }

  /** Adds rows that have been routed by its splits. */
  void add(Points more) {
    if (more.size == 0) {
      return;
    }
    long[] summaries = view.summaries.clone();
    long first = view.firstMillis;
    long last = view.lastMillis;
    for (int row = 0; row < more.size; row++) {
      int part = (int) more.leaves[row] >> partShift;
      int at = part * WORDS;
      long value = more.values[row];
      long time = more.times[row];
      more.positions[row] = pages.add(part, (int) summaries[at + COUNT]++, 0);
      summaries[at + SUM] += value;
      summaries[at + HIGH_HALVES] += value >> 32;
      summaries[at + MIN] = Math.min(summaries[at + MIN], value);
      summaries[at + MAX] = Math.max(summaries[at + MAX], value);
      summaries[at + FIRST_TIME] = Math.min(summaries[at + FIRST_TIME], time);
      summaries[at + LAST_TIME] = Math.max(summaries[at + LAST_TIME], time);
      first = Math.min(first, time);
      last = Math.max(last, time);
      int lon = (int) more.lons[row];
      int lat = (int) more.lats[row];
      bounds.cover(part, lon, lon, lat, lat);
    }
    lons.scatter(more.positions, more.lons, more.size);
    lats.scatter(more.positions, more.lats, more.size);
    times.scatter(more.positions, more.times, more.size);
    values.scatter(more.positions, more.values, more.size);
    leaves.scatter(more.positions, more.leaves, more.size);
    rows += more.size;
    view = new View(this, summaries, first, last);
  }

  /** Fills some points with all its rows, part by part. */
  Points read(Points all) {
    all.makeRoom(rows);
    int size = 0;
    for (int part = 0; part * WORDS < view.summaries.length; part++) {
      int count = (int) view.summaries[part * WORDS + COUNT];
      for (int rank = 0; rank < count; rank += pages.rows) {
        int position = pages.position(part, rank);
        for (int row = 0, together = pages.together(rank, count); row < together; row++) {
          all.positions[size++] = position + row;
        }
      }
    }
    lons.gather(all.positions, all.lons, size);
    lats.gather(all.positions, all.lats, size);
    times.gather(all.positions, all.times, size);
    values.gather(all.positions, all.values, size);
    leaves.gather(all.positions, all.leaves, size);
    all.size = size;
    return all;
  }
}
