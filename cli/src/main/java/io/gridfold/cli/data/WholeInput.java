package io.gridfold.cli.data;

import io.gridfold.input.export.ExportStart;
import java.io.BufferedInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;

/**
 * Fails at the end of an export that broke off, before its last row is read, even where bad rows
 * are skipped. A whole export ends in a line end, but people's files often do not. So only input
 * that starts exactly as an export does is held to that. One thread uses it.
 */
final class WholeInput extends FilterInputStream {

  private static final Pattern NDJSON_EXPORT = Pattern.compile("\\{\"sensor\":\"");

  /** Less than this leaves a node in one piece, and is as likely to be typed by hand. */
  private static final int TELLING_CHARS = 1000;

  private final boolean piped;
  private final boolean isLong;
  private final boolean csv;
  private final boolean ndjson;
  private int last = -1;

  /**
   * Watches an input.
   *
   * @param onlyTags whether any further columns are known to be tags, as an export's are
   */
  WholeInput(BufferedInputStream in, boolean piped, boolean onlyTags) throws IOException {
    super(in);
    this.piped = piped;
    String head = head(in);
    isLong = head.length() >= TELLING_CHARS;
    csv = onlyTags && ExportStart.isCsv(Sources.head(in));
    ndjson = NDJSON_EXPORT.matcher(head).lookingAt();
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    int read = in.read(into, offset, length);
    if (read > 0) {
      last = Byte.toUnsignedInt(into[offset + read - 1]);
    } else if (read < 0) {
      checkEnd();
    }
    return read;
  }

  /** Whether what has been read so far has no last line end. */
  boolean endsInLine() {
    return last != '\n' && last != '\r';
  }

  private void checkEnd() throws IOException {
    if (last < 0 && piped) {
      throw new IOException("it is empty, so the command that feeds it may have failed");
    }
    if ((csv && ((piped && isLong) ? endsInLine() : last == ','))
        || (ndjson && last > ' ' && last != '}')) {
      throw brokenOff();
    }
  }

  /** Whether it starts as a CSV export does, and its last value may have lost digits. */
  boolean mayBeCut() {
    return csv && endsInLine();
  }

  static IOException brokenOff() {
    return new IOException(
        "it ends in the middle of a line, as an export does that broke off. Export it again, or"
            + " end its last line if it is whole");
  }

  private static String head(BufferedInputStream in) throws IOException {
    return new String(Sources.head(in), StandardCharsets.ISO_8859_1);
  }
}
