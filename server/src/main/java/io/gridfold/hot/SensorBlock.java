package io.gridfold.hot;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Packs the sensors' codes of some consecutive rows of a leaf. A sensor stays in a leaf for several
 * reports, and about as many rows lie between any two of them. So a row mostly says only how far
 * back its sensor's last row is, and says that as a change from the last such distance.
 *
 * <p>Bits run from the lowest of each byte. A block begins with the bits of a code, in 5 bits, and
 * an order k, in 4. Each row is then one of:
 *
 * <ul>
 *   <li>1, and the change of the distance: zigzagged, in exponential Golomb code of order k;
 *   <li>0, 1: the code after the last one that was not given by a distance;
 *   <li>0, 0, and a code.
 * </ul>
 *
 * <p>The thread that makes it uses it.
 */
final class SensorBlock {
  static final int ROWS = 2_048;

  private static final int WIDTH_BITS = 5;
  private static final int ORDER_BITS = 4;
  private static final int SLOT_BITS = 13;
  private static final int SAMPLED_ONE_IN = 4;

  /** The last row of some code with each hash. A code that has lost its slot only takes longer. */
  private final char[] lastRows = new char[1 << SLOT_BITS];

  /** Each row's zigzagged change, and the rows that have none. */
  private final int[] changes = new int[ROWS];

  private final int[] firsts = new int[ROWS];

  /** Each row's bits, followed by a byte with their number. */
  private final long[] coded = new long[ROWS];

  private final int[] changesByBits = new int[1 << ORDER_BITS];
  private final long[] words = new long[ROWS * (2 + Integer.SIZE) / Long.SIZE + 2];

  /**
   * Writes the first so many of {@link #ROWS} codes. It asks what to write only for a few of each
   * code's rows.
   */
  void write(int[] codes, int rows, IntUnaryOperator written, PageWriter out) {
    int count = findChanges(codes, rows);
    int order = bestOrder();
    for (int row = 0; row < rows; row++) {
      int number = changes[row] + (1 << order);
      int low = bits(number) - 1;
      int zeros = low - order;
      coded[row] =
          (((long) (number ^ 1 << low) << 1 | 1) << (zeros + 1) | 1) << 8 | (2 + zeros + low);
    }
    int union = 0;
    for (int i = 0; i < count; i++) {
      changes[i] = written.applyAsInt(codes[firsts[i]]);
      union |= changes[i];
    }
    for (int i = 0, last = -1; i < count; last = changes[i++]) {
      coded[firsts[i]] =
          changes[i] == last + 1 ? 2 << 8 | 2 : (long) changes[i] << 10 | (2 + bits(union));
    }
    long word = bits(union) | order << WIDTH_BITS;
    int at = WIDTH_BITS + ORDER_BITS;
    for (int row = 0; row < rows; row++) {
      long next = coded[row] >>> 8;
      int end = at + (byte) coded[row];
      word |= next << at;
      words[at >> 6] = word;
      int full = (at >> 6) - (end >> 6);
      word = (word & ~full) | (next >>> 1 >>> ~at);
      at = end;
    }
    words[at >> 6] = word;
    out.put(MemorySegment.ofArray(words), 0, Math.ceilDiv(at, Byte.SIZE));
  }

  /**
   * Returns how many rows have no change. It has no branch, since a quarter would be mispredicted.
   */
  private int findChanges(int[] codes, int rows) {
    Arrays.fill(changesByBits, 0);
    int count = 0;
    for (int row = 0, distance = 0; row < rows; row++) {
      int slot = (codes[row] * 0x9E3779B1) >>> -SLOT_BITS;
      int earlier = lastRows[slot];
      lastRows[slot] = (char) row;
      int other = codes[earlier] ^ codes[row];
      int found = ((earlier - row) & ~(other | -other)) >> 31;
      int change = (row - earlier - distance) & found;
      distance += change;
      changes[row] = (change << 1) ^ (change >> 31);
      firsts[count] = row;
      count += 1 + found;
    }
    for (int row = 0; row < rows; row += SAMPLED_ONE_IN) {
      changesByBits[bits(changes[row])]++;
    }
    changesByBits[0] = Math.max(0, changesByBits[0] - count / SAMPLED_ONE_IN);
    return count;
  }

  private int bestOrder() {
    int best = 0;
    for (int order = 0, least = Integer.MAX_VALUE; order < bits(ROWS); order++) {
      int cost = 0;
      for (int bits = 0; bits < changesByBits.length; bits++) {
        cost += changesByBits[bits] * (order + 1 + 2 * Math.max(0, bits - order));
      }
      if (cost < least) {
        least = cost;
        best = order;
      }
    }
    return best;
  }

  /** Unpacks a block as far as it is asked to, and can go on from there. One thread uses it. */
  static final class Reader {
    /** The codes of the rows that have been unpacked. */
    final int[] codes = new int[ROWS];

    private @Nullable Space file;
    private long block;
    private int rows;
    private int bit;
    private int lastCode;
    private int lastDistance;

    /** The address is that of a copy of this block of this file. */
    void read(Space from, long number, long address, int untilRow) {
      if (!from.equals(file) || number != block) {
        file = from;
        block = number;
        rows = 0;
        bit = WIDTH_BITS + ORDER_BITS;
        lastCode = -1;
        lastDistance = 0;
      }
      long head = Memory.getLong(address);
      int codeBits = (int) head & ((1 << WIDTH_BITS) - 1);
      int order = (int) (head >> WIDTH_BITS) & ((1 << ORDER_BITS) - 1);
      int at = bit;
      int last = lastCode;
      int distance = lastDistance;
      // Each row is read in all three ways, and masks choose, since branches would be mispredicted.
      for (int row = rows; row < untilRow; row++) {
        long next = Memory.getLong(address + (at >> 3)) >>> (at & 7);
        int isChange = -((int) next & 1);
        int isCode = (((int) next & 3) - 1) >> 31;
        int zeros = Long.numberOfTrailingZeros(next >>> 1);
        int top = 1 << (zeros + order);
        int change = ((((int) (next >>> (zeros + 2)) & (top - 1)) | top) - (1 << order)) & isChange;
        distance += (change >>> 1) ^ -(change & 1);
        last =
            ((last + 1 + isChange) & ~isCode) | ((int) (next >>> 2) & ~(-1 << codeBits) & isCode);
        codes[row] = last;
        codes[row] = codes[row - (distance & isChange)];
        at += 2 + ((2 * zeros + order) & isChange) + (codeBits & isCode);
      }
      rows = Math.max(rows, untilRow);
      bit = at;
      lastCode = last;
      lastDistance = distance;
    }
  }

  private static int bits(int number) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(number);
  }
}
