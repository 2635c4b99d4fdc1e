package io.gridfold.cell;

import io.gridfold.env.Turn;
import io.gridfold.env.Work;
import io.gridfold.kernel.Kernels;
import io.gridfold.reading.Box;
import io.gridfold.reading.Rows;
import io.gridfold.walk.Marks;
import io.gridfold.walk.PlainBox;
import io.gridfold.walk.Walk;
import java.util.Arrays;

/** Offers a walk the rows that are not in cells. Any thread may call it. */
final class TailScan {
  /** If a box holds one row in so many, vectors add them up sooner than a list of them is made. */
  private static final int DENSE_ONE_IN = 16;

  private TailScan() {}

  /** Returns how many rows were in the box's place. */
  static int offer(Tail tail, int firstRow, Walk walk) {
    Rows rows = tail.contents();
    PlainBox plain = walk.plainBox();
    Box times = tail.bounds().intersect(walk.box());
    int firstSpan = walk.times().interval(times.fromMillis());
    int endSpan = walk.times().interval(times.untilMillis() - 1) + 1;
    Work.ROW_SCANNED.count(rows.size() - firstRow);
    Scratch scratch = Scratch.get();
    int[] found = scratch.leafRows;
    int inPlace = 0;
    for (int from = firstRow; from < rows.size(); from += found.length) {
      Turn.giveWay();
      int until = Math.min(rows.size(), from + found.length);
      int words = (until - from) / Long.SIZE;
      int marked = markInPlace(rows, from, words, walk.box(), scratch.tailMarks);
      inPlace += marked;
      if (plain != null
          && (long) DENSE_ONE_IN * marked > (long) Long.SIZE * words * (endSpan - firstSpan)) {
        for (int span = firstSpan; span < endSpan; span++) {
          addSpan(tail, from, words, plain, span, scratch);
        }
        Arrays.fill(scratch.tailMarks, 0);
      }
      int count = list(rows, from, until, walk.box(), scratch);
      long seen = 0;
      for (int i = 0; i < count; i++) {
        seen += rows.timeMillis()[found[i]] + rows.valueE6()[found[i]];
      }
      scratch.touched += seen;
      if (plain != null) {
        for (int i = 0; i < count; i++) {
          int row = found[i];
          plain.add(
              rows.lonE7()[row], rows.latE7()[row], rows.timeMillis()[row], rows.valueE6()[row]);
        }
      } else {
        walk.scan(rows, found, count);
      }
    }
    walk.addWork(0, rows.size() - firstRow, rows.size() - firstRow);
    return inPlace;
  }

  /** Adds up the marked rows of some words that lie in one span. */
  private static void addSpan(
      Tail tail, int from, int words, PlainBox plain, int span, Scratch scratch) {
    int rows = Long.SIZE * words;
    long[] marks = scratch.mask;
    System.arraycopy(scratch.tailMarks, 0, marks, 0, words);
    if (tail.bounds().fromMillis() < plain.times.edge(span)) {
      keepByTime(tail, from, words, plain.times.edge(span), -1, scratch);
    }
    if (tail.bounds().untilMillis() > plain.times.edge(span + 1)) {
      keepByTime(tail, from, words, plain.times.edge(span + 1), 0, scratch);
    }
    long[] sums = new long[4];
    Kernels.rows().total(tail.contents().valueE6(), from, rows, marks, sums);
    plain.totals.addHalves(span, Marks.count(marks, rows), sums[0], sums[1], sums[2], sums[3]);
  }

  /** Keeps the rows before a time, or with {@code flip} at -1 the others. */
  private static void keepByTime(
      Tail tail, int from, int words, long millis, long flip, Scratch scratch) {
    Kernels.rows()
        .markBelow(tail.contents().timeMillis(), from, Long.SIZE * words, millis, scratch.spare);
    for (int word = 0; word < words; word++) {
      scratch.mask[word] &= scratch.spare[word] ^ flip;
    }
  }

  /** Marks those of some words' rows that are in the box's place, and returns how many they are. */
  private static int markInPlace(Rows rows, int from, int words, Box box, long[] marks) {
    Arrays.fill(marks, 0, words, -1);
    Kernels.rows()
        .keepWithin(
            rows.lonE7(),
            rows.latE7(),
            from,
            words,
            box.lonFromE7(),
            box.latFromE7(),
            box.lonUntilE7() - 1,
            box.latUntilE7() - 1,
            marks);
    return Marks.count(marks, Long.SIZE * words);
  }

  /** Lists the marked rows, and those after the last whole word that are in the box's place. */
  private static int list(Rows rows, int from, int until, Box box, Scratch scratch) {
    int[] found = scratch.leafRows;
    long[] marks = scratch.tailMarks;
    int words = (until - from) / Long.SIZE;
    int count = 0;
    for (int word = 0; word < words; word++) {
      for (long rest = marks[word]; rest != 0; rest &= rest - 1) {
        found[count++] = from + Long.SIZE * word + Long.numberOfTrailingZeros(rest);
      }
    }
    for (int row = from + Long.SIZE * words; row < until; row++) {
      found[count] = row;
      count += box.contains(rows.lonE7()[row], rows.latE7()[row], box.fromMillis()) ? 1 : 0;
    }
    return count;
  }
}
