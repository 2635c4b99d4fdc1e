package io.gridfold.input;

import java.io.ByteArrayOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;

/**
 * An export on its way to a pipe, in any text format. It holds back the unfinished line, so that no
 * number is ever cut short. End it with {@link #finish} or {@link #breakOff}. One thread uses it.
 */
public final class ExportOutput extends FilterOutputStream {
  /** From the last line end on. */
  private final ByteArrayOutputStream held = new ByteArrayOutputStream();

  public ExportOutput(OutputStream out) {
    super(out);
  }

  @Override
  public void write(int oneByte) throws IOException {
    write(new byte[] {(byte) oneByte}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    int lineEnd = offset + length - 1;
    while (lineEnd >= offset && bytes[lineEnd] != '\n') {
      lineEnd--;
    }
    if (lineEnd >= offset) {
      release();
      out.write(bytes, offset, lineEnd - offset);
    }
    int from = Math.max(lineEnd, offset);
    held.write(bytes, from, offset + length - from);
  }

  /** Ends a whole export, and leaves the stream open. */
  public void finish() throws IOException {
    release();
    out.flush();
  }

  /** Ends a failed export with a line that no import passes over, and leaves the stream open. */
  public void breakOff() throws IOException {
    held.reset();
    out.write(CsvExport.brokenEnd());
    out.flush();
  }

  private void release() throws IOException {
    held.writeTo(out);
    held.reset();
  }
}
