package io.gridfold.hot;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The bytes of one slab or head, by address, in chunks on the heap. A full-sized chunk just fills
 * one of the collector's regions, so it is never copied, and what is allocated in it begins on a
 * cache line. One thread writes each address once. Any thread may read those of a version.
 */
final class Memory {
  static final int LINE_BYTES = 64;

  /** The launcher's size of a region. */
  private static final int CHUNK_BITS = 22;

  private static final int ARRAY_HEADER_BYTES = 16;
  private static final int FULL_CHUNK_BYTES = (1 << CHUNK_BITS) - ARRAY_HEADER_BYTES;
  private static final int MOST_CHUNKS = 1 << (Integer.SIZE - 1 - CHUNK_BITS);

  /** A vector may reach this far past the rows that it is loaded for. */
  private static final int SPARE_BYTES = Pieces.ROWS * Long.BYTES;

  private static final VarHandle SHORT = view(short[].class);
  private static final VarHandle INT = view(int[].class);
  private static final VarHandle LONG = view(long[].class);

  private final long usualChunkBytes;
  private volatile byte[][] chunks = {};
  private int used;
  private long bytes;

  /** Its chunks begin about so large, and grow with it until they are full-sized. */
  Memory(long usualChunkBytes) {
    this.usualChunkBytes = usualChunkBytes;
  }

  private static VarHandle view(Class<?> type) {
    return MethodHandles.byteArrayViewVarHandle(type, ByteOrder.LITTLE_ENDIAN);
  }

  static int offset(int address) {
    return address & ((1 << CHUNK_BITS) - 1);
  }

  static byte[] chunk(byte[][] chunks, int address) {
    return chunks[address >>> CHUNK_BITS];
  }

  byte[][] chunks() {
    return chunks;
  }

  byte[] chunk(int address) {
    return chunk(chunks, address);
  }

  long bytes() {
    return bytes;
  }

  /** Whether half of its addresses are gone. */
  boolean isCrowded() {
    return chunks.length >= MOST_CHUNKS / 2;
  }

  /** The address of so many zero bytes, which must be far fewer than a full chunk has. */
  int allocate(int size) {
    if (chunks.length == 0 || used + size + SPARE_BYTES > chunks[chunks.length - 1].length) {
      if (chunks.length == MOST_CHUNKS) {
        throw new IllegalStateException("a slab or head has outgrown its " + bytes + " bytes");
      }
      byte[][] more = Arrays.copyOf(chunks, chunks.length + 1);
      used = LINE_BYTES - ARRAY_HEADER_BYTES;
      more[chunks.length] =
          new byte
              [Math.clamp(
                  Math.max(usualChunkBytes, bytes / 4),
                  used + size + SPARE_BYTES,
                  FULL_CHUNK_BYTES)];
      bytes += more[chunks.length].length;
      chunks = more;
    }
    int address = (chunks.length - 1) << CHUNK_BITS | used;
    used += (size + LINE_BYTES - 1) & -LINE_BYTES;
    return address;
  }

  /** The start of the cache line that holds an address, if its chunk is full-sized. */
  static int line(int address) {
    return ((address + ARRAY_HEADER_BYTES) & -LINE_BYTES) - ARRAY_HEADER_BYTES;
  }

  static short getShort(byte[] chunk, int offset) {
    return (short) SHORT.get(chunk, offset);
  }

  static int getInt(byte[] chunk, int offset) {
    return (int) INT.get(chunk, offset);
  }

  static long getLong(byte[] chunk, int offset) {
    return (long) LONG.get(chunk, offset);
  }

  static void putShort(byte[] chunk, int offset, long number) {
    SHORT.set(chunk, offset, (short) number);
  }

  static void putInt(byte[] chunk, int offset, long number) {
    INT.set(chunk, offset, (int) number);
  }

  static void putLong(byte[] chunk, int offset, long number) {
    LONG.set(chunk, offset, number);
  }

  /** Writes one of a column of numbers of so many bytes. */
  static void put(byte[] chunk, int column, int row, int bytes, long number) {
    if (bytes == Short.BYTES) {
      putShort(chunk, column + Short.BYTES * row, number);
    } else if (bytes == Integer.BYTES) {
      putInt(chunk, column + Integer.BYTES * row, number);
    } else {
      putLong(chunk, column + Long.BYTES * row, number);
    }
  }
}
