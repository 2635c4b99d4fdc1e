package io.gridfold.hot;

import static io.gridfold.hot.RowScans.INTS;
import static io.gridfold.hot.RowScans.LANES;
import static io.gridfold.hot.RowScans.SHORTS;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/**
 * Reads some of a cell's rows in a bin. It adds up those of the leaves inside a box, and counts
 * those of the leaves on its edge, whose places only the stripes have. One thread uses it at a
 * time.
 */
final class BinScan {
  private final Tally tally;

  /** A bit for each row of an edge's leaf. */
  private final long[] edgeRows = new long[RowScans.MOST_ROWS / Long.SIZE + 2];

  private ValueCode code = ValueCode.PLAIN;
  private long words;
  private long numbers;

  BinScan(Tally tally) {
    this.tally = tally;
  }

  void begin(Slab slab, int bin) {
    code = slab.code;
    words = slab.bins.words(bin);
    numbers = slab.bins.numbers(bin);
  }

  /** Adds the rows of some leaves to a bucket. */
  void add(int from, int until, long leaves, int bucket) {
    if (code.isWide()) {
      for (int row = from; row < until; row++) {
        if ((leaves >>> Memory.getShort(words + 2L * row) & 1) != 0) {
          tally.addRow(bucket, Memory.get(numbers, Long.BYTES, row));
        }
      }
      return;
    }
    for (int row = from; row < until && leaves != 0; row += RowScans.MOST_ROWS) {
      addNarrow(row, Math.min(until, row + RowScans.MOST_ROWS), leaves, bucket);
    }
  }

  private void addNarrow(int from, int until, long leaves, int bucket) {
    IntVector sums = IntVector.zero(INTS);
    IntVector highs = sums;
    IntVector mins = IntVector.broadcast(INTS, Integer.MAX_VALUE);
    IntVector maxes = IntVector.broadcast(INTS, Integer.MIN_VALUE);
    IntVector lowLeaves = IntVector.broadcast(INTS, (int) leaves);
    IntVector highLeaves = IntVector.broadcast(INTS, (int) (leaves >>> 32));
    IntVector length = IntVector.broadcast(INTS, until - from + Integer.MIN_VALUE);
    IntVector ranks =
        IntVector.fromArray(INTS, RowScans.LANE_NUMBERS, 0).add((from & -LANES) - from);
    boolean shortNumbers = code.bytes() == Short.BYTES;
    int count = 0;
    for (long row = from & -LANES; row < until; row += LANES) {
      var word =
          (IntVector)
              ShortVector.fromMemorySegment(SHORTS, Memory.ALL, words + 2 * row, Memory.ORDER)
                  .convertShape(VectorOperators.S2I, INTS, 0);
      IntVector number =
          shortNumbers
              ? (IntVector)
                  ShortVector.fromMemorySegment(SHORTS, Memory.ALL, numbers + 2 * row, Memory.ORDER)
                      .convertShape(VectorOperators.S2I, INTS, 0)
              : IntVector.fromMemorySegment(INTS, Memory.ALL, numbers + 4 * row, Memory.ORDER);
      VectorMask<Integer> in =
          lowLeaves
              .blend(highLeaves, word.and(Integer.SIZE).eq(Integer.SIZE))
              .lanewise(VectorOperators.LSHR, word)
              .and(1)
              .eq(1)
              .and(ranks.lt(length));
      sums = sums.add(number, in);
      highs = highs.add(number.lanewise(VectorOperators.ASHR, Short.SIZE), in);
      mins = mins.lanewise(VectorOperators.MIN, number, in);
      maxes = maxes.lanewise(VectorOperators.MAX, number, in);
      count += in.trueCount();
      ranks = ranks.add(LANES);
    }
    tally.addHalves(
        bucket,
        count,
        sums.reduceLanes(VectorOperators.ADD),
        highs.reduceLanes(VectorOperators.ADD),
        mins.reduceLanes(VectorOperators.MIN),
        maxes.reduceLanes(VectorOperators.MAX));
  }

  /** Moves the rank of each of some leaves by a step for each of its rows. */
  void count(int from, int until, long leaves, int[] ranks, int step) {
    for (int first = from; first < until && leaves != 0; first += RowScans.MOST_ROWS) {
      int end = Math.min(until, first + RowScans.MOST_ROWS);
      int base = first & -LANES;
      int used = findRows(base, end, leaves);
      edgeRows[0] &= -1L << (first - base);
      edgeRows[used - 1] &= -1L >>> (base - end);
      for (int i = 0; i < used; i++) {
        long at = words + 2L * (base + Long.SIZE * i);
        for (long rest = edgeRows[i]; rest != 0; rest &= rest - 1) {
          int word = Memory.getShort(at + 2L * Long.numberOfTrailingZeros(rest));
          ranks[word & (Slab.CELL_LEAVES - 1)] += step;
        }
      }
    }
  }

  /** Returns how many words of bits it wrote. */
  private int findRows(int base, int until, long leaves) {
    IntVector lowLeaves = IntVector.broadcast(INTS, (int) leaves);
    IntVector highLeaves = IntVector.broadcast(INTS, (int) (leaves >>> 32));
    long bits = 0;
    for (int i = 0; base + i < until; i += LANES) {
      var word =
          (IntVector)
              ShortVector.fromMemorySegment(
                      SHORTS, Memory.ALL, words + 2L * (base + i), Memory.ORDER)
                  .convertShape(VectorOperators.S2I, INTS, 0);
      long found =
          lowLeaves
              .blend(highLeaves, word.and(Integer.SIZE).eq(Integer.SIZE))
              .lanewise(VectorOperators.LSHR, word)
              .and(1)
              .eq(1)
              .toLong();
      bits = (bits & ((1L << i) - 1)) | found << i;
      edgeRows[i / Long.SIZE] = bits;
    }
    return Math.ceilDiv(until - base, Long.SIZE);
  }
}
