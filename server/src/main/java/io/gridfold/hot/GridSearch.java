package io.gridfold.hot;

import io.gridfold.env.Turn;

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
        Turn.giveWay();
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
    CellLeaves leaves = scratch.leaves;
    scratch.scans.begin(slab.code);
    leaves.open(slab, cell, from, until, true);
    for (long rest = met; rest != 0; rest &= rest - 1) {
      int i = Long.numberOfTrailingZeros(rest);
      int leaf = Slab.CELL_LEAVES * cell + i;
      if (leaves.fromRanks[i] == leaves.untilRanks[i]) {
        continue;
      }
      Place bounds = slab.leafBounds.of(leaf);
      int square = question.squareAround(bounds);
      if (square >= 0 && leaves.hasWholeGroups()) {
        leaves.addWhole(slab, leaf, FIRST_BUCKET + square);
      } else {
        scan(slab, leaf, bounds, question);
      }
    }
    scratch.scans.run();
  }

  private void scan(Slab slab, int leaf, Place bounds, HotQuestion question) {
    int from = scratch.leaves.fromRanks[leaf % Slab.CELL_LEAVES];
    int until = scratch.leaves.untilRanks[leaf % Slab.CELL_LEAVES];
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
