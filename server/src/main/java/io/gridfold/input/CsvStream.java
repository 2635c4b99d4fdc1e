package io.gridfold.input;

import io.gridfold.reading.Rows;
import io.gridfold.reading.Tags;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;

/**
 * Divides a {@link CsvExport} into pieces so that an import can tell when a killed node left some
 * out: the rows have an {@link ExportSeal}, and only the last piece ends with a line end. One
 * thread uses it at a time.
 */
public final class CsvStream {
  /** Enough for an import to recognise an export. */
  private static final int FIRST_BYTES = 4096;

  private final ByteArrayOutputStream held = new ByteArrayOutputStream();
  private final ExportSeal.Writer seal = new ExportSeal.Writer();
  private final Tags tags;
  private boolean started;

  public CsvStream(Tags tags) {
    this.tags = tags;
    held.writeBytes(CsvExport.header(tags));
  }

  /** What to send now, which may be nothing. */
  public byte[] page(Rows rows) {
    byte[] page = CsvExport.page(seal.next(rows), tags);
    if (started) {
      if (page.length > 0) {
        System.arraycopy(page, 0, page, 1, page.length - 1);
        page[0] = '\n';
      }
      return page;
    }
    held.writeBytes(page);
    started = held.size() > FIRST_BYTES;
    return started ? Arrays.copyOf(held.toByteArray(), held.size() - 1) : new byte[0];
  }

  public byte[] end() {
    if (started) {
      held.reset();
      held.write('\n');
    }
    held.writeBytes(CsvExport.page(seal.end(), tags));
    return held.toByteArray();
  }
}
