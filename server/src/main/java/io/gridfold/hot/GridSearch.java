package io.gridfold.hot;

import io.gridfold.env.Turn;
import io.gridfold.region.Extent;

/**
 * Adds one slab's rows to a grid, or to a box with a range of values, which is a grid of one
 * square. Cells within one square are searched as a box's whole cells are. A leaf within one square
 * gives its whole groups of bins from the tables, and the others go to {@link SquareScans}. One
 * thread uses it at a time.
 */
final class GridSearch {
  private static final int FIRST_BUCKET = RangeTotals.END_BUCKET;

  /** Spans are searched together while their buckets are no more than this. */
  private static final int BUCKETS_AT_ONCE = 512;

  private final SearchScratch scratch;
  private final Tally tally;
  private final SquareScans squares;
  private final int[] found = new int[2 * MetCells.MOST];
  private final Bounds.Masks masks = new Bounds.Masks();

  /** The edges of the spans in hand, as times in the slab. */
  private final int[] times = new int[BUCKETS_AT_ONCE];

  /** For each of a cell's leaves, its bounds, and the bucket of the square that holds it. */
  private final Extent[] leafBounds = new Extent[Slab.CELL_LEAVES];

  private final int[] leafBuckets = new int[Slab.CELL_LEAVES];
  private int spans;
  private int bucketsASpan;

  GridSearch(SearchScratch scratch) {
    this.scratch = scratch;
    tally = scratch.tally;
    squares = new SquareScans(scratch);
  }

  void add(Slab.View view, HotQuestion question) {
    Slab slab = view.slab();
    int span = question.firstSpan(slab.fromMillis);
    if (!question.begins(span, view.untilMillis())) {
      return;
    }
    Sought sought = Sought.in(slab, question);
    int cells = sought.isEmpty() ? 0 : slab.cellBounds.find(question.place, found, masks);
    bucketsASpan = SquareScans.buckets(question);
    for (; cells > 0 && question.begins(span, view.untilMillis()); span += spans) {
      takeSpans(view, question, span);
      scratch.scans.begin(slab.code);
      squares.begin();
      for (int i = 0; i < cells; i++) {
        Turn.giveWay();
        addCell(view, sought, found[i] >> 2);
      }
      scratch.scans.run();
      squares.run(sought);
      for (int i = 0; i < spans; i++) {
        finish(sought, span + i, FIRST_BUCKET + i * bucketsASpan);
      }
    }
  }

  private void takeSpans(Slab.View view, HotQuestion question, int first) {
    times[0] = view.offset(question.times.edge(first));
    spans = 0;
    do {
      spans++;
      times[spans] = view.offset(question.times.edge(first + spans));
    } while ((spans + 1L) * bucketsASpan <= BUCKETS_AT_ONCE
        && question.begins(first + spans, view.untilMillis()));
    tally.makeRoom(FIRST_BUCKET + spans * bucketsASpan);
    for (int bucket = 0; bucket < spans * bucketsASpan; bucket++) {
      tally.clear(FIRST_BUCKET + bucket);
    }
  }

  private void finish(Sought sought, int span, int firstBucket) {
    HotQuestion question = sought.question();
    int theirs = span * question.squares();
    for (int row = 0; row < question.lats.intervals(); row++) {
      int bucket = firstBucket + SquareScans.bucket(question, 0, row);
      for (int column = 0; column < question.lons.intervals(); column++, bucket++, theirs++) {
        if (tally.count(bucket) > 0) {
          tally.addTo(question.totals, theirs, sought.slab().code, bucket);
        }
      }
    }
  }

  /** The first span's bucket for the square that holds all of some bounds, or -1. */
  private static int bucketAround(HotQuestion question, Extent bounds) {
    int column = question.lons.guess(bounds.west());
    int row = question.lats.guess(bounds.south());
    return question.place.contains(bounds)
            && bounds.east() < question.lons.edge(column + 1)
            && bounds.north() < question.lats.edge(row + 1)
        ? FIRST_BUCKET + SquareScans.bucket(question, column, row)
        : -1;
  }

  private void addCell(Slab.View view, Sought sought, int cell) {
    if (sought.takesNoneOf(cell) || times[0] == times[spans]) {
      return;
    }
    int bucket = bucketAround(sought.question(), view.slab().cellBounds.of(cell));
    if (bucket < 0) {
      addLeaves(sought, cell);
      return;
    }
    for (int span = 0; span < spans; span++, bucket += bucketsASpan) {
      if (times[span] == times[span + 1]) {
        continue;
      }
      if (sought.takesAllOf(cell)) {
        addWhole(view, cell, span, sought.question().place, bucket);
      } else {
        view.slab().ranges.add(sought, cell, times[span], times[span + 1], bucket, scratch);
      }
    }
  }

  private void addWhole(Slab.View view, int cell, int span, Extent place, int bucket) {
    scratch.scans.run();
    scratch.met.clear();
    scratch.met.addWhole(cell);
    scratch.intervals.size = 0;
    int interval = scratch.intervals.add(times[span], times[span + 1], true);
    tally.clear(interval);
    tally.offerBoth(interval, bucket);
    scratch.search(view, place);
    tally.addSums(bucket, 1, interval);
    tally.offerBoth(bucket, interval);
  }

  private void addLeaves(Sought sought, int cell) {
    Slab slab = sought.slab();
    slab.leafBounds.compare(cell, sought.question().place, Bounds.CROSSES_BOTH, masks);
    long met = masks.met;
    long inside = 0;
    for (long rest = met; rest != 0; rest &= rest - 1) {
      int i = Long.numberOfTrailingZeros(rest);
      leafBounds[i] = slab.leafBounds.of(Slab.CELL_LEAVES * cell + i);
      leafBuckets[i] = bucketAround(sought.question(), leafBounds[i]);
      inside |= leafBuckets[i] < 0 ? 0 : 1L << i;
    }
    scratch.lines.seen += slab.stripes.touch(cell, met);
    boolean all = sought.takesAllOf(cell);
    CellLeaves leaves = scratch.leaves;
    for (int span = 0; span < spans && met != 0; span++) {
      leaves.open(slab, cell, times[span], times[span + 1], all && inside != 0, span > 0);
      int shift = span * bucketsASpan;
      for (long rest = inside; rest != 0; rest &= rest - 1) {
        int i = Long.numberOfTrailingZeros(rest);
        leaves.addWhole(sought, all, Slab.CELL_LEAVES * cell + i, leafBuckets[i] + shift);
      }
      for (long rest = met ^ inside; rest != 0; rest &= rest - 1) {
        int i = Long.numberOfTrailingZeros(rest);
        squares.add(
            sought,
            Slab.CELL_LEAVES * cell + i,
            leafBounds[i],
            leaves.fromRanks[i],
            leaves.untilRanks[i],
            FIRST_BUCKET + shift);
      }
    }
  }
}
