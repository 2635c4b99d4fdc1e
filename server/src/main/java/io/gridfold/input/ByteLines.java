package io.gridfold.input;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;

/** Splits NDJSON into lines of bounded length, without decoding them. One thread uses it. */
final class ByteLines {
  private final InputStream in;
  private byte[] buffer;
  private int limit;
  private int start;
  private int end = -1;
  private long number;

  ByteLines(InputStream in) throws IOException {
    this.in = in;
    buffer = new byte[Math.clamp(in.available() + 1L, 256, 65_536)];
  }

  /** Moves to the next line, if there is one. */
  boolean next() throws IOException {
    start = end + 1;
    number++;
    if (start > limit) {
      return false;
    }
    for (end = start; end < limit || fill(); end++) {
      if (buffer[end] == '\n') {
        return true;
      }
    }
    return end > start;
  }

  private boolean fill() throws IOException {
    limit -= start;
    if (limit > Input.MAX_LINE_CHARS) {
      throw new BadInputException(InputFormat.NDJSON, number, Input.LINE_TOO_LONG);
    }
    if (start > 0) {
      System.arraycopy(buffer, start, buffer, 0, limit);
    } else if (limit == buffer.length) {
      buffer = Arrays.copyOf(buffer, Math.min(2 * limit, Input.MAX_LINE_CHARS + 1));
    }
    start = 0;
    end = limit;
    int read = in.read(buffer, limit, buffer.length - limit);
    limit += Math.max(read, 0);
    return read > 0;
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
