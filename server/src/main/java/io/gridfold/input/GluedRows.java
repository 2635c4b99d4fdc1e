package io.gridfold.input;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Finds the line of headerless CSV in which one file's last row runs into the next file's first. A
 * row with a second place and time has the same text, so only the width of the row above tells. One
 * thread uses it.
 */
final class GluedRows {
  static final String FAULT =
      "the line holds a second row, as where a file with no last line end was joined to another."
          + " If it is one row, add a comma to columns= for each further cell";

  private final CsvLayout layout;

  /**
   * What would be the second row's cells. Its first has run into the cell before, so the line's
   * first stands in for that or, for a time, says how much of it to take.
   */
  private final List<String> second = new ArrayList<>();

  /** The cells of the last good row, or 0. */
  private int width;

  GluedRows(CsvLayout layout) {
    this.layout = layout;
  }

  void onGoodRow(int cells) {
    width = cells;
  }

  void beginRecord() {
    second.clear();
  }

  void add(int column, char[] text, int from, int length) {
    if (width > 1 && (column == 0 || column >= width) && second.size() < layout.fields().length) {
      second.add(new String(text, from, length));
    } else if (width > 1 && column == width - 1 && isTime(0)) {
      second.set(0, timeAtEnd(new String(text, from, length), second.getFirst()));
    }
  }

  /**
   * The end of a cell, if it may be a time like this one. The last digits of any number are not.
   */
  private static String timeAtEnd(String cell, String like) {
    String end = cell.length() > like.length() ? cell.substring(cell.length() - like.length()) : "";
    return CsvLines.isNumber(end) && !end.regionMatches(0, like, 0, 2) ? "" : end;
  }

  private boolean isTime(int column) {
    return (layout.fields()[column] & (Field.TIME.bit() | Field.TIME_PARTS)) != 0;
  }

  boolean isGlued(int cells) {
    return width > 1
        && cells > width
        && (cells - 1) % (width - 1) == 0
        && layout.fits(second)
        && IntStream.range(0, second.size())
            .anyMatch(column -> isTime(column) && CsvLines.holdsTime(second.get(column)));
  }
}
