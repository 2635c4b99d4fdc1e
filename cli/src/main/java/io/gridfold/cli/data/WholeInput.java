package io.gridfold.cli.data;

import io.gridfold.input.export.ExportStart;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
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

  private final boolean csv;
  private final boolean ndjson;
  private int last = -1;
  private long size;

  /**
   * Watches an input.
   *
   * @param onlyTags whether any further columns are known to be tags, as an export's are
   */
  WholeInput(InputStream in, byte[] head, boolean piped, boolean onlyTags) {
    super(in);
    this.piped = piped;
    csv = onlyTags && ExportStart.isCsv(head);
    ndjson = NDJSON_EXPORT.matcher(new String(head, StandardCharsets.ISO_8859_1)).lookingAt();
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
      size += read;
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
    if ((csv && ((piped && size >= TELLING_CHARS) ? endsInLine() : last == ','))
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
}
