package io.gridfold.input;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Gives the top lines of a CSV input to {@link CsvTop}, and joins those of a header that has a line
 * end in a quoted cell. Any other open quote is a title's or a stray one, and its lines go one by
 * one. One thread uses it.
 */
final class WrappedHeader {
  private final CsvTop top;
  private final InputOptions options;

  /** The lines since a quote was left open. */
  private final List<String> open = new ArrayList<>(0);

  private int openChars;
  private boolean over;

  WrappedHeader(CsvTop top, InputOptions options) {
    this.top = top;
    this.options = options;
  }

  /** Takes the next line, and says whether the search is over. */
  boolean take(String line) {
    takeAll(new ArrayDeque<>(List.of(line)), false);
    return over;
  }

  /** Call it when no more lines come. */
  void end() {
    takeAll(new ArrayDeque<>(0), true);
  }

  /** How many lines have been taken. */
  int lines() {
    return top.linesTaken() + open.size();
  }

  private void takeAll(Deque<String> lines, boolean last) {
    while (!over && (!lines.isEmpty() || (last && !open.isEmpty()))) {
      if (lines.isEmpty()) {
        giveFirstAlone(lines);
        continue;
      }
      String line = lines.remove();
      boolean odd = options.columns == null && CsvLines.hasOddQuotes(line);
      if (open.isEmpty() && !odd) {
        over = top.take(line);
        continue;
      }
      open.add(line);
      openChars += line.length() + 2;
      boolean closed = odd && open.size() > 1;
      if (closed && isHeader()) {
        over = top.take(String.join("\n", open), open.size());
        forget();
      } else if (closed
          || (CsvLines.holdsTime(line) && CsvLines.numbers(line) >= 2)
          || lines() >= CsvTop.MAX_LINES
          || openChars > Input.MAX_LINE_CHARS) {
        giveFirstAlone(lines);
      }
    }
  }

  /** Puts the other open lines back, since one of them may start the header. */
  private void giveFirstAlone(Deque<String> lines) {
    open.reversed().forEach(lines::addFirst);
    forget();
    over = top.take(lines.remove());
  }

  private void forget() {
    open.clear();
    openChars = 0;
  }

  /** Whether the open lines are one record that names a field, and hides no row. */
  private boolean isHeader() {
    String record = String.join("\n", open);
    for (char separator : CsvLines.SEPARATORS.toCharArray()) {
      List<String> cells = CsvLines.cells(record, separator);
      CsvLayout layout = CsvLayout.of(separator, cells, options);
      if (layout.missing() != options.neededFields()
          && cells.stream().anyMatch(cell -> cell.contains("\n"))) {
        return open.stream().skip(1).noneMatch(line -> mayBeRow(line, layout));
      }
    }
    return false;
  }

  private static boolean mayBeRow(String line, CsvLayout layout) {
    return CsvLines.numbers(line) >= 2
        && (CsvLines.holdsTime(line)
            || (layout.missing() == 0 && layout.fits(CsvLines.cells(line, layout.separator()))));
  }
}
