package io.gridfold.client;

import java.util.List;

/**
 * An acknowledged write.
 *
 * @param accepted the rows that are stored, repeats included
 * @param cut every answer at this cut or later holds them
 * @param rejected the bad rows that {@code on_error=skip} left out
 * @param errors the first 100 of those
 * @param expired the rows that are not stored because they are past the dataset's retention
 * @param earliestCut this call put its rows in no answer below this cut. It is below {@code cut} if
 *     the node sent them more than once, and 0 if another of the attempts may have stored them
 * @param attempts how many requests the client sent, which is 1 if it neither retried nor hedged
 * @param passedOver the lines of CSV that were taken for titles or comments, or that {@code skip=}
 *     covers
 * @param missing the rows that had no value for this dataset, under {@code missing=skip}
 * @param erased the rows that are not stored because they match an erasure
 * @param erasedRows their places, from 0, among the rows that were neither bad nor without a value.
 *     It is empty if the node is of 0.6.0
 */
public record WriteResult(
    long accepted,
    long cut,
    long rejected,
    List<BadRow> errors,
    long expired,
    long earliestCut,
    int attempts,
    long passedOver,
    long missing,
    long erased,
    List<Integer> erasedRows) {
  /** One with no erased rows. */
  public WriteResult(
      long accepted,
      long cut,
      long rejected,
      List<BadRow> errors,
      long expired,
      long earliestCut,
      int attempts,
      long passedOver,
      long missing) {
    this(accepted, cut, rejected, errors, expired, earliestCut, attempts, passedOver, missing, 0);
  }

  /** One that does not say which rows were erased. */
  public WriteResult(
      long accepted,
      long cut,
      long rejected,
      List<BadRow> errors,
      long expired,
      long earliestCut,
      int attempts,
      long passedOver,
      long missing,
      long erased) {
    this(
        accepted,
        cut,
        rejected,
        errors,
        expired,
        earliestCut,
        attempts,
        passedOver,
        missing,
        erased,
        List.of());
  }

  /** A row's line, or its number in a JSON array, from 1, and what is wrong with it. */
  public record BadRow(long line, String message) {}
}
