package io.gridfold.cell;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Cells of any runs that wait at one depth of a search. One thread uses it at a time. */
final class CellBatch {
  static final int CAPACITY = 64;

  final Cells cells = new Cells(CAPACITY);

  /** Each cell's masks, in a search with a {@link Selector}. */
  final long[] crossing = new long[CAPACITY];

  final long[] covering = new long[CAPACITY];
  private final @Nullable Run[] runs = new Run[CAPACITY];

  /** Adds the cells that a mask names. */
  void add(Run run, Cells siblings, int mask) {
    for (int rest = mask; rest != 0; rest &= rest - 1) {
      runs[cells.size()] = run;
      cells.add(siblings, Integer.numberOfTrailingZeros(rest));
    }
  }

  /** Takes the masks of the cells that are added next. */
  void note(Selector selector, int mask) {
    int at = cells.size();
    for (int rest = mask; rest != 0; rest &= rest - 1, at++) {
      crossing[at] = selector.crossing[Integer.numberOfTrailingZeros(rest)];
      covering[at] = selector.covering[Integer.numberOfTrailingZeros(rest)];
    }
  }

  /** Whether another mask might not fit. */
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
