package io.gridfold.input;

import de.siegmar.fastcsv.reader.CsvCallbackHandler;
import de.siegmar.fastcsv.reader.RecordType;

/** Takes FastCSV's cells straight from its buffer into a {@link RowDraft}. One thread uses it. */
final class CsvRows extends CsvCallbackHandler<CsvRows> {
  private static final int NUMBERS = Field.LAT.bit() | Field.LON.bit() | Field.VALUE.bit();

  private static final char BYTE_ORDER_MARK = '\ufeff';

  private final CsvLayout layout;
  private final boolean hasHeader;
  private final boolean joinsTime;
  private final RowDraft draft;
  private final LaterHeader laterHeader;
  private final long linesLeftOut;
  private long line;
  private int cells;
  private int filledCells;
  private int chars;
  private boolean afterWholeNumber;
  private boolean maybeSplitNumber;
  private boolean hidesRows;
  private final StrayQuotes strayQuotes;
  private final WideLines wideLines;
  private final GluedRows gluedRows;

  CsvRows(
      CsvLayout layout,
      InputOptions options,
      RowDraft draft,
      GluedRows gluedRows,
      long linesLeftOut,
      long linesAboveRows) {
    this.linesLeftOut = linesLeftOut;
    this.layout = layout;
    this.draft = draft;
    this.gluedRows = gluedRows;
    strayQuotes = new StrayQuotes(layout, options.times);
    wideLines = new WideLines(layout);
    hasHeader = options.columns == null;
    joinsTime = layout.column(Field.DATE) >= 0;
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
    afterWholeNumber = false;
    maybeSplitNumber = false;
    hidesRows = false;
    wideLines.beginRecord();
    gluedRows.beginRecord();
  }

  @Override
  protected void addField(char[] text, int from, int length, boolean quoted) {
    int column = cells++;
    int fields = column < layout.fields().length ? layout.fields()[column] : 0;
    chars += length + 1;
    if (chars > Input.MAX_LINE_CHARS + 1) {
      throw new BadInputException(Input.LINE_TOO_LONG);
    }
    if (!hasHeader) {
      gluedRows.add(column, text, from, length);
    }
    int until = from + length;
    boolean plain = !quoted && length > 0 && isPlain(text[from]) && isPlain(text[until - 1]);
    if (plain && Integer.bitCount(fields) == 1) {
      filledCells = cells;
      maybeSplitNumber |= afterWholeNumber && Times.isDigit(text[from]);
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
      // Had a stray quote opened the row, the quotes of the hidden row's time would have closed it.
      hidesRows &= cells != 2 || fields != Field.TIME.bit();
      hidesRows |= strayQuotes.hideRows(cells - 1, text, from, until);
      wideLines.addQuoted(cells, text, from, until);
    }
    int first = RowDraft.skipBlanks(text, from, until);
    if (first < until) {
      filledCells = cells;
      maybeSplitNumber |= afterWholeNumber && Times.isDigit(text[from]);
    }
    boolean trim = layout.padded() && !quoted;
    setFields(
        fields, text, trim ? first : from, trim ? RowDraft.dropBlanks(text, first, until) : until);
    endCell(fields, text, from, until, quoted);
  }

  private void endCell(int fields, char[] text, int from, int until, boolean quoted) {
    afterWholeNumber = (fields & NUMBERS) != 0 && !quoted && !hasPoint(text, from, until);
    if ((fields & ~Field.TIME_PARTS) == 0 || draft.isFaulty()) {
      laterHeader.keep(cells - 1, text, from, until);
    }
  }

  private void setFields(int fields, char[] text, int from, int until) {
    for (int mask = fields; mask != 0; mask &= mask - 1) {
      Field field = Field.first(mask);
      boolean guarded = field == Field.SENSOR && SensorText.hasGuard(text, from, until);
      draft.set(field, text, guarded ? from + 1 : from, until);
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
    boolean wrongWidth =
        cells < layout.named() || (cells > layout.fields().length && !extraIsHarmless());
    if (joinsTime && !wrongWidth) {
      draft.joinTime();
    }
    if (hidesRows || wideLines.mayBeRows(cells, wrongWidth || draft.isFaulty())) {
      throw new BadInputException(InputFormat.CSV, line, StrayQuotes.FAULT);
    }
    if (filledCells == 0) {
      laterHeader.passNote(line);
      draft.discard();
    } else if (!wrongWidth && !draft.isFaulty()) {
      laterHeader.passData();
      gluedRows.onGoodRow(cells);
      draft.end(line);
    } else if (laterHeader.repeatsHeader(line, cells, draft.sensor())) {
      draft.endHeader();
    } else if (wrongWidth) {
      draft.reject(line, widthFault());
    } else {
      draft.end(line);
    }
  }

  /**
   * Cells past the last column are harmless unless a stray separator may have pushed them there.
   */
  private boolean extraIsHarmless() {
    return (hasHeader ? filledCells <= layout.fields().length : !gluedRows.isGlued(cells))
        && !(maybeSplitNumber && layout.separator() == ',');
  }

  private String widthFault() {
    if (!hasHeader && gluedRows.isGlued(cells)) {
      return GluedRows.FAULT;
    }
    return "the row has "
        + cells
        + (cells == 1 ? " cell" : " cells")
        + (hasHeader ? " but the header has " : " but columns= lists ")
        + layout.fields().length
        + (cells > layout.named()
            ? "; put quotes around a cell that holds the separator or a decimal comma"
            : "");
  }

  private static boolean hasPoint(char[] text, int from, int until) {
    for (int at = from; at < until; at++) {
      if (text[at] == '.') {
        return true;
      }
    }
    return false;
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
