package io.gridfold.hot;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/**
 * Numbers outside the heap, by address. Nothing checks an address, so use only those of a {@link
 * BlockPool}'s blocks, and read them only within a {@link Readers} epoch.
 */
final class Memory {
  @SuppressWarnings("restricted")
  static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  static final ByteOrder ORDER = ByteOrder.LITTLE_ENDIAN;
  static final int LINE_BYTES = 64;

  private static final ValueLayout.OfShort SHORT =
      ValueLayout.JAVA_SHORT_UNALIGNED.withOrder(ORDER);
  private static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(ORDER);
  private static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ORDER);

  private Memory() {}

  static long wholeLines(long bytes) {
    return (bytes + LINE_BYTES - 1) & -LINE_BYTES;
  }

  static short getShort(long address) {
    return ALL.get(SHORT, address);
  }

  static int getInt(long address) {
    return ALL.get(INT, address);
  }

  static long getLong(long address) {
    return ALL.get(LONG, address);
  }

  static void putShort(long address, short number) {
    ALL.set(SHORT, address, number);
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
