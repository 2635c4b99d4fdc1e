package io.gridfold.input;

import io.gridfold.reading.Rows;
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

  private StrayQuotes() {}

  /** Whether the text of a quoted cell holds whole rows, or the halves of two. */
  static boolean hideRows(CsvLayout layout, int column, char[] text, int from, int until) {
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
    boolean endsItsRow = column + cells(layout, first).size() >= layout.named();
    if (endsItsRow
        && cells(layout, last).size() == column + 1
        && showsData(layout, column, last + first)) {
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
            .anyMatch(width -> areEndsOfRows(layout, column, width, first, last))) {
      return true;
    }
    return (endsItsRow || !mayBeSensor)
        && cell.lines()
            .skip(1)
            .anyMatch(line -> CsvLines.holdsTime(line) && layout.fits(cells(layout, line)));
  }

  /**
   * Judges the start of one row joined to the rest of another. Either may be a bad row, so a date
   * is enough. So is a position, unless all that shows is a list in the last column.
   */
  private static boolean showsData(CsvLayout layout, int column, String line) {
    List<String> cells = cells(layout, line);
    return showsDate(layout, cells)
        || (layout.fits(cells) && (column + 1 < layout.named() || CsvLines.holdsTime(line)));
  }

  /**
   * With more quotes in a row, or quotes in different columns, the halves do not meet. Each is then
   * counted from its own end of the row, and they must show both a date and a position.
   */
  private static boolean areEndsOfRows(
      CsvLayout layout, int column, int width, String first, String last) {
    List<String> end = cells(layout, first);
    int opening = width - end.size();
    if (opening < column) {
      return false;
    }
    List<String> start = cells(layout, last);
    List<String> row =
        IntStream.range(0, width)
            .mapToObj(
                at -> at > opening ? end.get(at - opening) : at < start.size() ? start.get(at) : "")
            .toList();
    return showsDate(layout, row) && layout.fits(row);
  }

  private static boolean showsDate(CsvLayout layout, List<String> cells) {
    String time = cells.get(Math.max(layout.column(Field.TIME), layout.column(Field.DATE))).strip();
    return time.length() >= SHORTEST_DATE_CHARS
        && Times.isDigit(time.charAt(0))
        && CsvLines.holdsTime(time);
  }

  /** A quote that is left in the text was two, which stand for an empty cell. */
  private static List<String> cells(CsvLayout layout, String line) {
    return CsvLines.cells(line.replace("\"", ""), layout.separator());
  }
}
