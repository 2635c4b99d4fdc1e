package io.gridfold.hot.memory;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/**
 * Numbers outside the heap, by address. Nothing checks an address, so use only those of a {@link
 * BlockPool}'s blocks, and read them only within a {@link Epochs} epoch.
 */
public final class Memory {
  @SuppressWarnings("restricted")
  public static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  public static final ByteOrder ORDER = ByteOrder.LITTLE_ENDIAN;
  public static final int LINE_BYTES = 64;

  private static final ValueLayout.OfShort SHORT =
      ValueLayout.JAVA_SHORT_UNALIGNED.withOrder(ORDER);
  private static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(ORDER);
  private static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ORDER);

  private Memory() {}

  public static long wholeLines(long bytes) {
    return (bytes + LINE_BYTES - 1) & -LINE_BYTES;
  }

  public static short getShort(long address) {
    return ALL.get(SHORT, address);
  }

  public static int getInt(long address) {
    return ALL.get(INT, address);
  }

  public static long getLong(long address) {
    return ALL.get(LONG, address);
  }

  public static void putShort(long address, short number) {
    ALL.set(SHORT, address, number);
  }

  public static void putInt(long address, int number) {
    ALL.set(INT, address, number);
  }

  public static void putLong(long address, long number) {
    ALL.set(LONG, address, number);
  }

  public static void copy(long from, long to, long bytes) {
    MemorySegment.copy(ALL, from, ALL, to, bytes);
  }
}
