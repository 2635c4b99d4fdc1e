package io.gridfold.client;

import java.util.List;

/**
 * An acknowledged write.
 *
 * @param accepted the good rows, repeats included
 * @param cut every answer at this cut or later holds them
 * @param rejected the bad rows that {@code on_error=skip} passed over
 * @param errors the first 100 of those
 */
public record WriteResult(long accepted, long cut, long rejected, List<BadRow> errors) {
  /** A row's line, or its number in a JSON array, from 1, and what is wrong with it. */
  public record BadRow(long line, String message) {}
}
