package io.gridfold.input.row;

import static io.gridfold.input.row.NumberReader.NO_MARK;

import io.gridfold.input.text.Decimals;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * What an input's rows have shown of how it was written, and the rows whose meaning hangs on that.
 * A value such as 1,234 needs a position with a decimal mark. Its row waits for one, with those
 * behind it, and is bad if none comes in time. One thread uses it.
 */
public final class Doubts {
  /** The most rows that wait. */
  private static final int MOST_ROWS = 1000;

  /**
   * A row that is good but for its doubts.
   *
   * @param valuesE6 one for each dataset, as are the tags' codes
   * @param mark the one in a value that may group thousands, or {@link NumberReader#NO_MARK}
   * @param doubtedE6 that value
   */
  record Row(
      long line,
      byte[] sensor,
      long timeMillis,
      int latE7,
      int lonE7,
      long[] valuesE6,
      int[] tags,
      char mark,
      long doubtedE6) {}

  private final Batches batches;
  private final ArrayDeque<Row> waiting = new ArrayDeque<>(0);
  private char shownMark = NO_MARK;
  private char presumedMark = NO_MARK;
  private long staleLine;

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
  public void presumePoint() {
    presumedMark = '.';
  }

  int waitingRows() {
    return waiting.size();
  }

  boolean holdsRows() {
    return !waiting.isEmpty();
  }

  /** Takes any row. It waits if it has a doubt, or follows one that does. */
  void add(Row row) {
    waiting.add(row);
    while (holdsRows() && (waiting.size() > MOST_ROWS || isSettled(waiting.element()))) {
      judge(waiting.remove());
    }
  }

  /** Lets the rows go on that have waited since the last call, unless waiting may yet save one. */
  public void judgeStale() {
    while (waiting.peek() instanceof Row first
        && (isSettled(first) || (first.line <= staleLine && fault(first) == null))) {
      judge(waiting.remove());
    }
    staleLine = holdsRows() ? waiting.getLast().line : 0;
  }

  /** Judges the rows that still wait at the input's end. */
  public void end() {
    while (holdsRows()) {
      judge(waiting.remove());
    }
  }

  /** Lets the good rows go on that wait above a fault which ends the input. */
  public void endAbove(long line) {
    waiting.removeIf(row -> row.line >= line || fault(row) != null);
    end();
  }

  private boolean isSettled(Row row) {
    return row.mark == NO_MARK || shownMark != NO_MARK;
  }

  private void judge(Row row) {
    if (fault(row) instanceof String fault) {
      batches.reject(row.line, fault);
    } else {
      for (int share = 0; share < row.valuesE6.length; share++) {
        batches.add(
            share,
            row.sensor,
            row.sensor.length,
            row.timeMillis,
            row.latE7,
            row.lonE7,
            row.valuesE6[share],
            row.tags[share]);
      }
      batches.handOnIfFull();
    }
  }

  private @Nullable String fault(Row row) {
    char decimalMark = shownMark == NO_MARK ? presumedMark : shownMark;
    return row.mark == NO_MARK || row.mark == decimalMark
        ? null
        : ambiguity(row.mark, row.doubtedE6);
  }

  String ambiguity(char mark, long valueE6) {
    return "value is ambiguous, as its '"
        + mark
        + "' may group thousands: it is "
        + Decimals.value(valueE6)
        + " or "
        + valueE6 / 1000
        + (batches.format == InputFormat.LINE
            ? "; send it as a field without quotes"
            : "; name the decimal mark with decimal=point or decimal=comma");
  }
}
