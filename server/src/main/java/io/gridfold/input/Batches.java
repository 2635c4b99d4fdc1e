package io.gridfold.input;

import io.gridfold.reading.RowsBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Gathers one input's good and bad rows, and hands them on in batches. One thread uses it. */
final class Batches {
  private final InputFormat format;
  private final boolean skipsBadRows;
  private final int expectedRows;
  private final int batchRows;
  private final Consumer<Parsed> sink;
  private final List<Parsed.BadRow> errors = new ArrayList<>();
  private RowsBuilder rows;
  private long rejected;
  private int errorsKept;

  Batches(
      InputFormat format,
      InputOptions options,
      int expectedRows,
      int batchRows,
      Consumer<Parsed> sink) {
    this.format = format;
    this.skipsBadRows = options.skipsBadRows();
    this.expectedRows = expectedRows;
    this.batchRows = batchRows;
    this.sink = sink;
    rows = new RowsBuilder(expectedRows);
  }

  RowsBuilder rows() {
    return rows;
  }

  /** Throws {@link BadInputException}, unless bad rows are skipped. */
  void reject(long line, String reason) {
    if (!skipsBadRows) {
      throw new BadInputException(format, line, reason);
    }
    rejected++;
    if (errorsKept < Parsed.MAX_ERRORS) {
      errorsKept++;
      errors.add(new Parsed.BadRow(line, reason));
    }
  }

  void handOnIfFull() {
    if (rows.size() >= batchRows) {
      sink.accept(current());
      rows = new RowsBuilder(expectedRows);
      rejected = 0;
      errors.clear();
    }
  }

  /** What has not been handed on. */
  Parsed current() {
    return new Parsed(rows.build(), rejected, List.copyOf(errors));
  }
}
