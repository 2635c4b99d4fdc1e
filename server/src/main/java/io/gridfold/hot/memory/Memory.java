package io.gridfold.hot.memory;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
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

  private static final VarHandle SHORT =
      ValueLayout.JAVA_SHORT_UNALIGNED.withOrder(ORDER).varHandle();
  private static final VarHandle INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(ORDER).varHandle();
  private static final VarHandle LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ORDER).varHandle();

  private Memory() {}

  public static long wholeLines(long bytes) {
    return (bytes + LINE_BYTES - 1) & -LINE_BYTES;
  }

  public static short getShort(long address) {
    return (short) SHORT.get(ALL, address);
  }

  public static int getInt(long address) {
    return (int) INT.get(ALL, address);
  }

  public static long getLong(long address) {
    return (long) LONG.get(ALL, address);
  }

  public static void putShort(long address, short number) {
    SHORT.set(ALL, address, number);
  }

  public static void putInt(long address, int number) {
    INT.set(ALL, address, number);
  }

  public static void putLong(long address, long number) {
    LONG.set(ALL, address, number);
  }

  public static void copy(long from, long to, long bytes) {
    MemorySegment.copy(ALL, from, ALL, to, bytes);
  }
}
