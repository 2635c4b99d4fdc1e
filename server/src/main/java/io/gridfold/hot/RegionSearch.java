package io.gridfold.hot;

import io.gridfold.env.Turn;
import io.gridfold.reading.Selection;
import io.gridfold.region.Extent;
import io.gridfold.region.Overlap;
import io.gridfold.region.Region;
import java.util.List;

/**
 * Adds a slab's or a head's rows to some regions. Cells that a region covers are searched as a
 * box's whole cells are. In the others it takes covered leaves from the tables, and each leaf on an
 * edge is unpacked once for all the regions that cross it. One thread uses it at a time.
 */
final class RegionSearch {
  static final int NO_SPAN = -1;

  private static final int FIRST_BUCKET = RangeTotals.END_BUCKET;
  private static final int MOST_SPANS = 32;

  private final SearchScratch scratch;
  private final Tally tally;
  private final EdgeRows edge;
  private final int[] found = new int[2 * Math.max(MetCells.MOST, 1 << HotShape.MOST_HEAD_DEPTH)];
  private final Bounds.Masks masks = new Bounds.Masks();

  /** For each cell that was found, a mask of the regions that cover it. */
  private final long[] cellCovering = new long[MetCells.MOST];

  /**
   * For each of a cell's leaves, its bounds, and the regions that cover it and that may cross it.
   */
  private final Extent[] leafBounds = new Extent[Slab.CELL_LEAVES];

  private final long[] leafCovering = new long[Slab.CELL_LEAVES];
  private final long[] leafCrossing = new long[Slab.CELL_LEAVES];

  /** For each edge of some spans, how many rows each of a cell's leaves has before it. */
  private final int[][] ranks = new int[MOST_SPANS + 1][Slab.CELL_LEAVES];

  /** What {@link #classify} last found. */
  private long covering;

  private long crossing;
  private int skippedSpan;

  RegionSearch(SearchScratch scratch) {
    this.scratch = scratch;
    tally = scratch.tally;
    edge = new EdgeRows(tally);
  }

  /** Leaves out one span, which may be {@link #NO_SPAN}. */
  void add(Slab.View view, HotQuestion question, List<Region> regions, int leftOut) {
    skippedSpan = leftOut;
    Slab slab = view.slab();
    if (!question.begins(question.firstSpan(slab.fromMillis), view.untilMillis())) {
      return;
    }
    Sought sought = Sought.in(slab, question);
    if (sought.isEmpty()) {
      return;
    }
    tally.makeRoom(FIRST_BUCKET + Selection.MAX_REGIONS);
    int count = slab.cellBounds.find(question.place, found, masks);
    long covers = 0;
    for (int i = 0; i < count; i++) {
      classify(slab.cellBounds.of(found[i] >> 2), question, regions, all(regions));
      boolean all = sought.takesAllOf(found[i] >> 2);
      cellCovering[i] = all ? covering : 0;
      covers |= cellCovering[i];
      for (long rest = all ? 0 : covering; rest != 0; rest &= rest - 1) {
        addSomeValues(view, sought, found[i] >> 2, Long.numberOfTrailingZeros(rest));
      }
      if (crossing != 0) {
        addLeaves(view, found[i] >> 2, sought, regions, crossing);
      }
    }
    for (long rest = covers; rest != 0; rest &= rest - 1) {
      addCells(view, count, Long.numberOfTrailingZeros(rest), question);
    }
  }

  private static long all(List<Region> regions) {
    return -1L >>> (Long.SIZE - regions.size());
  }

  /** Bounds that stick out of the question's box are never covered. */
  private void classify(Extent bounds, HotQuestion question, List<Region> regions, long asked) {
    covering = 0;
    crossing = 0;
    Extent extent = bounds;
    boolean inBox = question.place.contains(bounds);
    for (long rest = asked; rest != 0; rest &= rest - 1) {
      Overlap overlap = regions.get(Long.numberOfTrailingZeros(rest)).overlap(extent);
      if (overlap == Overlap.ALL && inBox) {
        covering |= Long.lowestOneBit(rest);
      } else if (overlap != Overlap.NONE) {
        crossing |= Long.lowestOneBit(rest);
      }
    }
  }

  private void addCells(Slab.View view, int count, int region, HotQuestion question) {
    Slab slab = view.slab();
    scratch.met.clear();
    for (int i = 0; i < count; i++) {
      if ((cellCovering[i] >>> region & 1) != 0) {
        scratch.met.addWhole(found[i] >> 2);
      }
    }
    for (int span = question.firstSpan(slab.fromMillis);
        question.begins(span, view.untilMillis());
        span++) {
      int from = view.offset(question.times.edge(span));
      int until = view.offset(question.times.edge(span + 1));
      if (from < until && span != skippedSpan) {
        scratch.intervals.size = 0;
        int interval = scratch.intervals.add(from, until, true);
        tally.clear(interval);
        tally.seed(interval, slab.code, question.totals, question.inPlace(region, span));
        scratch.search(view, question.place);
        tally.addTo(question.totals, question.inPlace(region, span), slab.code, interval);
      }
    }
  }

  /** Adds a covered cell whose own totals hold values that do not count. */
  private void addSomeValues(Slab.View view, Sought sought, int cell, int region) {
    Slab slab = view.slab();
    HotQuestion question = sought.question();
    scratch.scans.begin(slab.code);
    for (int span = question.firstSpan(slab.fromMillis);
        question.begins(span, view.untilMillis());
        span++) {
      int from = view.offset(question.times.edge(span));
      int until = view.offset(question.times.edge(span + 1));
      if (from < until && span != skippedSpan) {
        tally.clear(FIRST_BUCKET);
        slab.ranges.add(sought, cell, from, until, FIRST_BUCKET, scratch);
        scratch.scans.run();
        tally.addTo(question.totals, question.inPlace(region, span), slab.code, FIRST_BUCKET);
      }
    }
  }

  private void addLeaves(
      Slab.View view, int cell, Sought sought, List<Region> regions, long asked) {
    HotQuestion question = sought.question();
    boolean all = sought.takesAllOf(cell);
    Slab slab = view.slab();
    slab.leafBounds.compare(cell, question.place, Bounds.CROSSES_BOTH, masks);
    long inside = 0;
    long crossed = 0;
    for (long rest = masks.met; rest != 0; rest &= rest - 1) {
      int i = Long.numberOfTrailingZeros(rest);
      leafBounds[i] = slab.leafBounds.of(Slab.CELL_LEAVES * cell + i);
      classify(leafBounds[i], question, regions, asked);
      leafCovering[i] = covering;
      leafCrossing[i] = crossing;
      inside |= covering == 0 ? 0 : 1L << i;
      crossed |= crossing == 0 ? 0 : 1L << i;
    }
    int span = question.firstSpan(slab.fromMillis);
    while ((inside | crossed) != 0 && question.begins(span, view.untilMillis())) {
      int firstSpan = span;
      for (;
          span != skippedSpan
              && span - firstSpan < MOST_SPANS
              && question.begins(span, view.untilMillis());
          span++) {
        int from = view.offset(question.times.edge(span));
        int until = view.offset(question.times.edge(span + 1));
        scratch.leaves.open(slab, cell, from, until, all && inside != 0, span > firstSpan);
        System.arraycopy(scratch.leaves.fromRanks, 0, ranks[span - firstSpan], 0, Slab.CELL_LEAVES);
        System.arraycopy(
            scratch.leaves.untilRanks, 0, ranks[span - firstSpan + 1], 0, Slab.CELL_LEAVES);
        addInside(sought, all, cell, inside, span);
      }
      for (long rest = span == firstSpan ? 0 : crossed; rest != 0; rest &= rest - 1) {
        int leaf = Slab.CELL_LEAVES * cell + Long.numberOfTrailingZeros(rest);
        addCrossed(slab, leaf, firstSpan, span - firstSpan, sought, regions);
      }
      span += span == skippedSpan ? 1 : 0;
    }
  }

  private void addInside(Sought sought, boolean all, int cell, long leaves, int span) {
    Slab slab = sought.slab();
    HotQuestion question = sought.question();
    scratch.scans.begin(slab.code);
    long used = 0;
    for (long rest = leaves; rest != 0; rest &= rest - 1) {
      int i = Long.numberOfTrailingZeros(rest);
      if (scratch.leaves.fromRanks[i] == scratch.leaves.untilRanks[i]) {
        continue;
      }
      for (long places = leafCovering[i]; places != 0; places &= places - 1) {
        int bucket = FIRST_BUCKET + Long.numberOfTrailingZeros(places);
        if ((used & Long.lowestOneBit(places)) == 0) {
          tally.clear(bucket);
        }
        scratch.leaves.addWhole(sought, all, Slab.CELL_LEAVES * cell + i, bucket);
      }
      used |= leafCovering[i];
    }
    scratch.scans.run();
    for (; used != 0; used &= used - 1) {
      int region = Long.numberOfTrailingZeros(used);
      tally.addTo(
          question.totals, question.inPlace(region, span), slab.code, FIRST_BUCKET + region);
    }
  }

  /** Tests a leaf's rows once for all the spans whose {@link #ranks} are known. */
  private void addCrossed(
      Slab slab, int leaf, int firstSpan, int spans, Sought sought, List<Region> regions) {
    HotQuestion question = sought.question();
    int i = leaf % Slab.CELL_LEAVES;
    Extent within = leafBounds[i].intersect(question.place);
    for (int from = ranks[0][i], until; from < ranks[spans][i]; from = until) {
      Turn.giveWay();
      until = edge.open(slab, leaf, from, ranks[spans][i], scratch.lines);
      if (!question.place.contains(leafBounds[i])) {
        edge.keepWithin(within);
      }
      if (sought.isNarrowed()) {
        edge.keepValues(sought);
      }
      for (long places = leafCrossing[i]; places != 0; places &= places - 1) {
        int region = Long.numberOfTrailingZeros(places);
        edge.test(regions.get(region), within);
        for (int span = 0; span < spans; span++) {
          tally.clear(FIRST_BUCKET);
          edge.addHeld(
              Math.max(from, ranks[span][i]), Math.min(until, ranks[span + 1][i]), FIRST_BUCKET);
          tally.addTo(
              question.totals, question.inPlace(region, firstSpan + span), slab.code, FIRST_BUCKET);
        }
      }
      scratch.scans.rows += until - from;
    }
  }

  void add(Head.View head, HotQuestion question, List<Region> regions) {
    if (!question.begins(question.firstSpan(head.firstMillis()), head.lastMillis() + 1)) {
      return;
    }
    long[] parts = head.parts();
    int count = head.bounds().find(question.place, found, masks);
    for (int i = 0; i < count; i++) {
      int at = Head.WORDS * (found[i] >> 2);
      if (parts[at + Head.COUNT] == 0) {
        continue;
      }
      Extent bounds = head.bounds().of(found[i] >> 2);
      classify(bounds, question, regions, all(regions));
      int span = question.times.interval(parts[at + Head.FIRST_MILLIS]);
      if (span != question.times.interval(parts[at + Head.LAST_MILLIS])
          || !question.takes(parts[at + Head.MIN], parts[at + Head.MAX])) {
        crossing |= covering;
      } else if (span < 0 || span == question.times.intervals()) {
        crossing = 0;
      } else {
        addSummary(parts, at, span, question);
      }
      if (crossing != 0) {
        Turn.giveWay();
        int start = (int) parts[at + Head.START];
        addRows(
            head.columns(), start, start + (int) parts[at + Head.COUNT], bounds, question, regions);
      }
    }
  }

  private void addSummary(long[] parts, int at, int span, HotQuestion question) {
    for (long rest = covering; rest != 0; rest &= rest - 1) {
      HeadSearch.addSummary(
          parts, at, question.totals, question.inPlace(Long.numberOfTrailingZeros(rest), span));
      scratch.summaries++;
    }
  }

  private void addRows(
      Columns rows, int start, int end, Extent bounds, HotQuestion question, List<Region> regions) {
    for (int from = start, until; from < end; from = until) {
      until = edge.open(rows, from, end);
      for (long rest = crossing; rest != 0; rest &= rest - 1) {
        int region = Long.numberOfTrailingZeros(rest);
        edge.test(regions.get(region), bounds);
        for (int row = from; row < until; row++) {
          if (edge.isHeld(row)) {
            question.add(region, rows.lons[row], rows.lats[row], rows.times[row], rows.values[row]);
          }
        }
      }
    }
    scratch.scans.rows += end - start;
  }
}
