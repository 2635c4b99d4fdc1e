package io.gridfold.hot;

import static io.gridfold.hot.Pieces.BYTES;
import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.MAX;
import static jdk.incubator.vector.VectorOperators.MIN;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;

/**
 * {@link Pieces} of values that are being added to one tally. They are added many at a time, since
 * reducing a vector to a number costs as much as adding several. One thread uses it.
 */
final class Selection {
  /** So few rows that the halves of their numbers add up within a lane. */
  static final int CAPACITY = 1_024;

  private final int[] addresses = new int[CAPACITY];
  private final int[] masks = new int[CAPACITY];
  private int size;

  /** There must be room. */
  void add(int address, int mask) {
    addresses[size] = address;
    masks[size] = mask;
    size += (mask | -mask) >>> 31;
  }

  /** Adds the pieces up, as numbers of so many bytes, and forgets them. */
  void flush(Memory memory, int bytes, Tally tally) {
    if (size == 0) {
      return;
    }
    int count = 0;
    for (int i = 0; i < size; i++) {
      count += Integer.bitCount(masks[i]);
    }
    tally.count += count;
    switch (bytes) {
      case Short.BYTES -> addShorts(memory.chunks(), tally);
      case Integer.BYTES -> addInts(memory.chunks(), tally);
      default -> addLongs(memory.chunks(), tally);
    }
    size = 0;
  }

  private void addShorts(byte[][] chunks, Tally tally) {
    var sum = IntVector.zero(IntVector.SPECIES_PREFERRED);
    var least = ShortVector.broadcast(ShortVector.SPECIES_PREFERRED, Short.MAX_VALUE);
    var most = ShortVector.broadcast(ShortVector.SPECIES_PREFERRED, Short.MIN_VALUE);
    for (int i = 0; i < size; i++) {
      byte[] chunk = Memory.chunk(chunks, addresses[i]);
      for (int row = 0; row < Pieces.ROWS; row += Pieces.SHORTS) {
        VectorMask<Short> chosen =
            VectorMask.fromLong(ShortVector.SPECIES_PREFERRED, masks[i] >>> row);
        int at = Memory.offset(addresses[i]) + Short.BYTES * row;
        ShortVector numbers = ByteVector.fromArray(BYTES, chunk, at).reinterpretAsShorts();
        IntVector pairs =
            ShortVector.zero(ShortVector.SPECIES_PREFERRED)
                .blend(numbers, chosen)
                .reinterpretAsInts();
        sum = sum.add(pairs.lanewise(LSHL, 16).lanewise(ASHR, 16).add(pairs.lanewise(ASHR, 16)));
        least = least.lanewise(MIN, numbers, chosen);
        most = most.lanewise(MAX, numbers, chosen);
      }
    }
    tally.sum += sum.reduceLanes(ADD);
    tally.offer(least.reduceLanes(MIN), most.reduceLanes(MAX));
  }

  private void addInts(byte[][] chunks, Tally tally) {
    var sum = IntVector.zero(IntVector.SPECIES_PREFERRED);
    var highHalves = IntVector.zero(IntVector.SPECIES_PREFERRED);
    var least = IntVector.broadcast(IntVector.SPECIES_PREFERRED, Integer.MAX_VALUE);
    var most = IntVector.broadcast(IntVector.SPECIES_PREFERRED, Integer.MIN_VALUE);
    for (int i = 0; i < size; i++) {
      byte[] chunk = Memory.chunk(chunks, addresses[i]);
      int mask = masks[i];
      for (int row = Pieces.first(mask, Pieces.INTS), end = Pieces.end(mask);
          row < end;
          row += Pieces.INTS) {
        VectorMask<Integer> chosen = VectorMask.fromLong(IntVector.SPECIES_PREFERRED, mask >>> row);
        int at = Memory.offset(addresses[i]) + Integer.BYTES * row;
        IntVector numbers = ByteVector.fromArray(BYTES, chunk, at).reinterpretAsInts();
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

  private void addLongs(byte[][] chunks, Tally tally) {
    var sum = LongVector.zero(LongVector.SPECIES_PREFERRED);
    var highHalves = LongVector.zero(LongVector.SPECIES_PREFERRED);
    var least = LongVector.broadcast(LongVector.SPECIES_PREFERRED, Long.MAX_VALUE);
    var most = LongVector.broadcast(LongVector.SPECIES_PREFERRED, Long.MIN_VALUE);
    for (int i = 0; i < size; i++) {
      byte[] chunk = Memory.chunk(chunks, addresses[i]);
      int mask = masks[i];
      for (int row = Pieces.first(mask, Pieces.LONGS), end = Pieces.end(mask);
          row < end;
          row += Pieces.LONGS) {
        VectorMask<Long> chosen = VectorMask.fromLong(LongVector.SPECIES_PREFERRED, mask >>> row);
        int at = Memory.offset(addresses[i]) + Long.BYTES * row;
        LongVector numbers = ByteVector.fromArray(BYTES, chunk, at).reinterpretAsLongs();
        sum = sum.add(numbers, chosen);
        highHalves = highHalves.add(numbers.lanewise(ASHR, 32), chosen);
        least = least.lanewise(MIN, numbers, chosen);
        most = most.lanewise(MAX, numbers, chosen);
      }
    }
    tally.add(0, sum.reduceLanes(ADD), highHalves.reduceLanes(ADD));
    tally.offer(least.reduceLanes(MIN), most.reduceLanes(MAX));
  }
}
