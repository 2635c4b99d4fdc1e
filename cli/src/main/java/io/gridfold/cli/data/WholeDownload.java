package io.gridfold.cli.data;

import io.gridfold.input.ExportSeal;
import io.gridfold.input.Input;
import io.gridfold.input.InputFormat;
import io.gridfold.input.InputOptions;
import io.gridfold.input.StoredReadings;
import java.io.ByteArrayOutputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;

/**
 * Fails at the end of a node's export that is only a part. A proxy may close its connection as if
 * all had come, so HTTP's framing does not prove it. The {@link ExportSeal} needs only the first
 * rows and the last. One thread uses it.
 */
final class WholeDownload extends FilterInputStream {
  private final ByteArrayOutputStream firstLines = new ByteArrayOutputStream();
  private ByteArrayOutputStream lastLine = new ByteArrayOutputStream();
  private ByteArrayOutputStream openLine = new ByteArrayOutputStream();
  private long lines;
  private boolean quoted;

  WholeDownload(InputStream csv) {
    super(csv);
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    int read = in.read(into, offset, length);
    if (read < 0) {
      requireWhole();
      return read;
    }
    int from = offset;
    for (int at = offset; at < offset + read; at++) {
      quoted ^= into[at] == '"';
      if (into[at] == '\n' && !quoted) {
        openLine.write(into, from, at + 1 - from);
        endLine();
        from = at + 1;
      }
    }
    openLine.write(into, from, offset + read - from);
    return read;
  }

  private void endLine() throws IOException {
    ByteArrayOutputStream line = openLine;
    // An empty line only keeps the connection alive.
    if (line.size() > 1) {
      if (lines++ <= ExportSeal.SEALING_ROWS) {
        line.writeTo(firstLines);
      } else {
        openLine = lastLine;
        lastLine = line;
      }
    }
    openLine.reset();
  }

  private void requireWhole() throws IOException {
    if (lines == 0 || openLine.size() > 0 || lacksItsLastRow()) {
      throw new IOException(
          "the export broke off, though a proxy has passed it on as whole. Export it again");
    }
  }

  private boolean lacksItsLastRow() throws IOException {
    var ends = new ByteArrayOutputStream();
    firstLines.writeTo(ends);
    lastLine.writeTo(ends);
    var options = InputOptions.DEFAULTS.forFieldsOnly(InputFormat.CSV);
    var seal = new ExportSeal.Reader();
    seal.add(
        Input.parse(InputFormat.CSV, options, ends.toByteArray(), StoredReadings.CLOCK_MILLIS)
            .rows());
    return seal.isOpen();
  }
}
