package io.gridfold.input.row;

import java.io.ByteArrayInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.BooleanSupplier;

/**
 * A cursor in an input's bytes, for reading rows of the plainest spelling with no tokenizer. Zeros
 * follow the bytes at hand. No plain row holds one, so readers need not look for the end. One
 * thread uses it.
 */
public final class PlainText {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long ONES = 0x0101010101010101L;
  private static final long TOP_BITS = 0x8080808080808080L;

  /** A longer row is not plain. */
  private static final int MOST_BYTES = 16 << 10;

  /** The furthest that any reader looks ahead of the cursor. */
  private static final int PADDING = 32;

  public final byte[] bytes;
  public int at;
  private final InputStream in;
  private int limit;
  private boolean ended;

  /** Reads a stream, which may be longer than expected. */
  public PlainText(InputStream in, int expectedBytes) {
    this.in = in;
    bytes = new byte[Math.min(expectedBytes, MOST_BYTES) + 1 + PADDING];
  }

  /**
   * Lets a reader take the next row, and again with more bytes if it ran out of them. If it fails,
   * the cursor stays before the row.
   */
  public boolean take(BooleanSupplier reader) throws IOException {
    return take(reader, false);
  }

  /** The same for a row that is one line. A live input's last whole one does not wait for more. */
  public boolean takeLine(BooleanSupplier reader) throws IOException {
    return take(reader, true);
  }

  private boolean take(BooleanSupplier reader, boolean isLine) throws IOException {
    while (true) {
      int start = at;
      if (reader.getAsBoolean()) {
        return true;
      }

      boolean ranOut = at + 1 >= limit && !(isLine && start < limit && bytes[limit - 1] == '\n');
      at = start;
      if (!ranOut || !fill()) {
        return false;
      }
    }
  }

  /** Passes a line of any length that ends in LF, CRLF or CR, or with the input. */
  public void skipLine() throws IOException {
    while (hasMore() && !skip('\n')) {
      if (bytes[at++] == '\r') {
        if (hasMore()) {
          skip('\n');
        }
        return;
      }
    }
  }

  public boolean hasMore() throws IOException {
    return at < limit || (fill() && at < limit);
  }

  /** Says whether it has read more bytes, or learned that there are none. */
  private boolean fill() throws IOException {
    int room = bytes.length - PADDING - (limit - at);
    if (ended || room == 0) {
      return false;
    }
    System.arraycopy(bytes, at, bytes, 0, limit - at);
    limit -= at;
    at = 0;
    int read = in.read(bytes, limit, room);
    ended = read < 0;
    limit += Math.max(0, read);
    Arrays.fill(bytes, limit, limit + PADDING, (byte) 0);
    return true;
  }

  /** All from the cursor on, after a lead-in that stands for what has been taken. */
  public InputStream rest(String leadIn) {
    return new SequenceInputStream(
        new ByteArrayInputStream(leadIn.getBytes(StandardCharsets.US_ASCII)),
        new SequenceInputStream(
            new ByteArrayInputStream(bytes, at, limit - at),
            new FilterInputStream(in) {
              // The input stays open, though a sequence closes each part that it has read.
              @Override
              public void close() {}
            }));
  }

  /** Reads as a stream does, but no further than just after the next such byte. */
  public int copyThrough(char last, byte[] into, int offset, int length) throws IOException {
    if (!hasMore()) {
      return -1;
    }
    int from = at;
    int until = from + Math.min(length, limit - from);
    while (at < until && bytes[at] != last) {
      at++;
    }
    at = Math.min(at + 1, until);
    System.arraycopy(bytes, from, into, offset, at - from);
    return at - from;
  }

  public boolean skip(char c) {
    if (bytes[at] != c) {
      return false;
    }
    at++;
    return true;
  }

  public boolean skipLineEnd() {
    return skip('\r') ? skip('\n') : skip('\n') || (ended && at == limit);
  }

  /** Passes printable ASCII, up to a quote, a backslash or this separator. */
  public void skipText(char separator) {
    for (int from = at; ; from += Long.BYTES) {
      long word = word(from);
      long zeroed =
          ((word ^ ('"' * ONES)) - ONES)
              | ((word ^ ('\\' * ONES)) - ONES)
              | ((word ^ (separator * ONES)) - ONES);
      // A borrow may spoil the bytes after the first that is flagged, but none before it.
      long stops = (word | (word - ' ' * ONES) | zeroed) & TOP_BITS;
      if (stops != 0) {
        at = from + (Long.numberOfTrailingZeros(stops) >>> 3);
        return;
      }
    }
  }

  /** As {@link #skipText}, up to a space, a comma or an equals sign. Says whether it passed any. */
  public boolean skipName() {
    int from = at;
    long stops;
    do {
      long word = word(at);
      long zeroed =
          ((word ^ (',' * ONES)) - ONES)
              | ((word ^ ('=' * ONES)) - ONES)
              | ((word ^ ('\\' * ONES)) - ONES);
      stops = (word | (word - '#' * ONES) | zeroed) & TOP_BITS;
      at += Long.numberOfTrailingZeros(stops) >>> 3;
    } while (stops == 0);
    return at > from;
  }

  /** As {@link #skipName}, and over escapes and bytes beyond ASCII too. */
  public boolean skipEscapedName() {
    int from = at;
    for (skipName(); bytes[at] < 0 || (bytes[at] == '\\' && isEscaped(bytes[at + 1])); skipName()) {
      at += bytes[at] < 0 ? 1 : 2;
    }
    return at > from;
  }

  /** Passes up to eight digits, and returns how many. */
  int skipDigits() {
    int count = countDigits(word(at));
    at += count;
    return count;
  }

  /** How many of a word's first bytes are digits. */
  static int countDigits(long word) {
    long stops = (word | (word - '0' * ONES) | (word + (0x7F - '9') * ONES)) & TOP_BITS;
    return Long.numberOfTrailingZeros(stops) >>> 3;
  }

  /**
   * The number of a word's first one to eight digits, with zeros after them up to a width of at
   * most eight.
   */
  static long digits(long word, int count, int width) {
    long number = (word & (0x0F * ONES)) << (64 - 8 * count) >>> (8 * (width - count));
    number = ((number * (1 + (10 << 8))) >>> 8) & 0x00FF00FF00FF00FFL;
    number = ((number * (1 + (100 << 16))) >>> 16) & 0x0000FFFF0000FFFFL;
    return (number * (1 + (10_000L << 32))) >>> 32;
  }

  long word(int from) {
    return (long) WORD.get(bytes, from);
  }

  /** Whether a backslash before this byte, outside the quotes of line protocol, is an escape. */
  public static boolean isEscaped(int c) {
    return c == ' ' || c == ',' || c == '=';
  }
}
