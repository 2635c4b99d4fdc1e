package io.gridfold.hot;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/**
 * Numbers outside the heap, by address. Nothing checks an address, so use only those of a {@link
 * BlockPool}'s blocks, and read them only within a {@link Readers} epoch.
 */
final class Memory {
  @SuppressWarnings("restricted")
  static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  static final ByteOrder ORDER = ByteOrder.LITTLE_ENDIAN;
  static final int LINE_BYTES = 64;

  static final VectorSpecies<Integer> INTS =
      IntVector.SPECIES_PREFERRED.length() > 16
          ? IntVector.SPECIES_512
          : IntVector.SPECIES_PREFERRED;

  /** The shape with as many lanes of numbers that are half as wide. */
  static final VectorShape HALF = VectorShape.forBitSize(INTS.vectorBitSize() / 2);

  private static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(ORDER);
  private static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ORDER);

  private Memory() {}

  static long wholeLines(long bytes) {
    return (bytes + LINE_BYTES - 1) & -LINE_BYTES;
  }

  static int getInt(long address) {
    return ALL.get(INT, address);
  }

  static long getLong(long address) {
    return ALL.get(LONG, address);
  }

  /** Reads one of a column of signed numbers of so many bytes. */
  static long get(long column, int bytes, int row) {
    int spare = Long.SIZE - Byte.SIZE * bytes;
    return getLong(column + (long) bytes * row) << spare >> spare;
  }

  static void putInt(long address, int number) {
    ALL.set(INT, address, number);
  }

  static void putLong(long address, long number) {
    ALL.set(LONG, address, number);
  }

  static void copy(long from, long to, long bytes) {
    MemorySegment.copy(ALL, from, ALL, to, bytes);
  }
}
