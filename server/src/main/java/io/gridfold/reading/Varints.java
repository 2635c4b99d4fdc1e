package io.gridfold.reading;

import java.util.Arrays;

/**
 * Reads or writes unsigned numbers of up to 128 bits in an array, as LEB128: seven bits a byte, the
 * lowest first, and the top bit set in all bytes but the last. One thread uses it at a time.
 */
public final class Varints {
  /** The most that a number of 64 bits takes. */
  public static final int MOST_BYTES = 10;

  private final byte[] bytes;
  private int at;
  private long high;

  public Varints(byte[] bytes) {
    this.bytes = bytes;
  }

  Varints rewind() {
    at = 0;
    return this;
  }

  public byte[] written() {
    return Arrays.copyOf(bytes, at);
  }

  public void put(long number) {
    int next = at;
    long rest = number;
    for (; rest >>> 7 != 0; rest >>>= 7) {
      bytes[next++] = (byte) (rest | 0x80);
    }
    bytes[next] = (byte) rest;
    at = next + 1;
  }

  void put(long highHalf, long lowHalf) {
    long low = lowHalf;
    for (long rest = highHalf; rest != 0; rest >>>= 7) {
      bytes[at++] = (byte) (low | 0x80);
      low = (low >>> 7) | (rest << 57);
    }
    put(low);
  }

  void putAll(byte[] numbers) {
    System.arraycopy(numbers, 0, bytes, at, numbers.length);
    at += numbers.length;
  }

  /** The next number's low half. */
  long get() {
    high = 0;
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
