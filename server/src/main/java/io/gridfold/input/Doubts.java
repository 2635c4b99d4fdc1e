package io.gridfold.input;

import static io.gridfold.input.NumberReader.NO_MARK;

import io.gridfold.input.TimeDoubts.Spelling;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * What an input's rows have shown of how it was written, and the rows whose meaning hangs on that.
 * A value such as 1,234 needs a position with a decimal mark, and some times need others to compare
 * with. Such a row waits for that, with those behind it, and is bad if nothing settles it in time.
 * One thread uses it.
 */
final class Doubts {
  /** The most rows that wait. */
  private static final int MOST_ROWS = 1000;

  /** To show an offset, a sensor may have to come up many times among hundreds. */
  private static final int MOST_ROWS_FOR_OFFSET = 10_000;

  /**
   * A row that is good but for its doubts.
   *
   * @param mark the one in its value that may group thousands, or {@link NumberReader#NO_MARK}
   * @param time as written, if its meaning hangs on other rows or tells of theirs
   */
  record Row(
      long line,
      byte[] sensor,
      long timeMillis,
      int latE7,
      int lonE7,
      long valueE6,
      char mark,
      @Nullable Spelling time) {}

  final TimeDoubts times = new TimeDoubts();

  private final Batches batches;
  private final ArrayDeque<Row> waiting = new ArrayDeque<>(0);
  private char shownMark = NO_MARK;
  private char presumedMark = NO_MARK;

  Doubts(Batches batches) {
    this.batches = batches;
  }

  /** The latest that a position had, or {@link NumberReader#NO_MARK}. */
  char shownMark() {
    return shownMark;
  }

  void showMark(char mark) {
    shownMark = mark;
  }

  /** Lets a point be decimal if no position shows a mark. */
  void presumePoint() {
    presumedMark = '.';
  }

  int waitingRows() {
    return waiting.size();
  }

  boolean holdsRows() {
    return !waiting.isEmpty();
  }

  /** Takes a row that has a doubt, or follows one that waits. */
  void add(Row row) {
    if (row.time != null) {
      times.show(row.time, row.sensor, row.timeMillis);
    }
    waiting.add(row);
    while (holdsRows()
        && (waiting.size() > patience(waiting.element()) || isSettled(waiting.element()))) {
      judge(waiting.remove());
    }
  }

  private int patience(Row row) {
    return row.time != null && row.time.sign().hasMinus() && !times.isSettled(row.time)
        ? MOST_ROWS_FOR_OFFSET
        : MOST_ROWS;
  }

  /** Judges the rows that still wait at the input's end. */
  void end() {
    while (holdsRows()) {
      judge(waiting.remove());
    }
  }

  /** Lets the good rows go on that wait above a fault which ends the input. */
  void endAbove(long line) {
    waiting.removeIf(row -> row.line >= line || fault(row) != null);
    end();
  }

  private boolean isSettled(Row row) {
    return (row.mark == NO_MARK || shownMark != NO_MARK)
        && (row.time == null || times.isSettled(row.time));
  }

  private void judge(Row row) {
    if (fault(row) instanceof String fault) {
      batches.reject(row.line, fault);
    } else {
      batches
          .rows()
          .add(row.sensor, 0, row.sensor.length, row.timeMillis, row.latE7, row.lonE7, row.valueE6);
      batches.handOnIfFull();
    }
  }

  private @Nullable String fault(Row row) {
    if (row.time != null && times.fault(row.time) instanceof String fault) {
      return fault;
    }
    char decimalMark = shownMark == NO_MARK ? presumedMark : shownMark;
    return row.mark == NO_MARK || row.mark == decimalMark ? null : ambiguity(row);
  }

  private String ambiguity(Row row) {
    return "value is ambiguous, as its '"
        + row.mark
        + "' may group thousands: it is "
        + Decimals.value(row.valueE6)
        + " or "
        + row.valueE6 / 1000
        + (batches.format == InputFormat.LINE
            ? "; send it as a field without quotes"
            : "; name the decimal mark with decimal=point or decimal=comma");
  }
}
