package io.gridfold.hot;

/**
 * Reads a slab's rows for one question. Waiting for memory is the main cost, so it lists many runs
 * of rows, fetches them together, and only then looks at them. One thread uses it.
 */
final class LeafScanner {
  /** In place of a crossing, for a leaf inside. */
  private static final int INSIDE = -1;

  private final Slab slab;
  private final HotQuestion question;
  private final Overlap overlap;
  private final Selection selection;
  private final Lines lines;
  private final Runs runs;
  private final int valueBytes;

  LeafScanner(Slab slab, HotQuestion question) {
    this.slab = slab;
    this.question = question;
    overlap = question.scratch.overlap;
    selection = question.scratch.selection;
    lines = question.scratch.lines;
    runs = question.scratch.runs;
    valueBytes = slab.code.bytes();
  }

  /** Names the lines of a table that the place needs. */
  void wantTable(int bin) {
    Table table = slab.table(bin);
    for (int end = 0; end < overlap.insideEnds; end++) {
      lines.want(table.addressOf(overlap.inside[end]) + Integer.BYTES);
    }
    for (int crossing = 0; crossing < overlap.crossedCount; crossing++) {
      lines.want(table.addressOf(overlap.leaf(crossing)));
      lines.want(table.addressOf(overlap.leaf(crossing) + 1));
    }
  }

  /** Fetches the tables that were named, and what else says where the crossed leaves' rows are. */
  void fetchTables() {
    long seen = 0;
    for (int crossing = 0; crossing < overlap.crossedCount; crossing++) {
      int leaf = overlap.leaf(crossing);
      seen +=
          (long) slab.splits.lonOrigin(leaf) + slab.leafPages.touch(leaf, 2 * slab.leafPages.rows);
    }
    lines.seen += seen;
    lines.fetch(slab.memory);
  }

  /** Adds the crossed leaves' rows in the bins between two tables. */
  void addCrossed(Table before, Table after, Tally tally) {
    for (int crossing = 0; crossing < overlap.crossedCount; crossing++) {
      list(overlap.leaf(crossing), crossing, before, after, tally);
    }
    finish(tally);
  }

  /** Adds a leaf's rows in the bins between two tables, by the next {@link #finish}. */
  void addInside(int leaf, Table before, Table after, Tally tally) {
    list(leaf, INSIDE, before, after, tally);
  }

  void finish(Tally tally) {
    lines.fetch(slab.memory);
    for (int run = 0; run < runs.size; run++) {
      scan(
          runs.leaves[run],
          runs.crossings[run],
          runs.pages[run],
          runs.froms[run],
          runs.untils[run]);
    }
    runs.size = 0;
    selection.flush(slab.memory, valueBytes, tally);
  }

  private void list(int leaf, int crossing, Table before, Table after, Tally tally) {
    Pages pages = slab.leafPages;
    for (int rank = before.rank(leaf), end = after.rank(leaf), rows; rank < end; rank += rows) {
      rows = pages.together(rank, end);
      int page = pages.page(leaf, rank);
      int from = pages.row(rank);
      wantPlaces(leaf, crossing, page, from, from + rows);
      lines.want(slab.values(leaf, page), valueBytes, from, from + rows);
      question.rows += rows;
      if (runs.add(leaf, crossing, page, from, from + rows)) {
        finish(tally);
      }
    }
  }

  private void wantPlaces(int leaf, int crossing, int page, int from, int until) {
    if (crossing != INSIDE && overlap.isByLon(crossing)) {
      lines.want(page, slab.placeBytes(leaf), from, until);
    }
    if (crossing != INSIDE && overlap.isByLat(crossing)) {
      lines.want(slab.lats(leaf, page), slab.placeBytes(leaf), from, until);
    }
  }

  private void scan(int leaf, int crossing, int page, int from, int until) {
    int values = slab.values(leaf, page);
    if (crossing == INSIDE
        || slab.splits.isWide(leaf)
        || (overlap.isByLon(crossing) && overlap.isByLat(crossing))) {
      for (int piece = from & -Pieces.ROWS; piece < until; piece += Pieces.ROWS) {
        int mask = inPlace(leaf, crossing, page, piece, Pieces.mask(piece, from, until));
        selection.add(values + valueBytes * piece, mask);
      }
    } else if (overlap.isByLon(crossing)) {
      long origin = slab.splits.lonOrigin(leaf);
      select(
          page,
          values,
          from,
          until,
          narrow(question.place.west() - origin),
          narrow(question.place.east() - origin));
    } else {
      long origin = slab.splits.latOrigin(leaf);
      select(
          slab.lats(leaf, page),
          values,
          from,
          until,
          narrow(question.place.south() - origin),
          narrow(question.place.north() - origin));
    }
  }

  /** Selects the values of those of some rows whose 16-bit numbers lie in an inclusive range. */
  private void select(int column, int values, int from, int until, short least, short most) {
    byte[] chunk = slab.memory.chunk(column);
    int at = Memory.offset(column);
    for (int piece = from & -Pieces.ROWS; piece < until; piece += Pieces.ROWS) {
      int found = Pieces.shortsBetween(chunk, at + Short.BYTES * piece, least, most);
      selection.add(values + valueBytes * piece, found & Pieces.mask(piece, from, until));
    }
  }

  /**
   * A crossed leaf overlaps the place, so an edge beyond its numbers is on the side that it seems.
   */
  private static short narrow(long number) {
    return (short) Math.max(Short.MIN_VALUE, Math.min(Short.MAX_VALUE, number));
  }

  private int inPlace(int leaf, int crossing, int page, int piece, int rows) {
    Place place = question.place;
    int mask = rows;
    if (crossing != INSIDE && overlap.isByLon(crossing)) {
      mask =
          between(leaf, page, piece, mask, slab.splits.lonOrigin(leaf), place.west(), place.east());
    }
    if (crossing != INSIDE && overlap.isByLat(crossing)) {
      mask =
          between(
              leaf,
              slab.lats(leaf, page),
              piece,
              mask,
              slab.splits.latOrigin(leaf),
              place.south(),
              place.north());
    }
    return mask;
  }

  private int between(int leaf, int column, int piece, int mask, long origin, int least, int most) {
    byte[] chunk = slab.memory.chunk(column);
    int at = Memory.offset(column);
    return slab.splits.isWide(leaf)
        ? Pieces.intsBetween(chunk, at + Integer.BYTES * piece, mask, least, most)
        : mask
            & Pieces.shortsBetween(
                chunk, at + Short.BYTES * piece, narrow(least - origin), narrow(most - origin));
  }

  /** Adds the place's rows of one bin whose times, from its start, lie in an inclusive range. */
  void addPartOfBin(int bin, short firstTime, short lastTime, Tally tally) {
    Table before = slab.table(bin);
    Table after = slab.table(bin + 1);
    int start = slab.binStarts[bin];
    for (int crossing = 0; crossing < overlap.crossedCount; crossing++) {
      int leaf = overlap.leaf(crossing);
      int at = start + after.count(leaf) - before.count(leaf);
      for (int rank = before.rank(leaf), end = after.rank(leaf), rows;
          rank < end;
          rank += rows, at += rows) {
        // So few that they lie in one piece of each copy.
        rows =
            Math.min(
                slab.leafPages.together(rank, end), slab.binPages.together(at, Integer.MAX_VALUE));
        rows =
            Math.min(
                rows,
                Pieces.ROWS
                    - Math.max(
                        slab.leafPages.row(rank) % Pieces.ROWS,
                        slab.binPages.row(at) % Pieces.ROWS));
        int page = slab.leafPages.page(leaf, rank);
        int from = slab.leafPages.row(rank);
        wantPlaces(leaf, crossing, page, from, from + rows);
        runs.binRanks[runs.size] = at;
        listOfBin(at, rows);
        if (runs.add(leaf, crossing, page, from, from + rows)) {
          finishBin(firstTime, lastTime, tally);
        }
      }
    }
    for (int end = 0; end < overlap.insideEnds; end += 2) {
      int until =
          start + after.count(overlap.inside[end + 1]) - before.count(overlap.inside[end + 1]);
      for (int at = start + after.count(overlap.inside[end]) - before.count(overlap.inside[end]),
              rows;
          at < until;
          at += rows) {
        rows = slab.binPages.together(at, until);
        int from = slab.binPages.row(at);
        listOfBin(at, rows);
        if (runs.add(0, INSIDE, slab.binPages.page(0, at), from, from + rows)) {
          finishBin(firstTime, lastTime, tally);
        }
      }
    }
    finishBin(firstTime, lastTime, tally);
  }

  private void listOfBin(int rank, int rows) {
    int page = slab.binPages.page(0, rank);
    int from = slab.binPages.row(rank);
    lines.want(page, Short.BYTES, from, from + rows);
    lines.want(slab.binValues(page), valueBytes, from, from + rows);
    question.rows += rows;
  }

  /** A leaf's rows of a bin are in the same order in both copies. */
  private void finishBin(short firstTime, short lastTime, Tally tally) {
    lines.fetch(slab.memory);
    for (int run = 0; run < runs.size; run++) {
      int page = runs.pages[run];
      int from = runs.froms[run];
      if (runs.crossings[run] == INSIDE) {
        select(page, slab.binValues(page), from, runs.untils[run], firstTime, lastTime);
        continue;
      }
      int piece = from & -Pieces.ROWS;
      int inPlace =
          inPlace(
              runs.leaves[run],
              runs.crossings[run],
              page,
              piece,
              Pieces.mask(piece, from, runs.untils[run]));
      int binPage = slab.binPages.page(0, runs.binRanks[run]);
      int binRow = slab.binPages.row(runs.binRanks[run]);
      int binPiece = binRow & -Pieces.ROWS;
      int inTime =
          Pieces.shortsBetween(
              slab.memory.chunk(binPage),
              Memory.offset(binPage) + Short.BYTES * binPiece,
              firstTime,
              lastTime);
      selection.add(
          slab.binValues(binPage) + valueBytes * binPiece,
          inTime & inPlace >>> (from - piece) << (binRow - binPiece));
    }
    runs.size = 0;
    selection.flush(slab.memory, valueBytes, tally);
  }
}
