package io.gridfold.input;

import io.gridfold.input.export.CsvExport;
import io.gridfold.reading.Rows;
import io.gridfold.reading.Tags;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Divides a {@link CsvExport} into pieces so that an import can tell when a killed node left some
 * out: the rows have an {@link ExportSeal}, and only the last piece ends with a line end. One
 * thread uses it at a time.
 */
public final class CsvStream {
  /** Enough for an import to recognise an export. */
  private static final int FIRST_BYTES = 4096;

  /** Clients and proxies commonly give up after a minute of silence. */
  private static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(20);

  private final ByteArrayOutputStream held = new ByteArrayOutputStream();
  private final ExportSeal.Writer seal;
  private final Tags tags;
  private boolean started;

  /** How much of the header has been sent ahead of the rows. */
  private int sentAhead;

  private final int headerBytes;
  private @Nullable Long sentAtNanos;

  public CsvStream(Tags tags) {
    this.tags = tags;
    seal = new ExportSeal.Writer(tags);
    held.writeBytes(CsvExport.header(tags));
    headerBytes = held.size();
  }

  /** As below, but a search that finds nothing still sends a byte now and then. */
  public byte[] page(Rows rows, long nowNanos) {
    byte[] bytes = page(rows);
    if (bytes.length == 0 && sentAtNanos != null && nowNanos - sentAtNanos > SILENCE_NANOS) {
      bytes = signOfLife();
    }
    if (bytes.length > 0 || sentAtNanos == null) {
      sentAtNanos = nowNanos;
    }
    return bytes;
  }

  /** The rows that are held, or a byte of the header. Only failing those is it an empty line. */
  private byte[] signOfLife() {
    if (started) {
      return new byte[] {'\n'};
    }
    if (held.size() > headerBytes || sentAhead == headerBytes - 2) {
      return start();
    }
    return new byte[] {held.toByteArray()[sentAhead++]};
  }

  private byte[] start() {
    started = true;
    return Arrays.copyOfRange(held.toByteArray(), sentAhead, held.size() - 1);
  }

  /** What to send in place of the rest, if the export fails now. */
  public byte[] brokenEnd() {
    var end = new ByteArrayOutputStream();
    if (!started) {
      end.write(held.toByteArray(), sentAhead, headerBytes - 1 - sentAhead);
    }
    end.writeBytes(CsvExport.brokenEnd());
    return end.toByteArray();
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
    return held.size() > FIRST_BYTES ? start() : new byte[0];
  }

  public byte[] end() {
    if (started) {
      held.reset();
      held.write('\n');
    }
    held.writeBytes(CsvExport.page(seal.end(), tags));
    return Arrays.copyOfRange(held.toByteArray(), started ? 0 : sentAhead, held.size());
  }
}
