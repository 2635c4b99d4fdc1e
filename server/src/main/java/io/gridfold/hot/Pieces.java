package io.gridfold.hot;

import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.LE;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Columns are read in pieces of 32 rows, each with a mask of the rows that count. A piece begins on
 * a cache line, so no line is read that does not hold a wanted row.
 */
final class Pieces {
  static final int ROWS = Integer.SIZE;
  static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_PREFERRED;
  static final int SHORTS = BYTES.length() / Short.BYTES;
  static final int INTS = BYTES.length() / Integer.BYTES;
  static final int LONGS = BYTES.length() / Long.BYTES;

  private Pieces() {}

  /** Of the piece that begins at a row: the rows from one until another, which must overlap it. */
  static int mask(int piece, int from, int until) {
    return (-1 << Math.max(0, from - piece)) & (-1 >>> Math.max(0, piece + ROWS - until));
  }

  /** The rows of a piece whose numbers lie in an inclusive range. */
  static int shortsBetween(byte[] chunk, int at, short least, short most) {
    long found = 0;
    for (int row = 0; row < ROWS; row += SHORTS) {
      ShortVector numbers =
          ByteVector.fromArray(BYTES, chunk, at + Short.BYTES * row).reinterpretAsShorts();
      found |= numbers.compare(GE, least).and(numbers.compare(LE, most)).toLong() << row;
    }
    return (int) found;
  }

  /** Those of some rows of a piece whose numbers lie in an inclusive range. */
  static int intsBetween(byte[] chunk, int at, int mask, int least, int most) {
    long found = 0;
    for (int row = first(mask, INTS), end = end(mask); row < end; row += INTS) {
      IntVector numbers =
          ByteVector.fromArray(BYTES, chunk, at + Integer.BYTES * row).reinterpretAsInts();
      found |= numbers.compare(GE, least).and(numbers.compare(LE, most)).toLong() << row;
    }
    return mask & (int) found;
  }

  static int longsBetween(byte[] chunk, int at, int mask, long least, long most) {
    long found = 0;
    for (int row = first(mask, LONGS), end = end(mask); row < end; row += LONGS) {
      LongVector numbers =
          ByteVector.fromArray(BYTES, chunk, at + Long.BYTES * row).reinterpretAsLongs();
      found |= numbers.compare(GE, least).and(numbers.compare(LE, most)).toLong() << row;
    }
    return mask & (int) found;
  }

  /** The first row of the first vector of so many lanes that a mask needs. */
  static int first(int mask, int lanes) {
    return Integer.numberOfTrailingZeros(mask) & -lanes;
  }

  static int end(int mask) {
    return ROWS - Integer.numberOfLeadingZeros(mask);
  }
}
