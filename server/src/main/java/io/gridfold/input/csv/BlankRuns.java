package io.gridfold.input.csv;

import io.gridfold.input.text.BulkStream;
import java.io.IOException;
import java.io.InputStream;

/**
 * Turns columns that blanks set apart into CSV: each run of them between two cells becomes one tab.
 * Blanks in quotes stay, and so do those after a line's leading {@code #}. One thread uses it.
 */
final class BlankRuns extends BulkStream {
  private final InputStream in;
  private final boolean hasQuotes;
  private boolean quoted;
  private boolean inLine;
  private boolean inRun;

  private final byte[] bytes = new byte[8192];
  private int at;
  private int limit;
  private boolean afterHash;

  BlankRuns(InputStream in, boolean hasQuotes) {
    this.in = in;
    this.hasQuotes = hasQuotes;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    int size = 0;
    while (size < length) {
      if (at == limit) {
        int read = size > 0 ? -1 : in.read(bytes);
        if (read < 0) {
          return size > 0 ? size : -1;
        }
        at = 0;
        limit = read;
      } else if (!quoted && !afterHash && (bytes[at] == ' ' || bytes[at] == '\t')) {
        inRun = inLine;
        at++;
      } else if (inRun && bytes[at] != '\n' && bytes[at] != '\r') {
        inRun = false;
        into[offset + size++] = '\t';
      } else {
        into[offset + size++] = take();
      }
    }
    return size;
  }

  private byte take() {
    byte c = bytes[at++];
    afterHash = inLine ? afterHash && c == ' ' : c == '#';
    inLine = c != '\n' && c != '\r';
    inRun = false;
    quoted ^= hasQuotes && c == '"';
    return c;
  }
}
