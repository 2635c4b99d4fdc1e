package io.gridfold.input.csv;

import de.siegmar.fastcsv.reader.CsvCallbackHandler;
import de.siegmar.fastcsv.reader.RecordType;
import io.gridfold.input.export.CsvExport;
import io.gridfold.input.row.Field;
import io.gridfold.input.row.InputFormat;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.row.RowDraft;
import io.gridfold.input.text.BadInputException;
import io.gridfold.input.text.Blanks;
import io.gridfold.input.text.InputLimits;
import java.util.List;

/** Takes FastCSV's cells straight from its buffer into a {@link RowDraft}. One thread uses it. */
final class CsvRows extends CsvCallbackHandler<CsvRows> {
  private static final char BYTE_ORDER_MARK = '\ufeff';

  /** An export shows that an odd sensor is meant by quoting it and its time, and nothing else. */
  private static final int EXPORTS_QUOTED_CELLS = 2;

  private final CsvLayout layout;
  private final InputOptions options;
  private final int heldFields;
  private final RowDraft draft;
  private final RowWidth width;
  private final WideLines wideLines;
  private final LaterHeader laterHeader;
  private final LaterComments comments;
  private final SensorCell sensor;
  private final long linesLeftOut;
  private final long firstLine;
  private long line;
  private int cells;
  private int filledCells;
  private int quotedCells;
  private int lastQuotedCell;
  private int chars;

  /** The record's first character, which is a quote if its first cell is quoted or empty. */
  private char firstChar;

  private boolean hasBareCell;

  CsvRows(
      CsvLayout layout,
      InputOptions options,
      RowDraft draft,
      LaterComments comments,
      long linesLeftOut,
      long linesAboveRows,
      boolean hasPlainRows) {
    this.layout = layout;
    this.options = options;
    this.draft = draft;
    this.comments = comments;
    this.linesLeftOut = linesLeftOut;
    firstLine = linesAboveRows + 1;
    width = new RowWidth(layout, options);
    width.isShown = hasPlainRows;

    wideLines = new WideLines(layout);
    sensor = new SensorCell(layout, options, draft);
    heldFields = layout.held();
    laterHeader = new LaterHeader(layout, options, linesAboveRows);
  }

  /** Where the latest record starts. */
  long line() {
    return line;
  }

  @Override
  protected void beginRecord(long startingLine) {
    line = linesLeftOut + startingLine;
    laterHeader.beginRow();
    cells = 0;
    filledCells = 0;
    chars = 0;
    quotedCells = 0;
    hasBareCell = false;
    sensor.beginRow();
    wideLines.beginRecord();
  }

  @Override
  protected void addField(char[] text, int from, int length, boolean quoted) {
    int column = cells++;
    int fields = column < layout.fields().length ? layout.fields()[column] : 0;
    chars += length + 1;
    if (chars > InputLimits.MAX_LINE_CHARS + 1) {
      throw new BadInputException(InputLimits.LINE_TOO_LONG);
    }
    int until = from + length;
    boolean plain = !quoted && length > 0 && isPlain(text[from]) && isPlain(text[until - 1]);
    if (plain && Integer.bitCount(fields) == 1 && !Field.first(fields).isOfSensor()) {
      filledCells = cells;
      hasBareCell = true;
      draft.setTrimmed(Field.first(fields), text, from, until);
      endCell(fields, text, from, until, false);
    } else if (column == 0 && !quoted && length > 0 && text[from] == BYTE_ORDER_MARK) {
      addMarkedCell(fields, text, from + 1, length - 1);
    } else {
      addCell(fields, text, from, until, quoted);
    }
  }

  /** Neither a blank, a guard nor a byte-order mark. */
  private static boolean isPlain(char c) {
    return c > '\'' && c < 0x80;
  }

  private void addCell(int fields, char[] text, int from, int until, boolean quoted) {
    if (quoted) {
      quotedCells++;
      lastQuotedCell = cells;
      wideLines.addQuoted(cells, text, from, until);
    }
    int first = Blanks.skip(text, from, until);
    if (first < until) {
      filledCells = cells;
      hasBareCell |= !quoted;
    }
    boolean trim = layout.padded() && !quoted;
    setFields(
        fields, text, trim ? first : from, trim ? Blanks.drop(text, first, until) : until, quoted);
    endCell(fields, text, from, until, quoted);
  }

  private void endCell(int fields, char[] text, int from, int until, boolean quoted) {
    if (cells == 1) {
      firstChar = quoted || from == until ? '"' : text[from];
    }
    if (!draft.further.isEmpty()) {
      layout.readFurther(
          cells - 1, draft.further, (own, field) -> own.set(field, text, from, until));
    }
    if (fields == 0 && !layout.noHemispheres().get(cells - 1)) {
      draft.passUnread(text, from, until);
    }
    if ((fields & ~Field.PARTS) == 0 || draft.isFaulty()) {
      laterHeader.keep(cells - 1, text, from, until);
    }
  }

  private void setFields(int fields, char[] text, int from, int until, boolean quoted) {
    for (int mask = fields; mask != 0; mask &= mask - 1) {
      Field field = Field.first(mask);
      if (field.isOfSensor()) {
        sensor.set(field, text, from, until, quoted);
      } else {
        draft.set(field, text, from, until);
      }
    }
  }

  /** Each of several joined files may bring a byte-order mark, which hides a quote after it. */
  private void addMarkedCell(int fields, char[] text, int from, int length) {
    String cell = new String(text, from, length);
    boolean quoted = length >= 2 && cell.startsWith("\"") && cell.endsWith("\"");
    cell = quoted ? cell.substring(1, length - 1).replace("\"\"", "\"") : cell;
    addCell(fields, cell.toCharArray(), 0, cell.length(), quoted);
  }

  /** Ends the record that FastCSV has just given. */
  void endRow() {
    String fault = width.fault(cells, filledCells);
    boolean valueless = fault == null && draft.lacksValues();
    if (fault == null && !valueless) {
      draft.complete(heldFields);
      // A line of fillers or units has other faults, which say more.
      fault = draft.isFaulty() && !draft.isKeptWithBadTags() ? null : sensor.fault(hasBareCell);
    }
    boolean good = valueless || (fault == null && (!draft.isFaulty() || draft.isKeptWithBadTags()));
    boolean exported = good && isQuotedAsExport();
    if (!options.trustsQuotes && !exported && wideLines.mayBeRows(cells)) {
      comments.reject();
      throw InputFormat.CSV.fault(line, WideLines.FAULT);
    }
    if (filledCells == 0) {
      laterHeader.passNote(line);
      draft.discard();
    } else if (CsvExport.isFiller(firstChar) && !options.trustsQuotes && !options.stored) {
      endOther(
          "the line starts with NUL or Ctrl-Z, as after a loss of power; remove those bytes, or give"
              + " quotes=rfc4180 if they belong to the cell");
    } else if (good) {
      comments.reject();
      laterHeader.passData();
      if (exported && layout.isOfExport()) {
        draft.trustSensor();
      }
      draft.end(line);
    } else {
      endOther(fault == null ? draft.fieldFault() : fault);
    }
  }

  /** Ends a record that is no reading: a header, a comment above one, or a bad row. */
  private void endOther(String fault) {
    List<String> texts = laterHeader.cells(cells, draft.sensor());
    if (laterHeader.repeatsHeader(line, texts)) {
      comments.passOver();
      draft.endHeader();
    } else if (firstChar == '#'
        && options.columns == null
        && !CsvLines.mayBeReading(String.join(",", texts), options)) {
      draft.discard();
      comments.hold(line, fault);
    } else {
      comments.reject();
      draft.reject(line, fault + hint(texts));
    }
  }

  private String hint(List<String> texts) {
    int time = Math.max(layout.column(Field.TIME), layout.column(Field.DATE));
    boolean timeless = time >= texts.size() || !CsvLines.hasDigit(texts.get(time));
    String title = timeless || cells < width.cells ? titleHint() : "";
    return title.isEmpty() && timeless && !options.skipsBadRows()
        ? "; if the line holds units, a total or a note, remove it or give on_error=skip"
        : title;
  }

  /** What to add to the latest record's fault if no header shows that it is a row. */
  String titleHint() {
    return options.columns != null && line == firstLine
        ? "; if it is a title, give skip=" + line
        : "";
  }

  /** Had a stray quote opened such a row, those of the hidden row's time would have closed it. */
  private boolean isQuotedAsExport() {
    return quotedCells == EXPORTS_QUOTED_CELLS
        && lastQuotedCell == EXPORTS_QUOTED_CELLS
        && layout.column(Field.SENSOR) == 0
        && layout.column(Field.TIME) == 1;
  }

  @Override
  protected CsvRows buildRecord() {
    return this;
  }

  @Override
  protected RecordType getRecordType() {
    return RecordType.DATA;
  }

  @Override
  protected int getFieldCount() {
    return cells;
  }

  @Override
  protected void setEmpty() {}

  @Override
  protected void setComment(char[] text, int offset, int length) {
    throw new IllegalStateException("comments are off, since a sensor may start with #");
  }
}
