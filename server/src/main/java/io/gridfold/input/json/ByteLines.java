package io.gridfold.input.json;

import io.gridfold.input.row.InputFormat;
import io.gridfold.input.text.InputLimits;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Splits NDJSON into lines of bounded length, without decoding them. One thread uses it. */
final class ByteLines {
  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xef, (byte) 0xbb, (byte) 0xbf};

  private final InputStream in;
  private byte[] buffer;
  private int limit;
  private int start;
  private int end = -1;
  private long number;
  private boolean afterReturn;
  private boolean tooLong;

  ByteLines(InputStream in, int bufferBytes, long linesBefore) {
    this.in = in;
    buffer = new byte[bufferBytes];
    number = linesBefore;
  }

  /** Moves to the next line, if there is one. Lines end in LF, CRLF or CR. */
  boolean next() throws IOException {
    start = end + 1;
    number++;
    if (start > limit) {
      return false;
    }
    for (end = start; end < limit || fill(); end++) {
      if (afterReturn && end == start && buffer[end] == '\n') {
        afterReturn = false;
        start++;
      } else if (buffer[end] == '\n' || buffer[end] == '\r') {
        afterReturn = buffer[end] == '\r';
        return true;
      }
    }
    return end > start;
  }

  private boolean fill() throws IOException {
    tooLong = limit - start > InputLimits.MAX_LINE_CHARS;
    if (tooLong) {
      throw InputFormat.NDJSON.fault(number, InputLimits.LINE_TOO_LONG);
    }
    limit -= start;
    if (start > 0) {
      System.arraycopy(buffer, start, buffer, 0, limit);
    } else if (limit == buffer.length) {
      buffer = Arrays.copyOf(buffer, Math.min(2 * limit, InputLimits.MAX_LINE_CHARS + 1));
    }
    start = 0;
    end = limit;
    int read = in.read(buffer, limit, buffer.length - limit);
    limit += Math.max(read, 0);
    return read > 0;
  }

  /** Leaves out what the line has before the first such byte, if it has one. */
  void skipTo(char first) {
    for (int at = start; at < end; at++) {
      if (buffer[at] == first) {
        start = at;
        return;
      }
    }
  }

  /** Whether that is why {@link #next} has failed. */
  boolean isTooLong() {
    return tooLong;
  }

  /** The input from this line's start on. No line may be read after this. */
  InputStream rest() {
    return new SequenceInputStream(new ByteArrayInputStream(buffer, start, limit - start), in);
  }

  boolean contains(String ascii) {
    return new String(buffer, start, length(), StandardCharsets.ISO_8859_1).contains(ascii);
  }

  /** The line's first byte after a UTF-8 byte-order mark and blanks, or -1 if it has none. */
  int firstVisible() {
    boolean marked =
        length() >= 3 && Arrays.equals(buffer, start, start + 3, BYTE_ORDER_MARK, 0, 3);
    for (int at = marked ? start + 3 : start; at < end; at++) {
      if (buffer[at] != ' ' && buffer[at] != '\t') {
        return Byte.toUnsignedInt(buffer[at]);
      }
    }
    return -1;
  }

  boolean startsWith(String ascii) {
    return length() >= ascii.length()
        && buffer[start] == ascii.charAt(0)
        && new String(buffer, start, ascii.length(), StandardCharsets.ISO_8859_1).equals(ascii);
  }

  byte[] buffer() {
    return buffer;
  }

  int start() {
    return start;
  }

  int length() {
    return end - start;
  }

  long number() {
    return number;
  }
}
