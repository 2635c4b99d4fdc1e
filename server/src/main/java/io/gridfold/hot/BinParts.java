package io.gridfold.hot;

import io.gridfold.env.Turn;
import io.gridfold.region.Extent;

/**
 * Totals of the crossed cells in the parts of bins at the ends of intervals. The rows' words settle
 * nearly all of them. A leaf with a row in doubt is scanned in the stripes, where a table and its
 * rows' order say which ranks those are. One thread uses it at a time.
 */
final class BinParts {
  /** So many pairs of a cell and a part have their memory fetched together. */
  private static final int PAIRS_AT_ONCE = 48;

  /** A doubtful leaf's fields. Its ranks count from the table before a bin. */
  private static final int LEAF = 0;

  private static final int TABLE = 1;
  private static final int FROM = 2;
  private static final int UNTIL = 3;
  private static final int BUCKET = 4;
  private static final int SIDES = 5;
  private static final int FIELDS = 6;
  private static final int DOUBTS_AT_ONCE = 64;

  private final SearchScratch scratch;
  private final MetCells met;
  private final Lines lines;
  private final BinScan binScan;

  /** Each part's bin, its times in that bin, and its interval. */
  private final int[] bin = new int[2 * Intervals.MOST];

  private final int[] from = new int[bin.length];
  private final int[] until = new int[bin.length];
  private final int[] bucket = new int[bin.length];
  private int parts;

  private final int[] doubts = new int[FIELDS * (DOUBTS_AT_ONCE + Slab.CELL_LEAVES)];
  private int doubted;

  BinParts(SearchScratch scratch) {
    this.scratch = scratch;
    met = scratch.met;
    lines = scratch.lines;
    binScan = new BinScan(scratch.tally);
  }

  void add(Slab slab, Extent place) {
    list(slab);
    doubted = 0;
    int stride = Math.max(1, PAIRS_AT_ONCE / Math.max(1, parts));
    for (int first = 0; first < met.crossed && parts > 0; first += stride) {
      int end = Math.min(met.crossed, first + stride);
      for (int i = first; i < end; i++) {
        wantSteps(slab.bins, met.cell[i]);
        lines.seen += slab.splits.frame(met.cell[i], 0);
      }
      lines.fetch();
      for (int i = first; i < end; i++) {
        wantRows(slab, met.cell[i]);
      }
      lines.fetch();
      for (int i = first; i < end; i++) {
        binScan.beginCell(slab, met.cell[i], place, met.sides[i]);
        for (int part = 0; part < parts; part++) {
          scan(slab, i, part);
          if (doubted >= FIELDS * DOUBTS_AT_ONCE) {
            settle(slab, place);
          }
        }
      }
      Turn.giveWay();
    }
    settle(slab, place);
  }

  private void list(Slab slab) {
    Intervals intervals = scratch.intervals;
    parts = 0;
    for (int k = 0; k < intervals.size; k++) {
      int wholeFrom = slab.binFrom(intervals.from[k]) << slab.binBits;
      int wholeUntil = intervals.until[k] - slab.inBin(intervals.until[k]);
      list(slab, intervals.from[k], Math.min(wholeFrom, intervals.until[k]), k);
      list(slab, Math.max(wholeFrom, wholeUntil), intervals.until[k], k);
    }
  }

  private void list(Slab slab, int fromMillis, int untilMillis, int interval) {
    if (fromMillis < untilMillis) {
      bin[parts] = fromMillis >> slab.binBits;
      from[parts] = slab.inBin(fromMillis);
      until[parts] = from[parts] + untilMillis - fromMillis;
      bucket[parts++] = interval;
    }
  }

  private void wantSteps(Bins bins, int cell) {
    for (int part = 0; part < parts; part++) {
      lines.want(bins.startAt(bin[part], 0, cell), bins.startAt(bin[part], Bins.STEPS, cell) + 1);
    }
  }

  private void wantRows(Slab slab, int cell) {
    Bins bins = slab.bins;
    for (int part = 0; part < parts; part++) {
      long first = bins.start(bin[part], from[part] >> bins.stepBits, cell);
      long end = bins.start(bin[part], bins.stepFrom(until[part]), cell);
      long words = bins.words(bin[part]);
      long numbers = bins.numbers(bin[part]);
      lines.want(words + Integer.BYTES * first, words + Integer.BYTES * end);
      lines.want(numbers + slab.code.bytes() * first, numbers + slab.code.bytes() * end);
    }
  }

  private void scan(Slab slab, int i, int part) {
    Bins bins = slab.bins;
    int cell = met.cell[i];
    int first = bins.rowAt(bin[part], from[part], cell);
    int end = bins.rowAt(bin[part], until[part], cell);
    long words = bins.words(bin[part]);
    boolean toTheEnd = until[part] == 1 << slab.binBits;
    scratch.scans.rows += end - first;
    long doubtful =
        first == end ? 0 : binScan.add(bins, bin[part], first, end, met.leftOut(i), bucket[part]);
    for (; doubtful != 0; doubtful &= doubtful - 1) {
      int leaf = Long.numberOfTrailingZeros(doubtful);
      int rows = BinScan.count(words, first, end, leaf);
      int rank =
          toTheEnd ? -rows : BinScan.count(words, bins.start(bin[part], 0, cell), first, leaf);
      doubts[doubted + LEAF] = Slab.CELL_LEAVES * cell + leaf;
      doubts[doubted + TABLE] = bin[part] + (toTheEnd ? 1 : 0);
      doubts[doubted + FROM] = rank;
      doubts[doubted + UNTIL] = rank + rows;
      doubts[doubted + BUCKET] = bucket[part];
      doubts[doubted + SIDES] = met.sides[i];
      doubted += rows == 0 ? 0 : FIELDS;
    }
  }

  private void settle(Slab slab, Extent place) {
    long seen = 0;
    for (int at = 0; at < doubted; at += FIELDS) {
      lines.want(slab.bins.leafEntry(doubts[at + TABLE], doubts[at + LEAF]));
      seen += slab.stripes.lonOrigin(doubts[at + LEAF]);
    }
    lines.seen += seen;
    lines.fetch();
    for (int at = 0; at < doubted; at += FIELDS) {
      int rank = slab.bins.rank(doubts[at + TABLE], doubts[at + LEAF]);
      scratch.scans.leaf(
          slab.stripes,
          doubts[at + LEAF],
          rank + doubts[at + FROM],
          rank + doubts[at + UNTIL],
          place,
          Bounds.axes(doubts[at + SIDES]),
          doubts[at + BUCKET]);
    }
    doubted = 0;
  }
}
