package io.gridfold.input.text;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Text built as bytes, with no string for each number. Reserve room first. One thread uses it. */
public final class AsciiBuffer {
  /** Digits are written a word at a time, which may reach past the room that was reserved. */
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final int WORD_LIMIT = 100_000_000;
  private static final long ZEROS = 0x3030_3030_3030_3030L;

  private byte[] bytes;
  private int size;

  /** The text that can be repeated, and what it stands for. */
  private int keptFrom;

  private int keptLength;
  private long keptKey;

  public AsciiBuffer(int capacity) {
    bytes = new byte[capacity + Long.BYTES];
  }

  public void reserve(int room) {
    if (size + room + Long.BYTES > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * size + room + Long.BYTES);
    }
  }

  public AsciiBuffer put(char c) {
    bytes[size++] = (byte) c;
    return this;
  }

  /** Takes any bytes, such as UTF-8. */
  public void put(byte[] text, int offset, int length) {
    System.arraycopy(text, offset, bytes, size, length);
    size += length;
  }

  int size() {
    return size;
  }

  /** Notes that the text from a place on stands for a key, in place of any earlier note. */
  void remember(long key, int from) {
    keptKey = key;
    keptFrom = from;
    keptLength = size - from;
  }

  /** Adds that text again, and says whether it is this key's. */
  boolean repeat(long key) {
    if (keptLength == 0 || key != keptKey) {
      return false;
    }
    put(bytes, keptFrom, keptLength);
    return true;
  }

  /** As in 05.250. */
  AsciiBuffer seconds(int whole, int millis) {
    long point = ('.' - '0') * (1L << 16);
    WORDS.set(bytes, size, (eightDigits(10_000L * whole + millis) >>> 16) + point);
    size += 6;
    return this;
  }

  /** A number that is not negative, padded with zeros. */
  AsciiBuffer digits(long number, int width) {
    if (width > Long.BYTES) {
      return digits(number / WORD_LIMIT, width - Long.BYTES)
          .digits(number % WORD_LIMIT, Long.BYTES);
    }
    WORDS.set(bytes, size, eightDigits(number) >>> (Long.SIZE - Byte.SIZE * width));
    size += width;
    return this;
  }

  /** Three numbers below 100 with a mark between them, as in 08:30:05. */
  AsciiBuffer pairs(int first, int second, int third, char mark) {
    long marks = (mark - '0') * (1L << 16 | 1L << 40);
    WORDS.set(bytes, size, eightDigits(1_000_000L * first + 1_000L * second + third) + marks);
    size += Long.BYTES;
    return this;
  }

  /**
   * The first is in the lowest byte. Each step divides all the parts of the last at once, by
   * multiplying: 10,486 is 2^20 / 100, and 103 is 2^10 / 10.
   */
  private static long eightDigits(long number) {
    long fours = number / 10_000 | (number % 10_000) << 32;
    long hundreds = (fours * 10_486) >>> 20 & 0x7F_0000_007FL;
    long twos = hundreds | (fours - 100 * hundreds) << 16;
    long tens = (twos * 103) >>> 10 & 0xF_000F_000F_000FL;
    return tens | (twos - 10 * tens) << 8 | ZEROS;
  }

  /** Up to eight such digits of a number above 0, without the zeros at their end. */
  void fraction(long number, int width) {
    long word = eightDigits(number);
    WORDS.set(bytes, size, word >>> (Long.SIZE - Byte.SIZE * width));
    size += width - Long.numberOfLeadingZeros(word ^ ZEROS) / Byte.SIZE;
  }

  public byte[] toBytes() {
    return Arrays.copyOf(bytes, size);
  }

  @Override
  public String toString() {
    return new String(bytes, 0, size, StandardCharsets.US_ASCII);
  }
}
