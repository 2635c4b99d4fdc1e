package io.gridfold.hot.search;

import io.gridfold.hot.memory.CacheLines;
import io.gridfold.hot.slab.BinLeaves;
import io.gridfold.hot.slab.Bins;
import io.gridfold.hot.slab.Slab;
import io.gridfold.hot.slab.Tally;

/**
 * A cell's rows between a time and the nearest table of the leaves. With that table they give each
 * leaf's rank at the time, and the totals of any leaves up to it. Times count from the slab's
 * beginning. One thread uses it at a time.
 */
public final class EndRows {
  /** A guess at the row of a time is seldom further out than this. */
  private static final int SLACK_ROWS = 12;

  private final BinLeaves leaves = new BinLeaves();
  private final CacheLines lines;

  /** The rows that were last found: their bin, their range, and how many are marked. */
  private int bin;

  private int from;
  private int until;
  private int markedRows;

  /** 1 if they follow their table, and -1 if they precede it. */
  private int sign;

  public EndRows(CacheLines lines) {
    this.lines = lines;
  }

  /** The first step of fetching: some leaves' entries, and what says where the rows are. */
  public void wantTable(Slab slab, int cell, int millis, long some) {
    Bins bins = slab.bins;
    int table = slab.nearestTable(millis);
    int low = Slab.CELL_LEAVES * cell + Long.numberOfTrailingZeros(some);
    int high = Slab.CELL_LEAVES * (cell + 1) - Long.numberOfLeadingZeros(some) + 1;
    lines.want(bins.leafEntry(table, low), bins.leafEntry(table, high));
    if (slab.inBin(millis) > 0) {
      int own = millis >> slab.binBits;
      int step = slab.inBin(millis) >> bins.stepBits;
      lines.want(
          bins.startAt(own, table == own ? 0 : step, cell),
          bins.startAt(own, table == own ? step + 1 : Bins.STEPS, cell) + 1);
    }
  }

  /** The second step: the rows' times and leaves, and perhaps their numbers. */
  public void wantRows(Slab slab, int cell, int millis, boolean numbers) {
    if (slab.inBin(millis) == 0) {
      return;
    }
    Bins bins = slab.bins;
    int own = millis >> slab.binBits;
    int guess = bins.wantRowAt(own, slab.inBin(millis), cell, lines);
    boolean after = slab.nearestTable(millis) == own;
    int first = after ? bins.start(own, 0, cell) : Math.max(0, guess - SLACK_ROWS);
    int end = after ? guess + SLACK_ROWS : bins.start(own, Bins.STEPS, cell);
    BinLeaves.want(bins.leaves(own), first, end, lines);
    if (numbers) {
      lines.want(bins.numbers(own), first & -Long.SIZE, end);
    }
  }

  /** Gives some leaves' ranks at a time, marks the rows of others, and returns the rows it read. */
  public int find(Slab slab, int cell, int millis, long ranked, int[] ranks, long marked) {
    Bins bins = slab.bins;
    int table = slab.nearestTable(millis);
    for (long rest = ranked; rest != 0; rest &= rest - 1) {
      int leaf = Long.numberOfTrailingZeros(rest);
      ranks[leaf] = bins.rank(table, Slab.CELL_LEAVES * cell + leaf);
    }
    markedRows = 0;
    if (slab.inBin(millis) == 0) {
      return 0;
    }
    bin = millis >> slab.binBits;
    sign = table == bin ? 1 : -1;
    int row = bins.rowAt(bin, slab.inBin(millis), cell);
    from = sign > 0 ? bins.start(bin, 0, cell) : row;
    until = sign > 0 ? row : bins.start(bin, Bins.STEPS, cell);
    long strips = BinLeaves.strips(slab.space, bins.leaves(bin), from, until);
    markedRows = leaves.read(strips, from, until, ranked, sign, ranks, marked);
    return until - from;
  }

  /** Adds what the marked leaves' count and sum at the time have beyond those of the table. */
  void addMarked(Slab slab, Tally tally, int bucket) {
    if (markedRows > 0) {
      int first = from & -Long.SIZE;
      long numbers = slab.space.rows(slab.bins.numbers(bin), first, until);
      tally.addSums(bucket, (long) sign * markedRows, 0, 0);
      tally.addMarkedSum(bucket, sign, numbers, until - first, leaves.marks);
    }
  }
}
