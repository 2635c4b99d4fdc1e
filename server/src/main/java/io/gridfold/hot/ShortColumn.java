package io.gridfold.hot;

import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.LE;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.MAX;
import static jdk.incubator.vector.VectorOperators.MIN;

import java.util.Arrays;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/** A column of 16-bit numbers. Vector code compiles well only for a type that is written out. */
final class ShortColumn extends Column {
  private static final VectorSpecies<Short> SPECIES = ShortVector.SPECIES_PREFERRED;
  private static final int LANES = SPECIES.length();
  private static final short[] ABSENT = {};

  private volatile short[][] blocks = {};

  ShortColumn(int number, int blockBits) {
    super(number, blockBits, Short.BYTES, LANES);
  }

  @Override
  long allocate(int block) {
    short[][] more = Arrays.copyOf(blocks, block + 1);
    Arrays.fill(more, blocks.length, block, ABSENT);
    more[block] = new short[inBlock + 1 + MASK_ROWS];
    blocks = more;
    return (long) Short.BYTES * more[block].length;
  }

  @Override
  void scatter(int[] positions, long[] numbers, int count) {
    short[][] all = blocks;
    for (int i = 0; i < count; i++) {
      int block = positions[i] >>> blockBits;
      if (block < all.length && all[block].length > 0) {
        all[block][positions[i] & inBlock] = (short) numbers[i];
      }
    }
  }

  @Override
  void gather(int[] positions, long[] numbers, int count) {
    short[][] all = blocks;
    for (int i = 0; i < count; i++) {
      numbers[i] = all[positions[i] >>> blockBits][positions[i] & inBlock];
    }
  }

  @Override
  long between(int position, int rows, long least, long most) {
    if (least > Short.MAX_VALUE || most < Short.MIN_VALUE) {
      return 0;
    }
    short low = (short) Math.max(least, Short.MIN_VALUE);
    short high = (short) Math.min(most, Short.MAX_VALUE);
    short[] block = blocks[position >>> blockBits];
    int at = position & inBlock;
    long mask = 0;
    for (int row = 0; row < rows; row += LANES) {
      var numbers = ShortVector.fromArray(SPECIES, block, at + row);
      mask |= numbers.compare(GE, low).and(numbers.compare(LE, high)).toLong() << row;
    }
    return mask & firstRows(rows);
  }

  /** Selects those of any number of rows whose numbers lie in an inclusive range. */
  void select(int from, int until, short least, short most, Column values, Selection rows, Tally tally) {
    short[][] all = blocks;
    for (int position = from, count; position < until; position += count) {
      count = maskRows(position, until - position);
      short[] block = all[position >>> blockBits];
      long mask = 0;
      for (int row = 0; row < MASK_ROWS; row += LANES) {
        var numbers = ShortVector.fromArray(SPECIES, block, (position & inBlock) + row);
        mask |= numbers.compare(GE, least).and(numbers.compare(LE, most)).toLong() << row;
      }
      rows.add(values, position, mask & firstRows(count), tally);
    }
  }

  @Override
  void addUp(Selection rows, Tally tally) {
    short[][] all = blocks;
    var sum = IntVector.zero(IntVector.SPECIES_PREFERRED);
    var least = ShortVector.broadcast(SPECIES, Short.MAX_VALUE);
    var most = ShortVector.broadcast(SPECIES, Short.MIN_VALUE);
    for (int i = 0; i < rows.size; i++) {
      short[] block = all[rows.positions[i] >>> blockBits];
      int at = rows.positions[i] & inBlock;
      for (long mask = rows.masks[i]; mask != 0; mask >>>= LANES, at += LANES) {
        VectorMask<Short> chosen = VectorMask.fromLong(SPECIES, mask);
        var numbers = ShortVector.fromArray(SPECIES, block, at);
        IntVector pairs = ShortVector.zero(SPECIES).blend(numbers, chosen).reinterpretAsInts();
        sum = sum.add(pairs.lanewise(LSHL, 16).lanewise(ASHR, 16).add(pairs.lanewise(ASHR, 16)));
        least = least.lanewise(MIN, numbers, chosen);
        most = most.lanewise(MAX, numbers, chosen);
      }
    }
    tally.sum += sum.reduceLanes(ADD);
    tally.offer(least.reduceLanes(MIN), most.reduceLanes(MAX));
  }

  @Override
  long touch(int[] positions, int count) {
    short[][] all = blocks;
    long seen = 0;
    for (int i = 0; i < count; i++) {
      seen += all[positions[i] >>> blockBits][positions[i] & inBlock];
    }
    return seen;
  }
}
