package io.gridfold.input;

/**
 * Counts the lines of one CSV record that have as many cells as a row, if its quotes are taken for
 * text. A record with several may be rows that stray quotes have joined. One thread uses it.
 */
final class WideLines {
  private final CsvLayout layout;
  private int ended;
  private boolean breaksSensor;

  /** Added to the record's cells so far, this gives those of its latest line. */
  private int shift;

  WideLines(CsvLayout layout) {
    this.layout = layout;
  }

  void beginRecord() {
    ended = 0;
    breaksSensor = false;
    shift = 0;
  }

  /** Takes the text of the last of so many cells. */
  void addQuoted(int cells, char[] text, int from, int until) {
    for (int at = from; at < until; at++) {
      if (text[at] == layout.separator()) {
        shift++;
      } else if (text[at] == '\n' || text[at] == '\r') {
        ended = count(cells);
        shift = 1 - cells;
        // An export has its sensors first, and they may hold anything.
        breaksSensor |= cells > 1 && cells - 1 == layout.column(Field.SENSOR);
      }
    }
  }

  /** A good row may have a long note. But a bad one could not be skipped as a single row. */
  boolean mayBeRows(int cells, boolean bad) {
    return (bad || breaksSensor) && count(cells) > 1;
  }

  private int count(int cells) {
    return ended + (cells + shift >= layout.named() ? 1 : 0);
  }
}
