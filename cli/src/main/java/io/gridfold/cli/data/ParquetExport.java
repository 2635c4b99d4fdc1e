package io.gridfold.cli.data;

import io.gridfold.cli.parquet.ParquetOutput;
import io.gridfold.input.export.BackupReader;
import io.gridfold.input.text.BadInputException;
import io.gridfold.reading.Rows;
import io.gridfold.reading.Tags;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;

/** Converts a node's export with {@code format=pages} to Parquet. */
final class ParquetExport {
  /** Pages wait while a group of rows is compressed, in about a thirtieth of the heap. */
  private static final int HEAP_BYTES_A_PAGE = 64 << 20;

  private static final int MOST_WAITING_PAGES = 32;

  private ParquetExport() {}

  static void write(InputStream in, OutputStream out) throws IOException {
    try {
      write(BackupReader.ofPart(in), out);
    } catch (BadInputException e) {
      throw new IOException("the download broke off, or was changed on its way", e);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private static void write(BackupReader pages, OutputStream out) throws IOException {
    Tags tags = pages.catalog().datasets().getFirst().tags();
    long room = Runtime.getRuntime().maxMemory() / HEAP_BYTES_A_PAGE;
    try (var parquet = new ParquetOutput(out, pages.catalog().cut(), tags);
        var encoder = Pipeline.inOrder(Math.clamp(room, 1, MOST_WAITING_PAGES))) {
      try {
        pages.forEachPage(page -> encoder.submit(() -> encode(page.rows(), parquet)));
      } finally {
        // The file must not be closed under a page that is being written.
        encoder.await();
      }
      parquet.finish();
    }
  }

  private static void encode(Rows rows, ParquetOutput parquet) {
    try {
      if (rows.size() > 0) {
        parquet.write(rows);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
