package io.gridfold.cell;

import io.gridfold.walk.Cell;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Cells of any runs that wait at one depth of a search. One thread uses it at a time. */
final class CellBatch {
  static final int CAPACITY = 64;

  final Cells cells = new Cells(CAPACITY);

  /** What a walk has found of each. */
  final Cell[] judged = Stream.generate(Cell::new).limit(CAPACITY).toArray(Cell[]::new);

  private final @Nullable Run[] runs = new Run[CAPACITY];

  void add(Run run, Cells siblings, int cell, Cell entered) {
    runs[cells.size()] = run;
    judged[cells.size()].copy(entered);
    cells.add(siblings, cell);
  }

  /** Whether another block of siblings might not fit. */
  boolean isFull() {
    return cells.size() > CAPACITY - Integer.SIZE;
  }

  Run run(int cell) {
    return Objects.requireNonNull(runs[cell]);
  }

  /** Lets go of the runs too, so that an idle thread keeps no file mapped. */
  void clear() {
    Arrays.fill(runs, 0, cells.size(), null);
    cells.clear();
  }
}
