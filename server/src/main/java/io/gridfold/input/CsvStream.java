package io.gridfold.input;

import io.gridfold.reading.Rows;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;

/**
 * Divides a {@link CsvExport} into pieces so that {@link ExportPipe} can tell when some are
 * missing: the first is long enough to be recognised, and only the last ends with a line end. One
 * thread uses it at a time.
 */
public final class CsvStream {
  private final ByteArrayOutputStream held = new ByteArrayOutputStream();
  private boolean started;

  public CsvStream() {
    held.writeBytes(CsvExport.header());
  }

  /** What to send now, which may be nothing. */
  public byte[] page(Rows rows) {
    byte[] page = CsvExport.page(rows);
    if (started) {
      if (page.length > 0) {
        System.arraycopy(page, 0, page, 1, page.length - 1);
        page[0] = '\n';
      }
      return page;
    }
    held.writeBytes(page);
    started = held.size() > ExportPipe.HEAD_BYTES;
    return started ? Arrays.copyOf(held.toByteArray(), held.size() - 1) : new byte[0];
  }

  public byte[] end() {
    return started ? new byte[] {'\n'} : held.toByteArray();
  }
}
