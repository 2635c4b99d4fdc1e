package io.gridfold.input;

import io.gridfold.reading.Rows;
import java.util.AbstractList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Two stray quotes in CSV, such as ditto marks, make one valid cell of all that lies between them.
 * This tells such a cell from a note of several lines, or from a sensor with a line end.
 */
final class StrayQuotes {
  static final String FAULT =
      "a quote that opens here is closed on a later line, and would hide the rows between;"
          + " write a cell of one quote as four";

  private static final int SHORTEST_DATE_CHARS = 8;

  /** A unit makes a time of any number. One with a fraction, before 1973, is a measurement. */
  private static final long EARLY_MILLIS = 100_000_000_000L;

  private final CsvLayout layout;
  private final TimeReader times;

  StrayQuotes(CsvLayout layout, TimeReader times) {
    this.layout = layout;
    this.times = times;
  }

  /** Whether the text of a quoted cell holds whole rows, or the halves of two. */
  boolean hideRows(int column, char[] text, int from, int until) {
    int at = from;
    while (at < until && text[at] != '\n' && text[at] != '\r') {
      at++;
    }
    if (at == until) {
      return false;
    }
    String cell = new String(text, from, until - from);
    String first = cell.substring(0, at - from);
    String last = cell.substring(Math.max(cell.lastIndexOf('\n'), cell.lastIndexOf('\r')) + 1);
    boolean endsItsRow = column + cells(first).size() >= layout.named();
    if (endsItsRow && cells(last).size() == column + 1 && showsData(column, last + first)) {
      return true;
    }
    // Nearly any short text is a legal sensor, and exports have it as it is.
    boolean mayBeSensor =
        column == layout.column(Field.SENSOR) && cell.length() <= Rows.MAX_SENSOR_BYTES + 1;
    // Each of two ditto marks is a cell by itself. No note begins and ends with the separator.
    if (!mayBeSensor && text[from] == layout.separator() && text[until - 1] == layout.separator()) {
      return true;
    }
    if ((column > 0 || !mayBeSensor)
        && IntStream.of(layout.named(), layout.fields().length)
            .anyMatch(width -> areEndsOfRows(column, width, first, last))) {
      return true;
    }
    return (endsItsRow || !mayBeSensor)
        && cell.lines()
            .skip(1)
            .anyMatch(line ->
                layout.fits(cells(line)) && (CsvLines.holdsTime(line) || showsDate(cells(line))));
  }

  /**
   * Judges the start of one row joined to the rest of another. Either may be a bad row, so a date
   * is enough. So is a position, where a field follows that would be the other row's. Behind the
   * fields, only a line with a time could be a lost reading.
   */
  private boolean showsData(int column, String line) {
    List<String> cells = cells(line);
    return showsDate(cells)
        || (layout.fits(cells)
            && (layout.hasFieldAfter(column) || CsvLines.holdsTime(line) || hasTime(cells)));
  }

  /**
   * With more quotes in a row, or quotes in different columns, the halves do not meet. Each is then
   * counted from its own end of the row, and they must show both a date and a position.
   */
  private boolean areEndsOfRows(int column, int width, String first, String last) {
    List<String> end = cells(first);
    int opening = width - end.size();
    if (opening < column) {
      return false;
    }
    List<String> start = cells(last);
    // A copy would cost the row's whole width for each of its notes.
    List<String> row =
        new AbstractList<>() {
          @Override
          public String get(int at) {
            return at > opening ? end.get(at - opening) : cell(start, at);
          }

          @Override
          public int size() {
            return width;
          }
        };
    return layout.fits(row) && showsDate(row);
  }

  private boolean showsDate(List<String> cells) {
    String time = cell(cells, Math.max(layout.column(Field.TIME), layout.column(Field.DATE)));
    return time.length() >= SHORTEST_DATE_CHARS
        && ((Times.isDigit(time.charAt(0)) && CsvLines.holdsTime(time)) || hasTime(cells));
  }

  /** Whether this input's options make a time of them, however it is spelt. */
  private boolean hasTime(List<String> cells) {
    String time =
        layout.column(Field.TIME) >= 0
            ? cell(cells, layout.column(Field.TIME))
            : cell(cells, layout.column(Field.DATE))
                + ' '
                + cell(cells, layout.column(Field.CLOCK));
    try {
      long millis =
          times.readInDoubt(time.toCharArray(), 0, time.length(), StoredReadings.CLOCK_MILLIS);
      return millis >= EARLY_MILLIS || time.chars().allMatch(Character::isDigit);
    } catch (BadInputException _) {
      return false;
    }
  }

  private static String cell(List<String> cells, int column) {
    return column < cells.size() ? cells.get(column).strip() : "";
  }

  /** A quote that is left in the text was two, which stand for an empty cell. */
  private List<String> cells(String line) {
    return CsvLines.cells(line.replace("\"", ""), layout.separator());
  }
}
