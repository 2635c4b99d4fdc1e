package io.gridfold.hot;

import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.LE;
import static jdk.incubator.vector.VectorOperators.MAX;
import static jdk.incubator.vector.VectorOperators.MIN;

import java.util.Arrays;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/** A column of 64-bit numbers. Vector code compiles well only for a type that is written out. */
final class LongColumn extends Column {
  private static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED;
  private static final int LANES = SPECIES.length();
  private static final long[] ABSENT = {};

  private volatile long[][] blocks = {};

  LongColumn(int number, int blockBits) {
    super(number, blockBits, Long.BYTES, LANES);
  }

  @Override
  long allocate(int block) {
    long[][] more = Arrays.copyOf(blocks, block + 1);
    Arrays.fill(more, blocks.length, block, ABSENT);
    more[block] = new long[inBlock + 1 + MASK_ROWS];
    blocks = more;
    return (long) Long.BYTES * more[block].length;
  }

  @Override
  void scatter(int[] positions, long[] numbers, int count) {
    long[][] all = blocks;
    for (int i = 0; i < count; i++) {
      int block = positions[i] >>> blockBits;
      if (block < all.length && all[block].length > 0) {
        all[block][positions[i] & inBlock] = numbers[i];
      }
    }
  }

  @Override
  void gather(int[] positions, long[] numbers, int count) {
    long[][] all = blocks;
    for (int i = 0; i < count; i++) {
      numbers[i] = all[positions[i] >>> blockBits][positions[i] & inBlock];
    }
  }

  @Override
  long between(int position, int rows, long least, long most) {
    long[] block = blocks[position >>> blockBits];
    int at = position & inBlock;
    long mask = 0;
    for (int row = 0; row < rows; row += LANES) {
      var numbers = LongVector.fromArray(SPECIES, block, at + row);
      mask |= numbers.compare(GE, least).and(numbers.compare(LE, most)).toLong() << row;
    }
    return mask & firstRows(rows);
  }

  @Override
  void addUp(Selection rows, Tally tally) {
    long[][] all = blocks;
    var sum = LongVector.zero(SPECIES);
    var highHalves = LongVector.zero(SPECIES);
    var least = LongVector.broadcast(SPECIES, Long.MAX_VALUE);
    var most = LongVector.broadcast(SPECIES, Long.MIN_VALUE);
    for (int i = 0; i < rows.size; i++) {
      long[] block = all[rows.positions[i] >>> blockBits];
      int at = rows.positions[i] & inBlock;
      for (long mask = rows.masks[i]; mask != 0; mask >>>= LANES, at += LANES) {
        VectorMask<Long> chosen = VectorMask.fromLong(SPECIES, mask);
        var numbers = LongVector.fromArray(SPECIES, block, at);
        sum = sum.add(numbers, chosen);
        highHalves = highHalves.add(numbers.lanewise(ASHR, 32), chosen);
        least = least.lanewise(MIN, numbers, chosen);
        most = most.lanewise(MAX, numbers, chosen);
      }
    }
    tally.sum += sum.reduceLanes(ADD);
    tally.highHalves += highHalves.reduceLanes(ADD);
    tally.offer(least.reduceLanes(MIN), most.reduceLanes(MAX));
  }

  @Override
  long touch(int[] positions, int count) {
    long[][] all = blocks;
    long seen = 0;
    for (int i = 0; i < count; i++) {
      seen += all[positions[i] >>> blockBits][positions[i] & inBlock];
    }
    return seen;
  }
}
