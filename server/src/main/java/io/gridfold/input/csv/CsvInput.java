package io.gridfold.input.csv;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import io.gridfold.input.export.CsvExport;
import io.gridfold.input.row.Batches;
import io.gridfold.input.row.InputFormat;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.row.PlainRow;
import io.gridfold.input.row.PlainText;
import io.gridfold.input.row.RowDraft;
import io.gridfold.input.text.BadInputException;
import io.gridfold.input.text.InputLimits;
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
public final class CsvInput {
  /** Room for the longest line and FastCSV's read-ahead. */
  private static final int BUFFER_CHARS = InputLimits.MAX_LINE_CHARS + 16_384;

  /** The top and one more line, at four bytes a character. */
  private static final int REREAD_BYTES = 8 * BUFFER_CHARS;

  /** FastCSV needs some quote, and Unicode keeps this code out of all text. */
  private static final char NO_QUOTE = '\uffff';

  private final InputOptions options;
  private final LongSupplier clockMillis;
  private final Batches batches;
  private final CsvTop top;
  private int linesAboveRows;
  private long plainRows;

  /** How much lower FastCSV's line numbers are than the input's. */
  private long linesLeftOut;

  public CsvInput(InputOptions options, LongSupplier clockMillis, Batches batches) {
    this.options = options;
    this.clockMillis = clockMillis;
    this.batches = batches;
    top = new CsvTop(options);
  }

  /** For a small input with no byte-order mark, which then needs no stream buffers. */
  public void read(byte[] bytes) throws IOException {
    String all = new String(bytes, StandardCharsets.UTF_8);
    for (Iterator<String> lines = all.lines().iterator(); lines.hasNext(); ) {
      if (top.take(lines.next())) {
        break;
      }
    }
    if (endTop() instanceof CsvLayout layout
        && readPlainRows(layout, new ByteArrayInputStream(bytes), bytes.length)
            instanceof InputStream rest) {
      String text = new String(rest.readAllBytes(), StandardCharsets.UTF_8);
      readRows(layout, 1, (builder, rows) -> builder.build(rows, text));
    }
  }

  public void read(InputStream stream) throws IOException {
    var in =
        new BufferedInputStream(
            options.splitsAtBlanks ? new BlankRuns(stream, options.hasQuotes) : stream);
    try {
      in.mark(REREAD_BYTES);
      boolean marked = mayStartMark((byte) in.read());
      in.reset();
      if (!takeUsualHeader(in)) {
        readTop(in);
      }
      in.reset();
      in.mark(0);
      if (!(endTop() instanceof CsvLayout layout)) {
        return;
      }
      if (marked) {
        readRows(layout, linesAboveRows, (builder, rows) -> builder.build(rows, in));
      } else if (readPlainRows(layout, in, Integer.MAX_VALUE) instanceof InputStream rest) {
        readRows(layout, 1, (builder, rows) -> builder.build(rows, rest));
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** Whether a byte-order mark may start with this byte. */
  public static boolean mayStartMark(byte first) {
    return first <= 0;
  }

  private @Nullable CsvLayout endTop() {
    batches.noteWaiting(0, 0);
    CsvTop.Start start = top.end();
    linesAboveRows = start.linesAboveRows();
    batches.passOver(start.passedOver());
    batches.hasColumns = start.layout() != null;
    return start.layout();
  }

  /** Returns the other rows, if there are any, below one empty line. */
  private @Nullable InputStream readPlainRows(CsvLayout layout, InputStream in, int expectedBytes)
      throws IOException {
    var text = new PlainText(in, expectedBytes);
    for (int line = 0; line < linesAboveRows; line++) {
      text.skipLine();
    }
    linesLeftOut = linesAboveRows - 1L;
    if (PlainRow.suits(options, layout.likelyMark()) && options.hasQuotes) {
      var row = new PlainRow(text, options, layout.likelyMark(), clockMillis, batches);
      plainRows = new PlainCsv(text, row, layout, options).read();
      linesLeftOut += plainRows;
    }
    return text.hasMore() ? text.rest("\n") : null;
  }

  /** It spares most requests a tokenizer and its buffers. */
  private boolean takeUsualHeader(InputStream in) throws IOException {
    if (!options.expectsUsualHeader()) {
      return false;
    }
    var start =
        new String(in.readNBytes(CsvExport.HEADER.length() + 1), StandardCharsets.ISO_8859_1);
    in.reset();
    return (start.equals(CsvExport.HEADER + "\n") || start.equals(CsvExport.HEADER + "\r"))
        && top.take(CsvExport.HEADER);
  }

  private void readTop(InputStream in) throws IOException {
    try {
      builder().ofCsvRecord(in).skipLines(this::takeTopLine, Integer.MAX_VALUE);
    } catch (CsvParseException e) {
      if (!(e.getCause() instanceof EOFException)) {
        throw InputFormat.CSV.fault(
            top.linesTaken() + 1, InputLimits.LINE_TOO_LONG + ". " + InputLimits.LOST_LINE_ENDS);
      }
      // A gzip stream that is cut short ends with the same exception, and now throws it again.
      in.readNBytes(1);
    }
  }

  private boolean takeTopLine(String line) {
    batches.noteWaiting(top.linesTaken() + 1, 0);
    return top.take(line);
  }

  private void readRows(
      CsvLayout layout,
      int linesAbove,
      BiFunction<CsvReader.CsvReaderBuilder, CsvRows, CsvReader<CsvRows>> open) {
    if (layout.separator() == ',') {
      batches.doubts.presumePoint();
    }
    var draft = new RowDraft(options, layout.likelyMark(), clockMillis, batches);
    var comments = new LaterComments(batches);
    var rows =
        new CsvRows(layout, options, draft, comments, linesLeftOut, linesAboveRows, plainRows > 0);
    CsvReader<CsvRows> reader =
        open.apply(
            builder()
                .fieldSeparator(layout.separator())
                .quoteCharacter(options.hasQuotes ? '"' : NO_QUOTE)
                .trimWhitespacesAroundQuotes(layout.padded()),
            rows);
    reader.skipLines(linesAbove);
    try {
      for (CsvRows row : reader) {
        row.endRow();
        batches.handOnIfFull();
      }
    } catch (CsvParseException e) {
      comments.reject();
      // Past a broken quote nobody can tell where rows start, so on_error=skip cannot go on.
      throw InputFormat.CSV.fault(rows.line(), reason(e) + rows.titleHint());
    }
    comments.reject();
  }

  private static String reason(CsvParseException e) {
    if (e.getCause() instanceof BadInputException cause) {
      return cause.reason();
    }
    if (e.getCause() != null) {
      throw e;
    }
    return String.valueOf(e.getMessage()).contains("buffer size")
        ? InputLimits.LINE_TOO_LONG + ", or a quote is never closed"
        : CsvLines.BROKEN_QUOTE + ". An export that broke off ends this way";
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
