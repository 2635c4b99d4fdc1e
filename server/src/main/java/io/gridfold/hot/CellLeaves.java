package io.gridfold.hot;

import static io.gridfold.hot.Extremes.GROUP_BITS;

/**
 * The leaves of one cell in one interval of time, for searches that go leaf by leaf. One thread
 * uses it at a time.
 */
final class CellLeaves {
  /** The ranks of each leaf's rows in the interval. */
  final int[] fromRanks = new int[Slab.CELL_LEAVES];

  final int[] untilRanks = new int[Slab.CELL_LEAVES];

  private final SearchScratch scratch;
  private int firstGroup;
  private int endGroup;

  CellLeaves(SearchScratch scratch) {
    this.scratch = scratch;
  }

  /**
   * Unless {@code anyWhole}, the tables that {@link #addWhole} reads are not fetched ahead. An
   * interval {@code follows} if the last one opened was of this cell, and ended where it begins.
   */
  void open(Slab slab, int cell, int from, int until, boolean anyWhole, boolean follows) {
    int groupBits = GROUP_BITS + slab.binBits;
    firstGroup = (from + (1 << groupBits) - 1) >> groupBits;
    endGroup = until >> groupBits;
    if (anyWhole) {
      wantGroups(slab, cell);
    }
    if (follows) {
      System.arraycopy(untilRanks, 0, fromRanks, 0, fromRanks.length);
    } else {
      findRanks(slab, cell, from, fromRanks);
    }
    findRanks(slab, cell, until, untilRanks);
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

  private void wantGroups(Slab slab, int cell) {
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

  /**
   * Adds a leaf's rows in the interval, some of them once the waiting scans have run. Its tables
   * serve only if {@code all} of its values count.
   */
  void addWhole(Sought sought, boolean all, int leaf, int bucket) {
    Slab slab = sought.slab();
    int i = leaf % Slab.CELL_LEAVES;
    if (fromRanks[i] == untilRanks[i]) {
      return;
    }
    if (all && firstGroup < endGroup) {
      addGroups(slab, leaf, bucket);
    } else {
      long numbers = slab.stripes.numbers(leaf);
      sought.scan(numbers, fromRanks[i], untilRanks[i], bucket, scratch);
    }
  }

  private void addGroups(Slab slab, int leaf, int bucket) {
    Bins bins = slab.bins;
    int firstBin = firstGroup << GROUP_BITS;
    int endBin = endGroup << GROUP_BITS;
    int i = leaf % Slab.CELL_LEAVES;
    slab.addLeaves(leaf, leaf + 1, firstBin, endBin, scratch.tally, bucket);
    for (int group = firstGroup; group < endGroup; group++) {
      for (int side = 0; side < Tally.SIDES; side++) {
        long leaves = slab.extremes.leavesAt(leaf / Slab.CELL_LEAVES, side, group);
        scratch.tally.offer(bucket, side, Memory.get(leaves, Long.BYTES, i));
      }
    }
    long numbers = slab.stripes.numbers(leaf);
    scratch.scans.rows(numbers, fromRanks[i], bins.rank(firstBin, leaf), bucket);
    scratch.scans.rows(numbers, bins.rank(endBin, leaf), untilRanks[i], bucket);
    scratch.summaries++;
  }
}
