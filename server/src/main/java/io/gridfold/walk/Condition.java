package io.gridfold.walk;

import io.gridfold.region.Overlap;

/** A test that a row must pass in order to count, in whichever place. Any thread may use it. */
public interface Condition {
  /** The set of {@link Column}s that it reads. */
  int columns();

  /** How many of a cell's rows pass, as far as its bounds show. */
  Overlap judge(Cell cell);

  /** Unmarks the rows that fail. */
  void keep(RowChunk chunk, long[] marks);

  /** Numbers that differ for any two conditions of its class that pass different rows. */
  long[] words();
}
