package io.gridfold.input.csv;

/**
 * Counts the lines of one CSV record that have as many cells as a row, if its quotes are taken for
 * text. A record with several may be rows that stray quotes have joined. One thread uses it.
 */
final class WideLines {
  static final String FAULT =
      "a quote that opens here closes on a later line, and may hide the rows between; give"
          + " quotes=rfc4180 if that is one cell, or quotes=none for ditto or inch marks";

  private final CsvLayout layout;
  private int ended;

  /** Added to the record's cells so far, this gives those of its latest line. */
  private int shift;

  WideLines(CsvLayout layout) {
    this.layout = layout;
  }

  void beginRecord() {
    ended = 0;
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
      }
    }
  }

  boolean mayBeRows(int cells) {
    return count(cells) > 1;
  }

  private int count(int cells) {
    return ended + (cells + shift >= layout.named() ? 1 : 0);
  }
}
