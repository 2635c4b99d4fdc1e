package io.gridfold.input;

import io.gridfold.reading.Rows;
import java.util.List;

/**
 * An input, or one batch of it.
 *
 * @param rejected the bad rows that {@code on_error=skip} left out
 * @param errors those of them that are among the input's first {@link #MAX_ERRORS}
 * @param passedOver the lines of CSV that were taken for titles or comments, or that {@code skip=}
 *     covers
 */
public record Parsed(Rows rows, long rejected, List<BadRow> errors, long passedOver) {
  public static final int MAX_ERRORS = 100;

  /** A row's line, or its number in a JSON array, from 1, and what is wrong with it. */
  public record BadRow(long line, String message) {}
}
