package io.gridfold.input;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads one CSV input twice: its top to learn the layout, then its rows. FastCSV takes over at the
 * first row that is not plain. One thread uses it.
 */
final class CsvInput {
  /** Room for the longest line and FastCSV's read-ahead. */
  private static final int BUFFER_CHARS = Input.MAX_LINE_CHARS + 16_384;

  /** The top and one more line, at four bytes a character. */
  private static final int REREAD_BYTES = 8 * BUFFER_CHARS;

  private final InputOptions options;
  private final LongSupplier clockMillis;
  private final Batches batches;
  private final CsvTop top;
  private final WrappedHeader topLines;

  /** How much lower FastCSV's line numbers are than the input's. */
  private long linesLeftOut;

  private long plainRows;

  CsvInput(InputOptions options, LongSupplier clockMillis, Batches batches) {
    this.options = options;
    this.clockMillis = clockMillis;
    this.batches = batches;
    top = new CsvTop(options);
    topLines = new WrappedHeader(top, options);
  }

  /** For a small input with no byte-order mark, which then needs no stream buffers. */
  void read(byte[] bytes) throws IOException {
    String all = new String(bytes, StandardCharsets.UTF_8);
    for (Iterator<String> lines = all.lines().iterator(); lines.hasNext(); ) {
      if (topLines.take(lines.next())) {
        break;
      }
    }
    topLines.end();
    if (readPlainRows(new ByteArrayInputStream(bytes), bytes.length) instanceof InputStream rest) {
      String text = new String(rest.readAllBytes(), StandardCharsets.UTF_8);
      readRows(1, (builder, rows) -> builder.build(rows, text));
    }
  }

  void read(InputStream stream) throws IOException {
    var in = new BufferedInputStream(stream);
    try {
      in.mark(REREAD_BYTES);
      boolean marked = mayStartMark((byte) in.read());
      in.reset();
      readTop(in);
      topLines.end();
      in.reset();
      in.mark(0);
      if (marked) {
        readRows(top.linesAboveRows(), (builder, rows) -> builder.build(rows, in));
      } else if (readPlainRows(in, Integer.MAX_VALUE) instanceof InputStream rest) {
        readRows(1, (builder, rows) -> builder.build(rows, rest));
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** Whether a byte-order mark may start with this byte. */
  static boolean mayStartMark(byte first) {
    return first <= 0;
  }

  /** Returns the other rows, if there are any, below one empty line. */
  private @Nullable InputStream readPlainRows(InputStream in, int expectedBytes)
      throws IOException {
    CsvLayout layout = top.layout();
    if (layout == null) {
      return null;
    }
    var text = new PlainText(in, expectedBytes);
    for (int line = 0; line < top.linesAboveRows(); line++) {
      text.skipLine();
    }
    linesLeftOut = top.linesAboveRows() - 1L;
    if (PlainRow.suits(options, layout.likelyMark())) {
      var row = new PlainRow(text, options, layout.likelyMark(), clockMillis, batches);
      plainRows = new PlainCsv(text, row, layout).read();
      linesLeftOut += plainRows;
    }
    return text.hasMore() ? text.rest("\n") : null;
  }

  private void readTop(InputStream in) throws IOException {
    try {
      builder().ofCsvRecord(in).skipLines(topLines::take, Integer.MAX_VALUE);
    } catch (CsvParseException e) {
      if (!(e.getCause() instanceof EOFException)) {
        throw new BadInputException(
            InputFormat.CSV,
            topLines.lines() + 1,
            Input.LINE_TOO_LONG + ". " + Input.LOST_LINE_ENDS);
      }
      // A gzip stream that is cut short ends with the same exception, and now throws it again.
      in.readNBytes(1);
    }
  }

  private void readRows(
      int linesAbove, BiFunction<CsvReader.CsvReaderBuilder, CsvRows, CsvReader<CsvRows>> open) {
    CsvLayout layout = top.layout();
    if (layout == null) {
      return;
    }
    if (layout.separator() == ',') {
      batches.doubts.presumePoint();
    }
    var draft = new RowDraft(options, layout.likelyMark(), clockMillis, batches);
    var gluedRows = new GluedRows(layout);
    if (plainRows > 0) {
      gluedRows.onGoodRow(layout.fields().length);
    }
    var rows = new CsvRows(layout, options, draft, gluedRows, linesLeftOut, top.linesAboveRows());
    CsvReader<CsvRows> reader =
        open.apply(
            builder()
                .fieldSeparator(layout.separator())
                .trimWhitespacesAroundQuotes(layout.padded()),
            rows);
    reader.skipLines(linesAbove);
    try {
      for (CsvRows row : reader) {
        row.endRow();
        batches.handOnIfFull();
      }
    } catch (CsvParseException e) {
      // Past a broken quote nobody can tell where rows start, so on_error=skip cannot go on.
      throw new BadInputException(InputFormat.CSV, rows.line(), reason(e));
    }
  }

  private static String reason(CsvParseException e) {
    if (e.getCause() instanceof BadInputException cause) {
      return cause.reason();
    }
    if (e.getCause() != null) {
      throw e;
    }
    return String.valueOf(e.getMessage()).contains("buffer size")
        ? Input.LINE_TOO_LONG + ", or a quote is never closed"
        : "a quote is never closed, or has text after it; write a quote inside a quoted cell twice."
            + " An export that broke off ends this way";
  }

  private static CsvReader.CsvReaderBuilder builder() {
    return CsvReader.builder()
        .detectBomHeader(true)
        .maxBufferSize(BUFFER_CHARS)
        .allowUnclosedQuote(false)
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE);
  }
}
