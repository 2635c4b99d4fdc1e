package io.gridfold.hot;

/**
 * Reads a slab's rows for one question. Waiting for memory is the main cost, so it lists a few
 * dozen runs of rows, fetches them together, and only then looks at them. One thread uses it.
 */
final class LeafScanner {
  /** In place of a crossing, for a leaf inside. */
  private static final int INSIDE = -1;

  /** Of a range of leaves inside, so many rows are fetched. The processor streams the rest. */
  private static final int FETCHED_ROWS = HotShape.MOST_PAGE_ROWS;

  private static final int RANGE_ENDS = Lines.RUNS / 2;

  private final Slab slab;
  private final HotQuestion question;
  private final SearchScratch scratch;
  private final Overlap overlap;
  private final Selection selection;
  private final Lines lines;
  private int runs;

  LeafScanner(Slab slab, HotQuestion question) {
    this.slab = slab;
    this.question = question;
    scratch = question.scratch;
    overlap = scratch.overlap;
    selection = scratch.selection;
    lines = scratch.lines;
  }

  /** Adds the crossed leaves' rows in the bins between two tables. */
  void addCrossed(Slab.Table before, Slab.Table after, Tally tally) {
    for (int crossing = 0; crossing < overlap.crossedCount; crossing++) {
      list(overlap.leaf(crossing), crossing, before, after, tally);
    }
    finish(tally);
  }

  /** Adds a leaf's rows in the bins between two tables, by the next {@link #finish}. */
  void addInside(int leaf, Slab.Table before, Slab.Table after, Tally tally) {
    list(leaf, INSIDE, before, after, tally);
  }

  void finish(Tally tally) {
    scanRuns(tally);
    selection.flush(slab.leafValues, tally);
  }

  /** Adds the place's rows of one bin whose times, from its start, lie in an inclusive range. */
  void addPartOfBin(int bin, short firstTime, short lastTime, Tally tally) {
    Slab.Table before = slab.tables[bin];
    Slab.Table after = slab.tables[bin + 1];
    fetchRanks(before, after);
    for (int crossing = 0; crossing < overlap.crossedCount; crossing++) {
      int leaf = overlap.leaf(crossing);
      int at = slab.binPosition(bin, leaf);
      for (int rank = before.rank(leaf), end = after.rank(leaf), rows; rank < end; rank += rows, at += rows) {
        rows = slab.binTimes.maskRows(at, slab.pages.together(rank, end));
        scratch.runTimes[runs] = at;
        lines.want(slab.binTimes, at, rows);
        lines.want(slab.binValues, at, rows);
        if (addRun(slab.pages.position(leaf, rank), rows, crossing)) {
          scanRunsOfBin(firstTime, lastTime, tally);
        }
      }
    }
    for (int first = 0; first == 0 || first < overlap.insideEnds; first += RANGE_ENDS) {
      int last = Math.min(overlap.insideEnds, first + RANGE_ENDS);
      for (int end = first; end < last; end += 2) {
        int at = slab.binPosition(bin, overlap.inside[end]);
        int rows = Math.min(slab.binPosition(bin, overlap.inside[end + 1]) - at, FETCHED_ROWS);
        if (rows > 0) {
          lines.want(slab.binTimes, at, rows + Column.MASK_ROWS / 2);
          lines.want(slab.binValues, at, rows);
        }
      }
      scanRunsOfBin(firstTime, lastTime, tally);
      for (int end = first; end < last; end += 2) {
        int at = slab.binPosition(bin, overlap.inside[end]);
        int until = slab.binPosition(bin, overlap.inside[end + 1]);
        slab.binTimes.select(at, until, firstTime, lastTime, slab.binValues, selection, tally);
        question.rows += until - at;
      }
    }
    selection.flush(slab.binValues, tally);
  }

  /** Fetches what says where the leaves' rows between two tables are. */
  void fetchRanks(Slab.Table before, Slab.Table after) {
    long seen = 0;
    for (int end = 0; end < overlap.insideEnds; end++) {
      seen += (long) before.counts()[overlap.inside[end]] + after.counts()[overlap.inside[end]];
    }
    for (int crossing = 0; crossing < overlap.crossedCount; crossing++) {
      int leaf = overlap.leaf(crossing);
      seen += (long) after.rank(leaf) + slab.splits.lonOrigin(leaf) + slab.pages.touch(leaf, before.rank(leaf));
    }
    lines.seen += seen;
  }

  private void list(int leaf, int crossing, Slab.Table before, Slab.Table after, Tally tally) {
    for (int rank = before.rank(leaf), end = after.rank(leaf), rows; rank < end; rank += rows) {
      rows = slab.pages.together(rank, end);
      int position = slab.pages.position(leaf, rank);
      lines.want(slab.leafValues, position, rows);
      if (addRun(position, rows, crossing)) {
        scanRuns(tally);
      }
    }
  }

  /** Says whether the list is full. */
  private boolean addRun(int position, int rows, int crossing) {
    if (crossing != INSIDE && overlap.isByLon(crossing)) {
      lines.want(slab.lons(overlap.leaf(crossing)), position, rows);
    }
    if (crossing != INSIDE && overlap.isByLat(crossing)) {
      lines.want(slab.lats(overlap.leaf(crossing)), position, rows);
    }
    scratch.runPositions[runs] = position;
    scratch.runRows[runs] = rows;
    scratch.runCrossings[runs] = crossing;
    question.rows += rows;
    return ++runs == Lines.RUNS;
  }

  private void scanRuns(Tally tally) {
    lines.fetch(slab.columns);
    for (int run = 0; run < runs; run++) {
      int at = scratch.runPositions[run];
      for (int left = scratch.runRows[run]; left > 0; left -= Column.MASK_ROWS, at += Column.MASK_ROWS) {
        long mask = inPlace(scratch.runCrossings[run], at, Math.min(left, Column.MASK_ROWS));
        selection.add(slab.leafValues, at, mask, tally);
      }
    }
    runs = 0;
  }

  /** A leaf's rows of a bin are in the same order in both copies. */
  private void scanRunsOfBin(int firstTime, int lastTime, Tally tally) {
    lines.fetch(slab.columns);
    for (int run = 0; run < runs; run++) {
      int at = scratch.runTimes[run];
      int rows = scratch.runRows[run];
      long mask =
          inPlace(scratch.runCrossings[run], scratch.runPositions[run], rows)
              & slab.binTimes.between(at, rows, firstTime, lastTime);
      selection.add(slab.binValues, at, mask, tally);
    }
    runs = 0;
  }

  private long inPlace(int crossing, int position, int rows) {
    long mask = Column.firstRows(rows);
    if (crossing == INSIDE) {
      return mask;
    }
    int leaf = overlap.leaf(crossing);
    Place place = question.place;
    if (overlap.isByLon(crossing)) {
      long origin = slab.splits.lonOrigin(leaf);
      mask = slab.lons(leaf).between(position, rows, place.west() - origin, place.east() - origin);
    }
    if (overlap.isByLat(crossing)) {
      long origin = slab.splits.latOrigin(leaf);
      mask &= slab.lats(leaf).between(position, rows, place.south() - origin, place.north() - origin);
    }
    return mask;
  }
}
