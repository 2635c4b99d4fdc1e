package io.gridfold.input;

/**
 * Looks in a row of CSV for two cells that may be the halves of one number, and that would then
 * give another reading. One thread uses it.
 */
final class SplitNumbers {
  private static final int NUMBERS = Field.LAT.bit() | Field.LON.bit() | Field.VALUE.bit();
  private static final int CLOCKS = Field.TIME.bit() | Field.CLOCK.bit();
  private static final int NO_HALF = -1;

  /** The fields of the latest cell, if that may be a first half. */
  private int firstHalf;

  /** Whether the latest cell may be the end of another column's number, and not a field's own. */
  private boolean mayBeShifted;

  private boolean found;

  void beginRow() {
    firstHalf = NO_HALF;
    mayBeShifted = false;
    found = false;
  }

  void add(int fields, char[] text, int from, int until, boolean quoted) {
    int first = from;
    while (first < until && text[first] == ' ') {
      first++;
    }
    // The field's own number would come next.
    found |= mayBeShifted && first < until && "0123456789+-.".indexOf(text[first]) >= 0;
    boolean halves = firstHalf != NO_HALF && !quoted && mayEnd(text, from, until);
    found |= halves && (firstHalf & NUMBERS) != 0;
    mayBeShifted = halves && (fields & NUMBERS) != 0;
    firstHalf = !quoted && mayBegin(fields, text, first, until) ? fields : NO_HALF;
  }

  boolean found() {
    return found;
  }

  private static boolean mayBegin(int fields, char[] text, int from, int until) {
    if ((fields & NUMBERS) != 0) {
      return !hasPoint(text, from, until);
    }
    if ((fields & CLOCKS) != 0) {
      return until - from > 6 && text[until - 3] == ':' && text[until - 6] == ':';
    }
    return (fields & ~Field.TAGS) == 0
        && from < until
        && endOfDigits(text, text[from] == '-' ? from + 1 : from, until) == until;
  }

  /** Whether a cell may be what followed the comma in 47,5 or 4,75e1, or in the value 1,234.5. */
  private boolean mayEnd(char[] text, int from, int end) {
    int until = RowDraft.dropBlanks(text, from, end);
    int at = endOfDigits(text, from, until);
    return at > from
        && (at == until
            || (text[at] | ' ') == 'e'
            || (text[at] == '.' && at - from == 3 && (firstHalf & Field.VALUE.bit()) != 0));
  }

  private static int endOfDigits(char[] text, int from, int until) {
    int at = from;
    while (at < until && Times.isDigit(text[at])) {
      at++;
    }
    return at;
  }

  private static boolean hasPoint(char[] text, int from, int until) {
    for (int at = from; at < until; at++) {
      if (text[at] == '.') {
        return true;
      }
    }
    return false;
  }
}
