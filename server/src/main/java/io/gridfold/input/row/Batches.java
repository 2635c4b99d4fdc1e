package io.gridfold.input.row;

import io.gridfold.input.text.InputLimits;
import io.gridfold.reading.RowsBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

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

  /** These three have an element for each dataset. */
  private final RowsBuilder[] rows;

  private final long[] missing;
  private final String[] quantities;
  private int furtherRows;
  private LongConsumer headerListener = _ -> {};
  private LongConsumer waitListener = _ -> {};
  private int waitingRows;
  private int valueFields;
  private int valuelessKeys;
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

  /** Whether an outer object has begun, and its array of rows has not. */
  public boolean seeksArray;

  public @Nullable Fence fence;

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
    int datasets = 1 + options.further.size();
    this.expectedRows = Math.ceilDiv(expectedRows, datasets);
    this.batchRows = batchRows;
    this.sink = sink;
    rows = new RowsBuilder[datasets];
    missing = new long[datasets];
    quantities = new String[datasets];
    Arrays.fill(quantities, Quantity.UNNAMED);
    Arrays.setAll(rows, _ -> new RowsBuilder(this.expectedRows));
  }

  /** Those of the first dataset. */
  RowsBuilder rows() {
    return rows[0];
  }

  /** Takes what a good row has for one dataset, whose value may be {@link Missing#VALUE_E6}. */
  void add(
      int share,
      byte[] sensor,
      int length,
      long millis,
      int latE7,
      int lonE7,
      long valueE6,
      int tags) {
    boolean isMissing = valueE6 == Missing.VALUE_E6;
    missing[share] += isMissing ? 1 : 0;
    if (!isMissing || options.missing == Missing.ZERO) {
      rows[share].add(sensor, 0, length, millis, latE7, lonE7, isMissing ? 0 : valueE6);
      rows[share].tagLast(tags);
      furtherRows += share > 0 ? 1 : 0;
    }
  }

  /** Takes a row that has no value for any dataset, and the fields that it has a key for. */
  void passValueless(int keys) {
    valuelessKeys |= keys | (format == InputFormat.LINE ? Field.TIME.bit() : 0);
    Arrays.setAll(missing, share -> missing[share] + 1);
  }

  /** Takes the fields that such rows may share with their outer object. */
  void noteShared(int keys) {
    valuelessKeys |= keys;
  }

  /** Says that a row has the key of one dataset's value, with nothing in it. */
  void noteEmptyValue(int share) {
    valueFields |= 1 << share;
  }

  /** Takes that of all of one dataset's good rows so far. */
  public void setQuantity(int share, String quantity) {
    quantities[share] = quantity;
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
    headerListener.accept(handedOn + rows[0].size() + doubts.waitingRows());
  }

  /** It is told how much heap the rows take that wait for the end of their outer object. */
  public void onWaiting(LongConsumer listener) {
    waitListener = listener;
  }

  /** Takes how many rows or lines have been read, and cannot be judged yet. */
  public void noteWaiting(int rows, long heapBytes) {
    waitingRows = rows;
    waitListener.accept(heapBytes);
  }

  /** Those that wait for a header, or for the end of their outer object. */
  public int waitingRows() {
    return waitingRows;
  }

  public void handOnIfFull() {
    if (rows[0].size() + furtherRows >= batchRows) {
      handOn();
    }
  }

  /** Hands on the rows that have ended, however few. It may be called amid a row. */
  public void handOn() {
    handedOn += rows[0].size();
    sink.accept(current());
    Arrays.setAll(rows, _ -> new RowsBuilder(expectedRows));
    Arrays.fill(missing, 0);
    furtherRows = 0;
    rejected = 0;
    passedOver = 0;
    valueFields = 0;
    valuelessKeys = 0;
    errors.clear();
  }

  /** Hands on the last rows, which may be none. */
  public void end() {
    doubts.end();
    sink.accept(current());
  }

  /** What has not been handed on. */
  public Parsed current() {
    boolean zero = options.missing == Missing.ZERO;
    var shares = new Parsed.Share[rows.length];
    Arrays.setAll(
        shares,
        at ->
            new Parsed.Share(
                rows[at].build(), zero ? 0 : missing[at], zero ? missing[at] : 0, quantities[at]));
    int fields = hasColumns && rows[0].size() + missing[0] > 0 ? -1 : valueFields;
    return new Parsed(
        List.of(shares),
        rejected,
        List.copyOf(errors),
        passedOver,
        hasColumns,
        fields,
        valuelessKeys);
  }
}
