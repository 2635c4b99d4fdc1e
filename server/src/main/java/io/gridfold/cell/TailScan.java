package io.gridfold.cell;

import io.gridfold.env.Turn;
import io.gridfold.reading.Box;
import io.gridfold.reading.Rows;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** Adds up rows that are not in cells. Any thread may call it. */
final class TailScan {
  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;

  private TailScan() {}

  /** Returns how many rows were in the box's place. */
  static int add(Rows rows, int firstRow, BucketTotals question) {
    Scratch scratch = Scratch.get();
    int[] found = scratch.leafRows;
    int inPlace = 0;
    for (int from = firstRow; from < rows.size(); from += found.length) {
      Turn.giveWay();
      int count =
          findInPlace(
              rows, from, Math.min(rows.size(), from + found.length), question.box, scratch);
      inPlace += count;
      long seen = 0;
      for (int i = 0; i < count; i++) {
        seen += rows.timeMillis()[found[i]] + rows.valueE6()[found[i]];
      }
      scratch.touched += seen;
      if (question.selection.selectsAll()) {
        for (int i = 0; i < count; i++) {
          addRow(rows, found[i], 0, question);
        }
      } else if (count > 0) {
        RowSelector.select(
            rows,
            found,
            count,
            question.box,
            question.selection,
            (place, row) -> addRow(rows, row, place, question));
      }
    }
    question.totals.addWork(0, rows.size() - firstRow, rows.size() - firstRow);
    return inPlace;
  }

  private static void addRow(Rows rows, int row, int place, BucketTotals question) {
    question.add(
        place, rows.lonE7()[row], rows.latE7()[row], rows.timeMillis()[row], rows.valueE6()[row]);
  }

  /** Lists the rows that may be in the box's place. The comparing has no branch to mispredict. */
  private static int findInPlace(Rows rows, int from, int until, Box box, Scratch scratch) {
    int[] found = scratch.leafRows;
    int[] masks = scratch.laneMasks;
    int vectors = (until - from) / INTS.length();
    for (int vector = 0; vector < vectors; vector++) {
      IntVector lon = IntVector.fromArray(INTS, rows.lonE7(), from + vector * INTS.length());
      IntVector lat = IntVector.fromArray(INTS, rows.latE7(), from + vector * INTS.length());
      masks[vector] =
          (int)
              lon.compare(VectorOperators.GE, box.lonFromE7())
                  .and(lon.lt(box.lonUntilE7()))
                  .and(lat.compare(VectorOperators.GE, box.latFromE7()))
                  .and(lat.lt(box.latUntilE7()))
                  .toLong();
    }
    int count = 0;
    for (int vector = 0; vector < vectors; vector++) {
      for (int lanes = masks[vector]; lanes != 0; lanes &= lanes - 1) {
        found[count++] = from + vector * INTS.length() + Integer.numberOfTrailingZeros(lanes);
      }
    }
    for (int row = from + vectors * INTS.length(); row < until; row++) {
      found[count++] = row;
    }
    return count;
  }
}
