package io.gridfold.hot;

/**
 * Counts and sums of the cells inside a box. An interval is the difference of the running totals at
 * its two ends, and each of those is a table's entries for a step, and the rows of that step that
 * come earlier. One thread uses it at a time.
 */
final class WholeCells {
  /** Each end has a bucket, from this one on. */
  private static final int FIRST_BUCKET = Intervals.MOST;

  static final int END_BUCKET = FIRST_BUCKET + 2 * Intervals.MOST;

  private final SearchScratch scratch;
  private final int[] ends = new int[2 * Intervals.MOST];
  private final int[] untilEnd = new int[Intervals.MOST];

  WholeCells(SearchScratch scratch) {
    this.scratch = scratch;
  }

  void add(Slab.View view) {
    Intervals intervals = scratch.intervals;
    int count = 0;
    for (int i = 0; i < intervals.size; i++) {
      if (count == 0 || ends[count - 1] != intervals.from[i]) {
        ends[count++] = intervals.from[i];
      }
      untilEnd[i] = FIRST_BUCKET + count;
      ends[count++] = intervals.until[i];
    }
    for (int end = 0; end < count; end++) {
      want(view, ends[end]);
    }
    scratch.lines.fetch();
    for (int end = 0; end < count; end++) {
      scratch.tally.clear(FIRST_BUCKET + end);
      addBefore(view, ends[end], FIRST_BUCKET + end);
    }
    scratch.scans.run();
    for (int i = 0; i < intervals.size; i++) {
      scratch.tally.addSums(i, 1, untilEnd[i]);
      scratch.tally.addSums(i, -1, untilEnd[i] - 1);
    }
  }

  private void want(Slab.View view, int millis) {
    Bins bins = view.slab().bins;
    MetCells met = scratch.met;
    int bin = view.binOf(millis);
    int offset = millis - (bin << view.slab().binBits);
    int step = offset >> bins.stepBits;
    for (int run = 0; run < met.runs; run++) {
      scratch.lines.want(bins.cellEntry(bin, step, met.runFrom[run]));
      scratch.lines.want(bins.cellEntry(bin, step, met.runUntil[run]));
      if (bins.stepFrom(offset) > step) {
        scratch.lines.want(
            bins.startAt(bin, step, met.runFrom[run]),
            bins.startAt(bin, step + 1, met.runUntil[run] - 1) + 1);
      }
    }
  }

  private void addBefore(Slab.View view, int millis, int bucket) {
    Slab slab = view.slab();
    Bins bins = slab.bins;
    MetCells met = scratch.met;
    int bin = view.binOf(millis);
    int offset = millis - (bin << slab.binBits);
    int step = offset >> bins.stepBits;
    for (int run = 0; run < met.runs; run++) {
      Table.add(
          bins.cellEntry(bin, step, met.runUntil[run]),
          bins.cellEntry(bin, step, met.runFrom[run]),
          slab.code,
          scratch.tally,
          bucket);
      scratch.summaries += met.runUntil[run] - met.runFrom[run];
      if (bins.stepFrom(offset) > step) {
        for (int cell = met.runFrom[run]; cell < met.runUntil[run]; cell++) {
          int from = bins.start(bin, step, cell);
          scratch.scans.step(bins, bin, from, bins.start(bin, step + 1, cell), offset, bucket);
        }
      }
    }
  }
}
