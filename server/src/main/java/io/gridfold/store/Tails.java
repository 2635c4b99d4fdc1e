package io.gridfold.store;

import io.gridfold.cell.Tail;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.function.ToLongFunction;

/**
 * A version's tails. Every new row joins the <b>arrivals</b>, where rows are numbered in their
 * order. While the tile has a front, folding <b>divides</b> them between its head and the
 * <b>side</b> tails. The last divided rows stay a while, for the kept pieces to catch up with.
 *
 * @param addedRows the number that the next row will get
 * @param foldedRows the folding job has seen the rows before this number
 * @param dividedRows the rows before this number count elsewhere, and no more among the arrivals
 * @param offeredRows how many have met the sieve, repeats included
 */
record Tails(
    List<Tail> side,
    List<Tail> arrivals,
    long addedRows,
    long foldedRows,
    long dividedRows,
    long offeredRows) {
  static final Tails NONE = new Tails(List.of(), List.of(), 0, 0, 0, 0);

  /** How many of the arrivals are held only there. */
  long waitingRows() {
    return addedRows - dividedRows;
  }

  long unfoldedRows() {
    return addedRows - foldedRows;
  }

  long arrivalRows() {
    return sum(arrivals, Tail::rows);
  }

  /** The rows that count here. */
  long rows() {
    return sum(side, Tail::rows) + waitingRows();
  }

  /** A large tail's divided rows go within seconds, and a checkpoint would free them no sooner. */
  long memoryBytes() {
    long passed = Math.max(0, arrivalRows() - waitingRows() - Contents.PASSING_ROWS);
    long room = Math.max(1, sum(arrivals, tail -> tail.contents().timeMillis().length));
    return sum(side, Tail::memoryBytes) + sum(arrivals, Tail::memoryBytes) * (room - passed) / room;
  }

  boolean isEmpty() {
    return side.isEmpty() && arrivals.isEmpty();
  }

  private static long sum(List<Tail> tails, ToLongFunction<Tail> measure) {
    long sum = 0;
    for (Tail tail : tails) {
      sum += measure.applyAsLong(tail);
    }
    return sum;
  }

  /** Where a repeat may be, newest first. */
  List<Tail> all() {
    var all = new ArrayList<>(side);
    all.addAll(arrivals);
    return all.reversed();
  }

  /** Hands on each tail with waiting rows, oldest first, and the first such row in it. */
  void forEachWaiting(ObjIntConsumer<Tail> action) {
    forEachOfLast(waitingRows(), action);
  }

  /** The same for so many of the last arrivals. */
  void forEachOfLast(long lastRows, ObjIntConsumer<Tail> action) {
    int first = arrivals.size();
    long rows = 0;
    while (rows < lastRows) {
      rows += arrivals.get(--first).rows();
    }
    for (int i = first, skipped = (int) (rows - lastRows); i < arrivals.size(); i++, skipped = 0) {
      action.accept(arrivals.get(i), skipped);
    }
  }

  /** Some times of so many of the last arrivals, evenly apart and in their order. */
  long[] sampleLast(long rows, int count) {
    long[] times = new long[count];
    int tail = arrivals.size();
    long firstNumber = addedRows;
    for (int i = count - 1; i >= 0; i--) {
      long number = addedRows - rows + i * rows / count;
      while (firstNumber > number) {
        firstNumber -= arrivals.get(--tail).rows();
      }
      times[i] = arrivals.get(tail).contents().timeMillis()[(int) (number - firstNumber)];
    }
    return times;
  }

  /**
   * These earlier tails, folded and divided as far as later ones are, which is not beyond their
   * rows.
   */
  Tails asFarAs(Tails later) {
    return new Tails(side, arrivals, addedRows, later.foldedRows, later.dividedRows, offeredRows);
  }

  /** The number of the first row in the tail that has one. */
  long tailStart(long number) {
    long first = addedRows;
    for (int tail = arrivals.size() - 1; first > number; tail--) {
      first -= arrivals.get(tail).rows();
    }
    return first;
  }

  /** With arrivals that have so many rows more. */
  Tails added(List<Tail> grown, int newRows, long newOfferedRows) {
    return new Tails(
        side, join(arrivals, grown), addedRows + newRows, foldedRows, dividedRows, newOfferedRows);
  }

  Tails folded(long number) {
    return new Tails(
        side, arrivals, addedRows, Math.max(foldedRows, number), dividedRows, offeredRows);
  }

  /**
   * After so many more rows have been divided. At least {@code keptRows} of the divided ones stay.
   */
  Tails divided(long rows, List<Tail> grownSide, int keptRows) {
    long until = dividedRows + rows;
    long number = addedRows - arrivalRows();
    int first = 0;
    while (first + 1 < arrivals.size() && number + arrivals.get(first).rows() <= until - keptRows) {
      number += arrivals.get(first++).rows();
    }
    return new Tails(
        join(side, grownSide),
        from(first),
        addedRows,
        Math.max(foldedRows, until),
        until,
        offeredRows);
  }

  /**
   * Without the arrivals before a number, at which a tail ends. Those that wait become side tails
   * as they are, so they must begin with a tail too.
   */
  Tails setAside(long until) {
    var all = new ArrayList<>(side);
    int first = 0;
    for (long number = addedRows - arrivalRows();
        number < until;
        number += arrivals.get(first++).rows()) {
      if (number >= dividedRows) {
        all.add(arrivals.get(first));
      }
    }
    return new Tails(
        List.copyOf(all), from(first), addedRows, Math.max(foldedRows, until), until, offeredRows);
  }

  /** Without so many of the first side tails. */
  Tails sealed(int count) {
    return new Tails(
        List.copyOf(side.subList(count, side.size())),
        arrivals,
        addedRows,
        foldedRows,
        dividedRows,
        offeredRows);
  }

  private List<Tail> from(int first) {
    return first == 0 ? arrivals : List.copyOf(arrivals.subList(first, arrivals.size()));
  }

  /** A tail that has grown takes the place of what it was. */
  private static List<Tail> join(List<Tail> tails, List<Tail> grown) {
    if (grown.isEmpty()) {
      return tails;
    }
    var all = new ArrayList<>(tails);
    for (Tail tail : grown) {
      if (!all.isEmpty() && tail.continues(all.getLast())) {
        all.removeLast();
      }
      all.add(tail);
    }
    return List.copyOf(all);
  }
}
