package io.gridfold.hot;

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

  /** A page's columns begin so many bytes for each of its rows into it. Longitudes come first. */
  static final int VALUES = 4;

  static final int LATS = 12;
  static final int TIMES = 16;
  private static final int LEAVES = 24;
  private static final int ROW_BYTES = 26;

  private static final int MOST_DEPTH = 10;

  /** The head at one moment, with so many {@link #WORDS} of summary for each part. */
  record View(Head head, long[] summaries, long firstMillis, long lastMillis) {}

  final Splits splits;
  final Bounds bounds;
  final Pages pages;
  final Memory memory;

  private final int partShift;
  private View view;
  private int rows;

  Head(HotShape shape, Splits splits) {
    this.splits = splits;
    partShift = Math.max(0, splits.depth - MOST_DEPTH);
    int parts = splits.leaves() >> partShift;
    memory =
        new Memory(
            (long) ROW_BYTES * Math.max(parts / 8 << shape.headPageBits(), shape.binRows() / 8));
    pages = new Pages(memory, parts, shape.headPageBits());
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
    return memory.bytes()
        + pages.bytes()
        + bounds.bytes()
        + (long) Long.BYTES * view.summaries.length;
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
      int rank = (int) summaries[at + COUNT]++;
      more.pages[row] = pages.add(part, rank, ROW_BYTES);
      more.positions[row] = pages.row(rank);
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
    write(more);
    rows += more.size;
    view = new View(this, summaries, first, last);
  }

  private void write(Points more) {
    byte[][] chunks = memory.chunks();
    int pageRows = pages.rows;
    for (int row = 0; row < more.size; row++) {
      byte[] chunk = Memory.chunk(chunks, more.pages[row]);
      int at = Memory.offset(more.pages[row]);
      int inPage = more.positions[row];
      Memory.putInt(chunk, at + Integer.BYTES * inPage, more.lons[row]);
      Memory.putLong(chunk, at + VALUES * pageRows + Long.BYTES * inPage, more.values[row]);
      Memory.putInt(chunk, at + LATS * pageRows + Integer.BYTES * inPage, more.lats[row]);
      Memory.putLong(chunk, at + TIMES * pageRows + Long.BYTES * inPage, more.times[row]);
      Memory.putShort(chunk, at + LEAVES * pageRows + Short.BYTES * inPage, more.leaves[row]);
    }
  }

  /** Fills some points with all its rows, part by part. */
  Points read(Points all) {
    all.makeRoom(rows);
    all.size = 0;
    for (int part = 0; part * WORDS < view.summaries.length; part++) {
      int count = (int) view.summaries[part * WORDS + COUNT];
      for (int rank = 0; rank < count; rank += pages.rows) {
        readPage(pages.page(part, rank), pages.together(rank, count), all);
      }
    }
    return all;
  }

  private void readPage(int page, int count, Points all) {
    byte[] chunk = memory.chunk(page);
    int at = Memory.offset(page);
    for (int inPage = 0, row = all.size; inPage < count; inPage++, row++) {
      all.lons[row] = Memory.getInt(chunk, at + Integer.BYTES * inPage);
      all.values[row] = Memory.getLong(chunk, at + VALUES * pages.rows + Long.BYTES * inPage);
      all.lats[row] = Memory.getInt(chunk, at + LATS * pages.rows + Integer.BYTES * inPage);
      all.times[row] = Memory.getLong(chunk, at + TIMES * pages.rows + Long.BYTES * inPage);
      all.leaves[row] = Memory.getShort(chunk, at + LEAVES * pages.rows + Short.BYTES * inPage);
    }
    all.size += count;
  }
}
