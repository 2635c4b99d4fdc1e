package io.gridfold.bench.workload;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** ASCII text in a buffer that grows and is used again. One thread owns it. */
public final class Text {
  private static final String ID_CHARACTERS = "0123456789ABCDEFGHJKLMNPRSTUVWXY";

  private byte[] bytes = new byte[1 << 12];
  private int length;

  public void clear() {
    length = 0;
  }

  /** A view that holds until the next change. */
  public ByteBuffer bytes() {
    return ByteBuffer.wrap(bytes, 0, length);
  }

  public Text put(char character) {
    int at = extend(1);
    bytes[at] = (byte) character;
    return this;
  }

  public Text put(byte[] ascii) {
    int at = extend(ascii.length);
    System.arraycopy(ascii, 0, bytes, at, ascii.length);
    return this;
  }

  /** The last {@code count} digits of a number that is not negative, padded with zeros. */
  public Text digits(int value, int count) {
    int at = extend(count);
    int rest = value;
    for (int i = at + count - 1; i >= at; i--) {
      bytes[i] = (byte) ('0' + rest % 10);
      rest /= 10;
    }
    return this;
  }

  /** A number that is not negative. */
  public Text number(int value) {
    int count = 1;
    for (long limit = 10; value >= limit; limit *= 10) {
      count++;
    }
    return digits(value, count);
  }

  /** A sensor as 17 characters, in the alphabet of vehicle identification numbers. */
  public Text id(long sensor) {
    int at = extend(17);
    bytes[at] = 'W';
    bytes[at + 1] = 'K';
    bytes[at + 2] = 'S';
    bytes[at + 3] = 'T';
    for (int i = 0; i < 13; i++) {
      bytes[at + 4 + i] = (byte) ID_CHARACTERS.charAt(Hash.bits(sensor, 5 * i, 5));
    }
    return this;
  }

  private int extend(int count) {
    int at = length;
    length += count;
    if (length > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * length);
    }
    return at;
  }
}
