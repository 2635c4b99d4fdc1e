package io.gridfold.reading;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Reads or writes unsigned numbers of up to 128 bits, as LEB128: seven bits a byte, the lowest
 * first, and the top bit set in all bytes but the last. It takes eight bytes at a time, since a
 * branch on a number's length would often be mispredicted. One thread uses it at a time.
 */
final class Varints {
  /** The most that a number of 64 bits takes. */
  static final int MOST_BYTES = 10;

  /** It may reach this far past the last number. */
  static final int SPARE_BYTES = Long.SIZE;

  private static final long DIGITS = 0x7F7F_7F7F_7F7F_7F7FL;
  private static final int WORD_BITS = 56;
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final byte[] bytes;
  private int at;
  private long high;

  /** A bit for each of 64 bytes from {@code endsAt} that ends a number not yet read. */
  private long ends;

  private int endsAt;

  Varints(byte[] bytes) {
    this.bytes = bytes;
  }

  /** How many bytes it has passed. */
  int size() {
    return at;
  }

  void put(long number) {
    if (number >>> WORD_BITS != 0) {
      put(0, number);
      return;
    }
    long digits = Long.expand(number, DIGITS);
    int last = (Long.SIZE - 1 - Long.numberOfLeadingZeros(digits | 1)) / Byte.SIZE;
    WORD.set(bytes, at, digits | (~DIGITS & ~(-1L << (Byte.SIZE * last))));
    at += last + 1;
  }

  void put(long highHalf, long lowHalf) {
    long low = lowHalf;
    for (long rest = highHalf; rest != 0 || low >>> 7 != 0; rest >>>= 7) {
      bytes[at++] = (byte) (low | 0x80);
      low = (low >>> 7) | (rest << 57);
    }
    bytes[at++] = (byte) low;
  }

  /** The next number's low half. */
  long get() {
    if (ends == 0) {
      findEnds();
    }
    int length = endsAt + Long.numberOfTrailingZeros(ends) + 1 - at;
    ends &= ends - 1;
    high = 0;
    if (length > Long.BYTES) {
      return getLong();
    }
    long word = (long) WORD.get(bytes, at);
    at += length;
    return Long.compress(word, DIGITS >>> (-Byte.SIZE * length));
  }

  /** With these known in advance, no number waits for the one before it. */
  private void findEnds() {
    endsAt = at;
    for (int from = 0; from < SPARE_BYTES; from += Long.BYTES) {
      ends |= Long.compress(~(long) WORD.get(bytes, at + from), ~DIGITS) << from;
    }
  }

  private long getLong() {
    long low = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = bytes[at++];
      long bits = next & 0x7F;
      if (shift < Long.SIZE) {
        low |= bits << shift;
      }
      if (shift >= 63) {
        high |= shift == 63 ? bits >>> 1 : bits << (shift - Long.SIZE);
      }
      if (next >= 0) {
        return low;
      }
    }
  }

  /** The high half of the number last read. */
  long high() {
    return high;
  }
}
