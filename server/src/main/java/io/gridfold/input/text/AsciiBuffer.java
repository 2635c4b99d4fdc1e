package io.gridfold.input.text;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Text built as bytes, with no string for each number. Reserve room first. One thread uses it. */
public final class AsciiBuffer {
  /** The two digits of each number below 100. */
  private static final byte[] PAIRS = new byte[200];

  static {
    for (int number = 0; number < 100; number++) {
      PAIRS[2 * number] = (byte) ('0' + number / 10);
      PAIRS[2 * number + 1] = (byte) ('0' + number % 10);
    }
  }

  private byte[] bytes;
  private int size;

  public AsciiBuffer(int capacity) {
    bytes = new byte[capacity];
  }

  public void reserve(int room) {
    if (size + room > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * size + room);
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

  /** A number that is not negative, padded with zeros. */
  AsciiBuffer digits(long number, int width) {
    long rest = number;
    for (int at = size + width - 2; at >= size; at -= 2) {
      long hundreds = rest / 100;
      int pair = 2 * (int) (rest - 100 * hundreds);
      bytes[at] = PAIRS[pair];
      bytes[at + 1] = PAIRS[pair + 1];
      rest = hundreds;
    }
    if (width % 2 == 1) {
      bytes[size] = (byte) ('0' + rest % 10);
    }
    size += width;
    return this;
  }

  void dropTrailing(char c) {
    while (bytes[size - 1] == c) {
      size--;
    }
  }

  public byte[] toBytes() {
    return Arrays.copyOf(bytes, size);
  }

  @Override
  public String toString() {
    return new String(bytes, 0, size, StandardCharsets.US_ASCII);
  }
}
