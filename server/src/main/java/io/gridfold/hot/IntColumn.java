package io.gridfold.hot;

import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.LE;
import static jdk.incubator.vector.VectorOperators.MAX;
import static jdk.incubator.vector.VectorOperators.MIN;

import java.util.Arrays;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/** A column of 32-bit numbers. Vector code compiles well only for a type that is written out. */
final class IntColumn extends Column {
  private static final VectorSpecies<Integer> SPECIES = IntVector.SPECIES_PREFERRED;
  private static final int LANES = SPECIES.length();
  private static final int[] ABSENT = {};

  private volatile int[][] blocks = {};

  IntColumn(int number, int blockBits) {
    super(number, blockBits, Integer.BYTES, LANES);
  }

  @Override
  long allocate(int block) {
    int[][] more = Arrays.copyOf(blocks, block + 1);
    Arrays.fill(more, blocks.length, block, ABSENT);
    more[block] = new int[inBlock + 1 + MASK_ROWS];
    blocks = more;
    return (long) Integer.BYTES * more[block].length;
  }

  @Override
  void scatter(int[] positions, long[] numbers, int count) {
    int[][] all = blocks;
    for (int i = 0; i < count; i++) {
      int block = positions[i] >>> blockBits;
      if (block < all.length && all[block].length > 0) {
        all[block][positions[i] & inBlock] = (int) numbers[i];
      }
    }
  }

  @Override
  void gather(int[] positions, long[] numbers, int count) {
    int[][] all = blocks;
    for (int i = 0; i < count; i++) {
      numbers[i] = all[positions[i] >>> blockBits][positions[i] & inBlock];
    }
  }

  @Override
  long between(int position, int rows, long least, long most) {
    if (least > Integer.MAX_VALUE || most < Integer.MIN_VALUE) {
      return 0;
    }
    int low = (int) Math.max(least, Integer.MIN_VALUE);
    int high = (int) Math.min(most, Integer.MAX_VALUE);
    int[] block = blocks[position >>> blockBits];
    int at = position & inBlock;
    long mask = 0;
    for (int row = 0; row < rows; row += LANES) {
      var numbers = IntVector.fromArray(SPECIES, block, at + row);
      mask |= numbers.compare(GE, low).and(numbers.compare(LE, high)).toLong() << row;
    }
    return mask & firstRows(rows);
  }

  @Override
  void addUp(Selection rows, Tally tally) {
    int[][] all = blocks;
    var sum = IntVector.zero(SPECIES);
    var highHalves = IntVector.zero(SPECIES);
    var least = IntVector.broadcast(SPECIES, Integer.MAX_VALUE);
    var most = IntVector.broadcast(SPECIES, Integer.MIN_VALUE);
    for (int i = 0; i < rows.size; i++) {
      int[] block = all[rows.positions[i] >>> blockBits];
      int at = rows.positions[i] & inBlock;
      for (long mask = rows.masks[i]; mask != 0; mask >>>= LANES, at += LANES) {
        VectorMask<Integer> chosen = VectorMask.fromLong(SPECIES, mask);
        var numbers = IntVector.fromArray(SPECIES, block, at);
        sum = sum.add(numbers, chosen);
        highHalves = highHalves.add(numbers.lanewise(ASHR, 16), chosen);
        least = least.lanewise(MIN, numbers, chosen);
        most = most.lanewise(MAX, numbers, chosen);
      }
    }
    // The sum has wrapped around, but what it holds beyond the high halves has not.
    long high = (long) highHalves.reduceLanes(ADD) << 16;
    tally.sum += high + Integer.toUnsignedLong(sum.reduceLanes(ADD) - (int) high);
    tally.offer(least.reduceLanes(MIN), most.reduceLanes(MAX));
  }

  @Override
  long touch(int[] positions, int count) {
    int[][] all = blocks;
    long seen = 0;
    for (int i = 0; i < count; i++) {
      seen += all[positions[i] >>> blockBits][positions[i] & inBlock];
    }
    return seen;
  }
}
