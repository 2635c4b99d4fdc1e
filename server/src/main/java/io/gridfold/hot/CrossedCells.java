package io.gridfold.hot;

/**
 * Totals of the cells that a box's edge crosses. An interval is some whole bins, with part of a bin
 * before and after. For the leaves inside the box, tables give the whole bins, and the parts are
 * scanned by time. For those on the edge, the same tables and parts give a range of ranks to scan
 * in the stripes. The extremes of inside leaves in whole bins are left to {@link ExtremeSearch}.
 * One thread uses it at a time.
 */
final class CrossedCells {
  /** So many pairs of a cell and an interval have their memory fetched together. */
  private static final int PAIRS_AT_ONCE = 48;

  private final SearchScratch scratch;
  private final MetCells met;
  private final Intervals intervals;
  private final Lines lines;
  private final BinScan binScan;

  /** The ranks of each leaf's rows in the interval. */
  final int[] fromRanks = new int[Slab.CELL_LEAVES];

  final int[] untilRanks = new int[Slab.CELL_LEAVES];

  CrossedCells(SearchScratch scratch) {
    this.scratch = scratch;
    met = scratch.met;
    intervals = scratch.intervals;
    lines = scratch.lines;
    binScan = new BinScan(scratch.tally);
  }

  void add(Slab slab, Place place) {
    int stride = Math.max(1, PAIRS_AT_ONCE / intervals.size);
    for (int first = 0; first < met.crossed; first += stride) {
      int end = Math.min(met.crossed, first + stride);
      for (int i = first; i < end; i++) {
        for (int k = 0; k < intervals.size; k++) {
          wantTables(
              slab, met.cell[i], met.inside[i], met.edge(i), intervals.from[k], intervals.until[k]);
        }
      }
      for (int i = first; i < end; i++) {
        scratch.lines.seen += slab.stripes.touch(met.cell[i], met.edge(i));
      }
      lines.fetch();
      for (int i = first; i < end; i++) {
        for (int k = 0; k < intervals.size; k++) {
          wantParts(slab, met.cell[i], met.inside[i], intervals.from[k], intervals.until[k]);
        }
      }
      lines.fetch();
      for (int i = first; i < end; i++) {
        for (int k = 0; k < intervals.size; k++) {
          addInside(
              slab,
              met.cell[i],
              met.inside[i],
              met.edge(i),
              intervals.from[k],
              intervals.until[k],
              k);
          scanEdge(slab, i, place, k);
        }
      }
    }
    scratch.scans.run();
  }

  /** Wants what says where a cell's rows of a range of time are. */
  void wantTables(Slab slab, int cell, long inside, long edge, int from, int until) {
    Bins bins = slab.bins;
    int firstBin = slab.binFrom(from);
    int endBin = until >> slab.binBits;
    long leaves =
        firstBin < endBin ? edge | (inside ^ inside >>> 1) | (inside ^ inside << 1) : edge;
    if (leaves != 0) {
      int low = Slab.CELL_LEAVES * cell + Long.numberOfTrailingZeros(leaves);
      int high = Slab.CELL_LEAVES * (cell + 1) - Long.numberOfLeadingZeros(leaves) + 1;
      lines.want(bins.leafEntry(endBin, low), bins.leafEntry(endBin, high));
      if (firstBin < endBin) {
        lines.want(bins.leafEntry(firstBin, low), bins.leafEntry(firstBin, high));
      }
    }
    if (slab.inBin(from) > 0) {
      wantSteps(
          bins, from >> slab.binBits, slab.inBin(from), firstBin > endBin ? 0 : Bins.STEPS, cell);
    }
    if (slab.inBin(until) > 0) {
      wantSteps(bins, endBin, slab.inBin(until), 0, cell);
    }
  }

  private void wantSteps(Bins bins, int bin, int offset, int otherStep, int cell) {
    lines.want(bins.startAt(bin, offset >> bins.stepBits, cell));
    lines.want(bins.startAt(bin, bins.stepFrom(offset), cell));
    lines.want(bins.startAt(bin, otherStep, cell));
  }

  /** Wants a cell's rows in the parts of bins at the ends of a range of time. */
  void wantParts(Slab slab, int cell, long inside, int from, int until) {
    Bins bins = slab.bins;
    int endBin = until >> slab.binBits;
    if (slab.inBin(from) > 0 && from >> slab.binBits < endBin) {
      wantRows(
          slab, from >> slab.binBits, slab.inBin(from) >> bins.stepBits, Bins.STEPS, cell, inside);
    }
    if (slab.inBin(until) > 0) {
      wantRows(slab, endBin, 0, bins.stepFrom(slab.inBin(until)), cell, inside);
    }
  }

  private void wantRows(Slab slab, int bin, int fromStep, int untilStep, int cell, long inside) {
    Bins bins = slab.bins;
    long from = bins.start(bin, fromStep, cell);
    long until = bins.start(bin, untilStep, cell);
    lines.want(bins.words(bin) + Short.BYTES * from, bins.words(bin) + Short.BYTES * until);
    if (inside != 0) {
      int bytes = slab.code.bytes();
      lines.want(bins.numbers(bin) + bytes * from, bins.numbers(bin) + bytes * until);
    }
  }

  /** Adds a cell's inside leaves to a bucket, and finds the ranks of those on the edge. */
  void addInside(Slab slab, int cell, long inside, long edge, int from, int until, int bucket) {
    Bins bins = slab.bins;
    int firstBin = slab.binFrom(from);
    int endBin = until >> slab.binBits;
    int firstLeaf = Slab.CELL_LEAVES * cell;
    for (long rest = edge; rest != 0; rest &= rest - 1) {
      int leaf = Long.numberOfTrailingZeros(rest);
      fromRanks[leaf] = bins.rank(Math.min(firstBin, endBin), firstLeaf + leaf);
      untilRanks[leaf] = bins.rank(endBin, firstLeaf + leaf);
    }
    if (firstBin < endBin) {
      addWholeBins(slab, firstLeaf, inside, firstBin, endBin, bucket);
    }
    if (slab.inBin(from) > 0 && firstBin <= endBin) {
      int row = bins.rowAt(firstBin - 1, slab.inBin(from), cell);
      int end = bins.start(firstBin - 1, Bins.STEPS, cell);
      binScan.begin(slab, firstBin - 1);
      binScan.add(row, end, inside, bucket);
      binScan.count(row, end, edge, fromRanks, -1);
      scratch.scans.rows += end - row;
    }
    if (slab.inBin(until) > 0) {
      int start = bins.start(endBin, 0, cell);
      int row = firstBin > endBin ? bins.rowAt(endBin, slab.inBin(from), cell) : start;
      int end = bins.rowAt(endBin, slab.inBin(until), cell);
      binScan.begin(slab, endBin);
      binScan.add(row, end, inside, bucket);
      binScan.count(start, row, edge, fromRanks, 1);
      binScan.count(start, end, edge, untilRanks, 1);
      scratch.scans.rows += end - row;
    }
  }

  /** A run of leaves costs two entries of each table. */
  private void addWholeBins(
      Slab slab, int firstLeaf, long inside, int firstBin, int endBin, int bucket) {
    Bins bins = slab.bins;
    long starts = inside & ~(inside << 1);
    for (long lasts = inside & ~(inside >>> 1); lasts != 0; lasts &= lasts - 1) {
      int from = firstLeaf + Long.numberOfTrailingZeros(starts);
      int until = firstLeaf + Long.numberOfTrailingZeros(lasts) + 1;
      Tally tally = scratch.tally;
      Table.add(
          bins.leafEntry(endBin, until), bins.leafEntry(endBin, from), slab.code, tally, bucket);
      Table.add(
          bins.leafEntry(firstBin, from),
          bins.leafEntry(firstBin, until),
          slab.code,
          tally,
          bucket);
      starts &= starts - 1;
    }
    scratch.summaries += Long.bitCount(inside);
  }

  private void scanEdge(Slab slab, int i, Place place, int bucket) {
    for (long rest = met.edge(i); rest != 0; rest &= rest - 1) {
      int leaf = Long.numberOfTrailingZeros(rest);
      if (fromRanks[leaf] < untilRanks[leaf]) {
        scratch.scans.leaf(
            slab.stripes,
            Slab.CELL_LEAVES * met.cell[i] + leaf,
            fromRanks[leaf],
            untilRanks[leaf],
            place,
            met.axes(i, leaf),
            bucket);
      }
    }
  }
}
