package io.gridfold.input.row;

import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import java.util.List;
import java.util.stream.IntStream;

/**
 * An input, or one batch of it.
 *
 * @param rejected the bad rows that {@code on_error=skip} left out
 * @param errors those of them that are among the input's first {@link #MAX_ERRORS}
 * @param passedOver the lines of CSV that were taken for titles or comments, or that {@code skip=}
 *     covers
 * @param foundTags for {@link NamedTags}, the mask of the tags whose keys the input has had so far
 * @param quantity the {@link Quantity} of all its rows
 * @param hasColumns whether it is CSV with a header or a row that shows its columns
 */
public record Parsed(
    Rows rows,
    long rejected,
    List<BadRow> errors,
    long passedOver,
    int foundTags,
    String quantity,
    boolean hasColumns) {
  public static final int MAX_ERRORS = 100;

  /** The code of a rejected row that {@code Input.streamForSeal} hands on. No tags have it. */
  public static final int BAD_TAGS = Character.MAX_VALUE;

  public Parsed(Rows rows, long rejected, List<BadRow> errors, long passedOver) {
    this(rows, rejected, errors, passedOver, 0, Quantity.UNNAMED, false);
  }

  /** Leaves out the rows that have {@link #BAD_TAGS}. */
  public Parsed withoutBadTags() {
    if (IntStream.range(0, rows.size()).noneMatch(row -> rows.tag(row) == BAD_TAGS)) {
      return this;
    }
    var good = new RowsBuilder(rows.size());
    IntStream.range(0, rows.size())
        .filter(row -> rows.tag(row) != BAD_TAGS)
        .forEach(row -> good.add(rows, row));
    return new Parsed(good.build(), rejected, errors, passedOver, foundTags, quantity, hasColumns);
  }

  /** A row's line, or its number in a JSON array, from 1, and what is wrong with it. */
  public record BadRow(long line, String message) {}
}
