package io.gridfold.cell;

import io.gridfold.cell.codec.BitStream;
import io.gridfold.cell.codec.Planes;
import java.util.Arrays;

/**
 * Packs the sensors of an old leaf, whose rows are in order of time. Sensors mostly report in the
 * same order as the last time, so a row names an earlier row with its sensor, by how far that lies
 * past the row last named. No search reads this column, so it may be slow to unpack. One thread
 * uses it.
 *
 * <p>A row is a 0 and its code; or a 1 and that distance, which is positive, in Elias gamma code. A
 * distance wraps round from the row itself to the first. Bits run from the lowest of each word.
 */
final class SensorCodes {
  private final int codeBits;

  /** Each sensor's latest row, counted from 1 through all the leaves. */
  private final int[] latest;

  private int rowsBefore;

  SensorCodes(int sensors) {
    codeBits = Dictionary.codeBits(sensors);
    latest = new int[sensors];
  }

  /** Returns how many words of the block it took, which is at least one. */
  int pack(long[] codes, int rows, long[] block) {
    Arrays.fill(block, 0, Planes.strips(rows * (1 + codeBits)) + 1, 0);
    int at = 0;
    for (int row = 0, named = -1; row < rows; row++) {
      int earlier = latest[(int) codes[row]] - 1 - rowsBefore;
      latest[(int) codes[row]] = rowsBefore + row + 1;
      int distance = earlier > named ? earlier - named : earlier - named + row;
      if (earlier >= 0 && BitStream.gammaBits(distance) <= codeBits) {
        BitStream.put(BitStream.gamma(distance) << 1 | 1, block, at);
        at += 1 + BitStream.gammaBits(distance);
        named = earlier;
      } else {
        BitStream.put(codes[row] << 1, block, at);
        at += 1 + codeBits;
      }
    }
    rowsBefore += rows;
    return Planes.strips(at);
  }

  static void unpack(long[] block, int rows, int codeBits, long[] codes) {
    for (int row = 0, named = -1, at = 0; row < rows; row++) {
      long bits = BitStream.get(block, at);
      if ((bits & 1) == 0) {
        codes[row] = bits >>> 1 & ((1L << codeBits) - 1);
        at += 1 + codeBits;
      } else {
        int distance = BitStream.ofGamma(bits >>> 1);
        named += distance;
        named -= named < row ? 0 : row;
        codes[row] = codes[named];
        at += 1 + BitStream.gammaBits(distance);
      }
    }
  }
}
