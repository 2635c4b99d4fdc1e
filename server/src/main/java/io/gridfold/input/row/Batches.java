package io.gridfold.input.row;

import io.gridfold.input.text.InputLimits;
import io.gridfold.reading.RowsBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Gathers one input's good and bad rows, and hands them on in batches. One thread uses it. */
public final class Batches {
  /** How rows are found and numbered. Lines that each hold an array of them are JSON. */
  public final InputFormat format;

  public final Doubts doubts = new Doubts(this);

  private final InputOptions options;
  private final int expectedRows;
  private final int batchRows;
  private final Consumer<Parsed> sink;
  private final List<Parsed.BadRow> errors = new ArrayList<>();
  private RowsBuilder rows;
  private LongConsumer headerListener = _ -> {};
  private long handedOn;
  private long rejected;
  private long passedOver;
  private long rejectedInAll;
  private long brokenLines;

  /**
   * Whether a row that is rejected only for its tags is handed on, with {@link Parsed#BAD_TAGS}. A
   * row of an unchanged export may have a name that its new dataset does not list, and the seal
   * needs it in its place.
   */
  public boolean keepsBadTags;

  /** Whether rows are stored before the input's end has been seen, as a pipe's are. */
  public boolean isLive;

  /** That of all good rows so far. */
  public String quantity = Quantity.UNNAMED;

  /** See {@link Parsed#hasColumns}. */
  public boolean hasColumns;

  public Batches(
      InputFormat format,
      InputOptions options,
      int expectedRows,
      int batchRows,
      Consumer<Parsed> sink) {
    this.format = format == InputFormat.NDJSON && options.rows != null ? InputFormat.JSON : format;
    this.options = options;
    this.expectedRows = expectedRows;
    this.batchRows = batchRows;
    this.sink = sink;
    rows = new RowsBuilder(expectedRows);
  }

  RowsBuilder rows() {
    return rows;
  }

  /** Throws {@code BadInputException}, unless bad rows are skipped and within the limit. */
  public void reject(long line, String reason) {
    if (!options.skipsBadRows()) {
      throw format.fault(line, reason);
    }
    rejected++;
    checkLimit(++rejectedInAll, InputLimits.MAX_SKIPPED_ROWS, "bad rows", line, reason);
    if (rejectedInAll <= Parsed.MAX_ERRORS) {
      errors.add(new Parsed.BadRow(line, reason));
    }
  }

  /** Counts a line that is not valid JSON, before it is rejected. */
  public void countBroken(long line, String reason) {
    checkLimit(++brokenLines, InputLimits.MAX_BROKEN_LINES, "lines of broken JSON", line, reason);
  }

  private void checkLimit(long count, int limit, String what, long line, String reason) {
    if (count > limit && options.limitsSkipping) {
      throw format.fault(
          line,
          String.format(
              Locale.ROOT,
              "%s. One request may skip at most %,d %s; `gridfold import` has no such limit",
              reason,
              limit,
              what));
    }
  }

  /** Counts lines that are neither rows, headers nor empty. */
  public void passOver(int lines) {
    passedOver += lines;
  }

  /** It is told how many rows are above each repeated header, before any below it is handed on. */
  public void onHeader(LongConsumer listener) {
    headerListener = listener;
  }

  /** Takes a header that is repeated among the rows. */
  void repeatHeader() {
    headerListener.accept(handedOn + rows.size() + doubts.waitingRows());
  }

  public void handOnIfFull() {
    if (rows.size() >= batchRows) {
      handOn();
    }
  }

  /** Hands on the rows that have ended, however few. It may be called amid a row. */
  public void handOn() {
    handedOn += rows.size();
    sink.accept(current());
    rows = new RowsBuilder(expectedRows);
    rejected = 0;
    passedOver = 0;
    errors.clear();
  }

  /** Hands on the last rows, which may be none. */
  public void end() {
    doubts.end();
    sink.accept(current());
  }

  /** What has not been handed on. */
  public Parsed current() {
    return new Parsed(
        rows.build(), rejected, List.copyOf(errors), passedOver, quantity, hasColumns);
  }
}
