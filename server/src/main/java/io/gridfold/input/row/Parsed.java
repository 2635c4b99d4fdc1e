package io.gridfold.input.row;

import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An input, or one batch of it.
 *
 * @param rejected the bad rows that {@code on_error=skip} left out
 * @param errors those of them that are among the input's first {@link #MAX_ERRORS}
 * @param passedOver the lines of CSV that were taken for titles or comments, or that {@code skip=}
 *     covers
 * @param quantity the {@link Quantity} of all its rows
 * @param hasColumns whether it is CSV with a header or a row that shows its columns
 */
public record Parsed(
    Rows rows,
    long rejected,
    List<BadRow> errors,
    long passedOver,
    String quantity,
    boolean hasColumns) {
  public static final int MAX_ERRORS = 100;

  /** The code of a rejected row that {@link Batches#keepsBadTags} hands on. No tags have it. */
  public static final int BAD_TAGS = Character.MAX_VALUE;

  public Parsed(Rows rows, long rejected, List<BadRow> errors, long passedOver) {
    this(rows, rejected, errors, passedOver, Quantity.UNNAMED, false);
  }

  /** Leaves out the rows that have {@link #BAD_TAGS}. */
  public Parsed withoutBadTags() {
    return keeping(row -> rows.tag(row) != BAD_TAGS, rejected, errors);
  }

  /** Counts the other rows as bad, for one cause. */
  public Parsed rejectingAllBut(IntPredicate good, String cause) {
    long bad = IntStream.range(0, rows.size()).filter(good.negate()).count();
    return keeping(
        good,
        rejected + bad,
        Stream.concat(errors.stream(), Stream.of(new BadRow(0, cause))).toList());
  }

  private Parsed keeping(IntPredicate good, long bad, List<BadRow> faults) {
    if (IntStream.range(0, rows.size()).allMatch(good)) {
      return this;
    }
    var kept = new RowsBuilder(rows.size());
    IntStream.range(0, rows.size()).filter(good).forEach(row -> kept.add(rows, row));
    return new Parsed(kept.build(), bad, faults, passedOver, quantity, hasColumns);
  }

  /** A row's line, or its number in a JSON array, from 1, and what is wrong with it. */
  public record BadRow(long line, String message) {}
}
