package io.gridfold.hot;

import static io.gridfold.hot.Extremes.GROUP_BITS;

/**
 * Adds one slab's rows to a grid, a span at a time. Cells within one square are searched as a box's
 * whole cells are. A leaf within one square gives its whole groups of bins from the tables, and one
 * that lines cross is scanned for each of its squares. One thread uses it at a time.
 */
final class GridSearch {
  private static final int FIRST_BUCKET = SlabSearch.END_BUCKET;

  /** A leaf that meets more squares than this is read row by row. */
  private static final int MOST_SQUARES = 24;

  private final SearchScratch scratch;
  private final Tally tally;
  private final int[] found = new int[2 * MetCells.MOST];
  private final Bounds.Masks masks = new Bounds.Masks();

  /** The ranks of each of a cell's leaves' rows in the span. */
  private final int[] fromRanks = new int[Slab.CELL_LEAVES];

  private final int[] untilRanks = new int[Slab.CELL_LEAVES];

  GridSearch(SearchScratch scratch) {
    this.scratch = scratch;
    tally = scratch.tally;
  }

  void add(Slab.View view, HotQuestion question) {
    Slab slab = view.slab();
    int squares = question.squares();
    tally.makeRoom(FIRST_BUCKET + squares);
    int count = slab.cellBounds.find(question.place, found, masks);
    for (int span = question.firstSpan(slab.fromMillis);
        question.begins(span, view.untilMillis());
        span++) {
      int from = view.offset(question.times.edge(span));
      int until = view.offset(question.times.edge(span + 1));
      for (int square = 0; square < squares; square++) {
        tally.clear(FIRST_BUCKET + square);
      }
      for (int i = 0; i < count && from < until; i++) {
        int cell = found[i] >> 2;
        int square = question.squareAround(slab.cellBounds.of(cell));
        if (square >= 0) {
          addWhole(view, cell, from, until, question.place, FIRST_BUCKET + square);
        } else {
          addLeaves(slab, cell, from, until, question);
        }
      }
      for (int square = 0; square < squares; square++) {
        tally.addTo(question.totals, span * squares + square, slab.code, FIRST_BUCKET + square);
      }
    }
  }

  private void addWhole(Slab.View view, int cell, int from, int until, Place place, int bucket) {
    scratch.met.clear();
    scratch.met.addWhole(cell);
    scratch.intervals.size = 0;
    int interval = scratch.intervals.add(from, until, true);
    tally.clear(interval);
    tally.offerBoth(interval, bucket);
    scratch.search(view, place);
    tally.addSums(bucket, 1, interval);
    tally.offerBoth(bucket, interval);
  }

  private void addLeaves(Slab slab, int cell, int from, int until, HotQuestion question) {
    slab.leafBounds.compare(cell, question.place, Bounds.CROSSES_BOTH, masks);
    long met = masks.met;
    int groupBits = GROUP_BITS + slab.binBits;
    int firstGroup = (from + (1 << groupBits) - 1) >> groupBits;
    int endGroup = until >> groupBits;
    scratch.scans.begin(slab.code);
    wantGroups(slab, cell, firstGroup, endGroup);
    findRanks(slab, cell, from, fromRanks);
    findRanks(slab, cell, until, untilRanks);
    for (long rest = met; rest != 0; rest &= rest - 1) {
      int i = Long.numberOfTrailingZeros(rest);
      int leaf = Slab.CELL_LEAVES * cell + i;
      if (fromRanks[i] == untilRanks[i]) {
        continue;
      }
      Place bounds = slab.leafBounds.of(leaf);
      int square = question.squareAround(bounds);
      if (square >= 0 && firstGroup < endGroup) {
        addGroups(slab, leaf, firstGroup, endGroup, FIRST_BUCKET + square);
      } else {
        scan(slab, leaf, bounds, question);
      }
    }
    scratch.scans.run();
  }

  /** How many rows each of a cell's leaves has before a time. */
  private void findRanks(Slab slab, int cell, int millis, int[] ranks) {
    Bins bins = slab.bins;
    int bin = millis >> slab.binBits;
    int leaf = Slab.CELL_LEAVES * cell;
    scratch.lines.want(bins.leafEntry(bin, leaf), bins.leafEntry(bin, leaf + ranks.length + 1));
    scratch.lines.fetch();
    for (int i = 0; i < ranks.length; i++) {
      ranks[i] = bins.rank(bin, leaf + i);
    }
    if (slab.inBin(millis) > 0) {
      int end = bins.rowAt(bin, slab.inBin(millis), cell);
      for (int row = bins.start(bin, 0, cell); row < end; row++) {
        ranks[Word.leaf(Word.at(bins.words(bin), row))]++;
      }
    }
  }

  private void wantGroups(Slab slab, int cell, int firstGroup, int endGroup) {
    int leaf = Slab.CELL_LEAVES * cell;
    for (int group = firstGroup; group < endGroup; group++) {
      scratch.lines.want(
          slab.extremes.leavesAt(cell, 0, group), slab.extremes.leavesAt(cell + 1, 0, group));
    }
    for (int group = firstGroup; firstGroup < endGroup && group <= endGroup; ) {
      int bin = group << GROUP_BITS;
      scratch.lines.want(
          slab.bins.leafEntry(bin, leaf), slab.bins.leafEntry(bin, leaf + Slab.CELL_LEAVES + 1));
      group += endGroup - firstGroup;
    }
  }

  private void addGroups(Slab slab, int leaf, int firstGroup, int endGroup, int bucket) {
    Bins bins = slab.bins;
    int firstBin = firstGroup << GROUP_BITS;
    int endBin = endGroup << GROUP_BITS;
    int i = leaf % Slab.CELL_LEAVES;
    slab.addLeaves(leaf, leaf + 1, firstBin, endBin, tally, bucket);
    for (int group = firstGroup; group < endGroup; group++) {
      for (int side = 0; side < Tally.SIDES; side++) {
        long leaves = slab.extremes.leavesAt(leaf / Slab.CELL_LEAVES, side, group);
        tally.offer(bucket, side, Memory.get(leaves, Long.BYTES, i));
      }
    }
    long numbers = slab.stripes.numbers(leaf, slab.stripes.columns(leaf));
    scratch.scans.rows(numbers, fromRanks[i], bins.rank(firstBin, leaf), bucket);
    scratch.scans.rows(numbers, bins.rank(endBin, leaf), untilRanks[i], bucket);
    scratch.summaries++;
  }

  private void scan(Slab slab, int leaf, Place bounds, HotQuestion question) {
    int from = fromRanks[leaf % Slab.CELL_LEAVES];
    int until = untilRanks[leaf % Slab.CELL_LEAVES];
    int firstColumn = Math.max(0, question.lons.interval(bounds.west()));
    int endColumn = Math.min(question.lons.intervals(), question.lons.interval(bounds.east()) + 1);
    int firstRow = Math.max(0, question.lats.interval(bounds.south()));
    int endRow = Math.min(question.lats.intervals(), question.lats.interval(bounds.north()) + 1);
    long squares = (long) (endColumn - firstColumn) * (endRow - firstRow);
    if (squares > Math.min(MOST_SQUARES, 1 + (until - from) / 8)) {
      scanRows(slab, leaf, from, until, question);
      return;
    }
    for (int row = firstRow; row < endRow; row++) {
      for (int column = firstColumn; column < endColumn; column++) {
        Place square = question.square(column, row);
        if (!square.isEmpty()) {
          int bucket = FIRST_BUCKET + row * question.lons.intervals() + column;
          scratch.scans.leaf(
              slab.stripes, leaf, from, until, square, square.crosses(bounds), bucket);
        }
      }
    }
  }

  private void scanRows(Slab slab, int leaf, int from, int until, HotQuestion question) {
    Stripes stripes = slab.stripes;
    long columns = stripes.columns(leaf);
    long numbers = stripes.numbers(leaf, columns);
    long lats = stripes.lats(leaf, columns);
    int lonOrigin = stripes.lonOrigin(leaf);
    int latOrigin = stripes.latOrigin(leaf);
    for (int row = from; row < until; row++) {
      int square =
          question.squareOf(
              lonOrigin + (int) Memory.get(Stripes.lons(columns), Stripes.bytes(lonOrigin), row),
              latOrigin + (int) Memory.get(lats, Stripes.bytes(latOrigin), row));
      if (square >= 0) {
        tally.addRow(FIRST_BUCKET + square, Memory.get(numbers, slab.code.bytes(), row));
      }
    }
    scratch.scans.rows += until - from;
  }
}
