package io.gridfold.hot.search;

import static io.gridfold.hot.slab.Extremes.GROUP_BINS;
import static io.gridfold.hot.slab.Extremes.GROUP_BITS;
import static io.gridfold.hot.slab.FilterTotals.BLOCK_LEAVES;

import io.gridfold.hot.slab.Bins;
import io.gridfold.hot.slab.FilterTotals;
import io.gridfold.hot.slab.Slab;
import io.gridfold.hot.slab.Stripes;
import io.gridfold.hot.slab.Tally;

/**
 * Totals of the rows that pass a quick filter, in those of a crossed cell's leaves that are inside
 * a place. A block of them takes its whole groups of bins from {@link FilterTotals}, and all other
 * rows are read. One thread uses it at a time.
 */
final class FilteredLeaves {
  private static final long BLOCK = -1L >>> -BLOCK_LEAVES;

  private final SearchScratch scratch;
  private final Tally tally;

  /** Some leaves' ranks at the two ends of some groups. */
  private final int[] firstRanks = new int[Slab.CELL_LEAVES];

  private final int[] endRanks = new int[Slab.CELL_LEAVES];

  FilteredLeaves(SearchScratch scratch) {
    this.scratch = scratch;
    tally = scratch.tally;
  }

  /** Adds some leaves' rows in an interval, given their ranks at its ends. */
  void add(Slab slab, int cell, long leaves, int[] from, int[] until, int k) {
    int firstGroup = Math.ceilDiv(slab.binFrom(scratch.intervals.from[k]), GROUP_BINS);
    int endGroup = scratch.intervals.until[k] >> slab.binBits >> GROUP_BITS;
    long inBlocks = firstGroup < endGroup ? wholeBlocks(leaves) : 0;
    if (inBlocks == 0
        || !(scratch.filtered.totals(slab) instanceof FilterTotals known)
        || !(known.ofBlocks(cell) instanceof long[] entries)) {
      scan(slab, cell, leaves, from, until, k);
      return;
    }
    for (long rest = inBlocks; rest != 0; ) {
      int block = Long.numberOfTrailingZeros(rest) / BLOCK_LEAVES;
      rest ^= BLOCK << (BLOCK_LEAVES * block);
      learnBlock(slab, cell, block, firstGroup, endGroup, known, entries);
      for (int group = firstGroup; group < endGroup; group++) {
        known.recall(entries, FilterTotals.blockEntry(block, group), tally, k);
      }
      scratch.summaries += endGroup - firstGroup;
    }
    findRanks(slab.bins, cell, inBlocks, firstGroup, endGroup);
    scan(slab, cell, leaves ^ inBlocks, from, until, k);
    scan(slab, cell, inBlocks, from, firstRanks, k);
    scan(slab, cell, inBlocks, endRanks, until, k);
  }

  private static long wholeBlocks(long leaves) {
    long whole = 0;
    for (int first = 0; first < Slab.CELL_LEAVES; first += BLOCK_LEAVES) {
      whole |= (leaves >>> first & BLOCK) == BLOCK ? BLOCK << first : 0;
    }
    return whole;
  }

  /** Works out the entries that a block lacks in a range of groups. */
  private void learnBlock(
      Slab slab, int cell, int block, int first, int end, FilterTotals known, long[] entries) {
    long leaves = BLOCK << (BLOCK_LEAVES * block);
    int lacking = 0;
    for (int group = first; group < end; group++) {
      if (!known.knows(entries, FilterTotals.blockEntry(block, group))) {
        lacking |= 1 << group;
        tally.clear(FilterSearch.SPARE + group);
        findRanks(slab.bins, cell, leaves, group, group + 1);
        scan(slab, cell, leaves, firstRanks, endRanks, FilterSearch.SPARE + group);
      }
    }
    if (lacking != 0) {
      scratch.scans.run();
    }
    for (; lacking != 0; lacking &= lacking - 1) {
      int group = Integer.numberOfTrailingZeros(lacking);
      known.learn(
          entries, FilterTotals.blockEntry(block, group), tally, FilterSearch.SPARE + group);
    }
  }

  private void findRanks(Bins bins, int cell, long leaves, int firstGroup, int endGroup) {
    for (long rest = leaves; rest != 0; rest &= rest - 1) {
      int leaf = Long.numberOfTrailingZeros(rest);
      firstRanks[leaf] = bins.rank(firstGroup << GROUP_BITS, Slab.CELL_LEAVES * cell + leaf);
      endRanks[leaf] = bins.rank(endGroup << GROUP_BITS, Slab.CELL_LEAVES * cell + leaf);
    }
  }

  private void scan(Slab slab, int cell, long leaves, int[] from, int[] until, int bucket) {
    long[] directory = slab.stripes.directory(cell);
    for (long rest = leaves; rest != 0; rest &= rest - 1) {
      int leaf = Long.numberOfTrailingZeros(rest);
      long numbers = Stripes.column(directory, leaf, Stripes.NUMBERS);
      scratch.scans.sift(numbers, Stripes.tags(directory, leaf), from[leaf], until[leaf], bucket);
    }
  }
}
