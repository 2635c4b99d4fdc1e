package io.gridfold.input.csv;

import io.gridfold.input.row.Field;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.row.RowDraft;
import io.gridfold.input.text.TagReader;
import io.gridfold.input.text.Times;
import java.util.ArrayList;
import java.util.List;

/**
 * Tells whether a row of CSV with cells to spare has a second meaning: two neighbouring cells may
 * be the halves of one number, and every field to their right may be in a later cell. Halves that
 * start in the position or the value always count. So do most that end there if a number follows,
 * even if another field would then be missing. One thread uses it.
 */
final class SplitNumbers {
  private static final int NUMBERS = Field.LAT.bit() | Field.LON.bit() | Field.VALUE.bit();
  private static final int CLOCKS = Field.TIME.bit() | Field.CLOCK.bit();
  private static final int NO_HALF = -1;

  /** A time with more digits is in milliseconds or less, so no fraction of it is stored. */
  private static final int DIGITS_OF_SECONDS = 10;

  private final CsvLayout layout;
  private final InputOptions options;
  private final int lastRead;

  /** The fields of the latest cell, if that may be a first half. */
  private int firstHalf;

  /** Whether it is a time in digits alone, which a whole value often follows. */
  private boolean firstHalfIsEpoch;

  private int splits;
  private boolean splitsPositionOrValue;

  /** Whether the latest cell is in the position or the value, and may be a second half. */
  private boolean mayBeShifted;

  /** Where the second half is, of the last split that could change a field. It moves the fewest. */
  private int secondHalf;

  /** The cells after that one, as far as a field may have moved. */
  private final List<String> later = new ArrayList<>();

  SplitNumbers(CsvLayout layout, InputOptions options) {
    this.layout = layout;
    this.options = options;
    int last = 0;
    for (int column : layout.columns()) {
      last = Math.max(last, column);
    }
    lastRead = last;
  }

  void beginRow() {
    firstHalf = NO_HALF;
    splits = 0;
    splitsPositionOrValue = false;
    mayBeShifted = false;
  }

  void add(int column, int fields, char[] text, int from, int until, boolean quoted) {
    // Each column up to the last that is read may have been split.
    if (column > lastRead + Math.min(splits, lastRead) + 1) {
      return;
    }
    int first = RowDraft.skipBlanks(text, from, until);
    splitsPositionOrValue |=
        mayBeShifted && first < until && "0123456789+-.".indexOf(text[first]) >= 0;
    boolean halves = firstHalf != NO_HALF && !quoted && mayEnd(text, from, until);
    splits += halves ? 1 : 0;
    if (halves && column <= lastRead + 1) {
      splitsPositionOrValue |= (firstHalf & NUMBERS) != 0;
      secondHalf = column;
      later.clear();
    } else if (splits > 0) {
      later.add(new String(text, from, until - from));
    }
    mayBeShifted =
        halves && (fields & NUMBERS) != 0 && !firstHalfIsEpoch && !hasPoint(text, first, until);
    firstHalfIsEpoch = (fields & CLOCKS) != 0 && endOfDigits(text, first, until) == until;
    firstHalf = !quoted && mayBegin(fields, text, first, until) ? fields : NO_HALF;
  }

  /**
   * Whether the row has a second meaning.
   *
   * @param least the cells that every row has
   */
  boolean found(int cells, int least) {
    if (splits == 0 || splitsPositionOrValue) {
      return splitsPositionOrValue;
    }
    int mostShift = Math.min(splits, cells - least);
    for (Field field : Field.ALL) {
      if (layout.column(field) >= secondHalf && !mayHaveMoved(field, mostShift, least)) {
        return false;
      }
    }
    return true;
  }

  private boolean mayHaveMoved(Field field, int mostShift, int least) {
    int column = layout.column(field);
    for (int shift = 1; shift <= mostShift; shift++) {
      int at = column + shift - secondHalf - 1;
      if (at < later.size() && mayHold(field, later.get(at).strip(), column + shift >= least)) {
        return true;
      }
    }
    return false;
  }

  /** An empty cell past the header is no needed field, or few rows could end in a comma. */
  private boolean mayHold(Field field, String cell, boolean pastHeader) {
    if (field.tag() >= 0) {
      return options.tagReader.choice(field.tag(), cell.toCharArray(), 0, cell.length())
          != TagReader.BAD;
    }
    if (cell.isEmpty()) {
      return !pastHeader;
    }
    return switch (field) {
      case TIME -> options.times.isTime(cell);
      case SENSOR, NORTH_SOUTH, EAST_WEST -> true;
      default -> CsvLines.hasDigit(cell);
    };
  }

  private static boolean mayBegin(int fields, char[] text, int from, int until) {
    if ((fields & NUMBERS) != 0) {
      return !hasPoint(text, from, until);
    }
    int digits = from < until && (text[from] == '-' || text[from] == '+') ? from + 1 : from;
    boolean whole = digits < until && endOfDigits(text, digits, until) == until;
    if ((fields & CLOCKS) != 0) {
      return whole
          ? until - digits <= DIGITS_OF_SECONDS
          : until - from > 6 && text[until - 3] == ':' && text[until - 6] == ':';
    }
    return whole && (fields & ~Field.TAGS) == 0;
  }

  /**
   * Whether a cell may be what followed the comma in 47,5, 4,75e1 or 08:00:00,250Z, or in 1,234.5
   * as the value or in an unread column.
   */
  private boolean mayEnd(char[] text, int from, int end) {
    int until = RowDraft.dropBlanks(text, from, end);
    int at = endOfDigits(text, from, until);
    boolean mayBeGrouped = firstHalf == 0 || (firstHalf & Field.VALUE.bit()) != 0;
    return at > from
        && (at == until
            || (text[at] | ' ') == 'e'
            || ((firstHalf & CLOCKS) != 0 && Times.isZone(text, at, until))
            || (text[at] == '.' && at - from == 3 && mayBeGrouped));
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
