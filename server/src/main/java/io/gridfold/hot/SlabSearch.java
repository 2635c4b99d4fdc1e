package io.gridfold.hot;

import org.jspecify.annotations.Nullable;

/**
 * Adds up a slab for one question. Each span is some whole bins, and part of a bin at each end.
 * Whole bins cost two tables and the crossed leaves, or nothing if a saved box knows them. The
 * thread that makes it uses it.
 */
final class SlabSearch {
  private final HotQuestion question;
  private final Slab.View view;
  private final Slab slab;
  private final @Nullable SavedBox saved;
  private final Overlap overlap;
  private final LeafScanner scanner;
  private final int[] fetchedBins = {-1, -1};
  private boolean classified;

  private SlabSearch(Slab.View view, HotQuestion question, boolean repeated) {
    this.question = question;
    this.view = view;
    slab = view.slab();
    saved = slab.saved.find(question.place, repeated);
    overlap = question.scratch.overlap;
    scanner = new LeafScanner(slab, question);
  }

  /** A {@code repeated} place has been asked for lately, and so is worth remembering. */
  static void add(Slab.View view, HotQuestion question, boolean repeated) {
    int first = question.firstSpan(view.slab().fromMillis);
    if (question.begins(first, view.untilMillis())
        && question.edge(first + 1) >= view.slab().fromMillis) {
      var search = new SlabSearch(view, question, repeated);
      for (int span = first; question.begins(span, view.untilMillis()); span++) {
        search.addSpan(span);
      }
    }
  }

  private void addSpan(int span) {
    int from = (int) Math.max(0, question.edge(span) - slab.fromMillis);
    int until =
        (int) Math.max(0, Math.min(question.edge(span + 1), view.untilMillis()) - slab.fromMillis);
    if (from >= until) {
      return;
    }
    int binMillis = 1 << slab.binBits;
    int first = (from + binMillis - 1) >> slab.binBits;
    int end = until >> slab.binBits;
    Tally tally = question.scratch.tally.clear();
    if (first < end) {
      addBins(first, end, tally);
    }
    if (from % binMillis != 0) {
      addPartOfBin(first - 1, from, until, tally);
    }
    if (until % binMillis != 0 && first <= end) {
      addPartOfBin(end, from, until, tally);
    }
    slab.code.addTo(question.totals, span, tally);
  }

  /** A saved box learns the newest bins first, since later windows will keep those longest. */
  private void addBins(int first, int end, Tally tally) {
    int until = end;
    while (saved != null && until > first) {
      int from = saved.knownFrom(first, until);
      if (from < until) {
        saved.addTo(tally, from, until);
        question.cells++;
        until = from;
      } else if (question.mayLearn()) {
        Tally own = question.scratch.binTally.clear();
        searchBins(until - 1, until, own);
        saved.learn(until - 1, own);
      } else {
        break;
      }
    }
    if (first < until) {
      searchBins(first, until, tally);
    }
  }

  private void searchBins(int first, int end, Tally tally) {
    classify();
    fetchTables(first, end);
    Table before = slab.table(first);
    Table after = slab.table(end);
    long countBefore = tally.count;
    for (int i = 0; i < overlap.insideEnds; i++) {
      int leaf = overlap.inside[i];
      long sign = 2 * (i & 1) - 1;
      tally.add(
          sign * (after.count(leaf) - before.count(leaf)),
          sign * (after.sum(leaf) - before.sum(leaf)),
          sign * (after.highHalves(leaf) - before.highHalves(leaf)));
    }
    question.cells += overlap.insideEnds / 2;
    boolean anyInside = tally.count > countBefore;
    scanner.addCrossed(before, after, tally);
    if (anyInside) {
      new InsideExtremes(view, question, scanner, first, end, tally).find();
    }
  }

  /** Times count from the slab's start. */
  private void addPartOfBin(int bin, int from, int until, Tally tally) {
    classify();
    fetchTables(bin, bin + 1);
    int start = bin << slab.binBits;
    scanner.addPartOfBin(
        bin,
        (short) Math.max(0, from - start),
        (short) Math.min(until - start - 1, Short.MAX_VALUE),
        tally);
  }

  /** A series' spans share their tables, so it skips the last two that it fetched. */
  private void fetchTables(int first, int end) {
    for (int bin = first; bin <= end; bin += end - first) {
      if (bin != fetchedBins[0] && bin != fetchedBins[1]) {
        scanner.wantTable(bin);
        fetchedBins[0] = fetchedBins[1];
        fetchedBins[1] = bin;
      }
    }
    scanner.fetchTables();
  }

  private void classify() {
    if (!classified) {
      slab.bounds.classify(question.place, overlap);
      classified = true;
    }
  }
}
