package io.gridfold.piece;

import io.gridfold.cell.Tail;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Totals;
import java.util.function.ObjIntConsumer;

/** A version of a tile, whose rows are numbered in the order in which its store took them. */
public interface NumberedRows {
  /** The number that the next row will get. */
  long addedRows();

  /** So many of the last rows are still in tails. */
  long rowsInTails();

  /** Hands on each tail with some of the last rows, oldest first, and the first such row in it. */
  void forEachOfLast(long rows, ObjIntConsumer<Tail> action);

  void aggregate(Box clip, Buckets buckets, Totals totals);

  /** Whether it has all the rows before a number, and can hand on all the others. */
  default boolean followsOn(long number) {
    return number <= addedRows() && addedRows() - number <= rowsInTails();
  }
}
