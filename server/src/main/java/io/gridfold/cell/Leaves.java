package io.gridfold.cell;

import io.gridfold.reading.Box;
import io.gridfold.walk.RowFilter;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Walks the leaves of a run that overlap a box, and may hold selected rows. One thread uses it at a
 * time.
 */
final class Leaves {
  private record Pending(Cells siblings, int cell) {}

  private final Run run;
  private final Box box;
  private final RowFilter filter;
  private final ArrayDeque<Pending> pending = new ArrayDeque<>();
  private final Leaf leaf = new Leaf();
  private final RunCell judged = new RunCell(leaf, null);

  Leaves(Run run, Box box, RowFilter filter) {
    this.filter = filter;
    this.run = run;
    this.box = box;
    if (!box.isEmpty()) {
      push(run.slabs());
    }
  }

  /** Whether no cell is left to visit. It does not read the run's file. */
  boolean isDone() {
    return pending.isEmpty();
  }

  /** The next leaf, valid until the next call, or null after the last. */
  @Nullable Leaf next() {
    while (!isDone()) {
      Pending next = pending.pop();
      int children = next.siblings().children(next.cell());
      if (children == 0) {
        leaf.open(run, next.siblings(), next.cell());
        return leaf;
      }
      Cells cells = new Cells(children).readChildren(run.image(), next.siblings(), next.cell());
      announce(cells, push(cells), next.siblings().offset(next.cell()));
    }
    return null;
  }

  /** Siblings are written one after the other, and then the block of their cells. */
  private void announce(Cells cells, int wanted, int blockOffset) {
    for (int rest = wanted; rest != 0; rest &= rest - 1) {
      int cell = Integer.numberOfTrailingZeros(rest);
      if (cells.children(cell) == 0) {
        int until = cell + 1 < cells.size() ? cells.offset(cell + 1) : blockOffset;
        run.image().announce(cells.offset(cell), until);
      }
    }
  }

  /** Returns a mask of the cells that it took. */
  private int push(Cells cells) {
    int taken = 0;
    int overlapping = cells.overlapping(box);
    for (int cell = cells.size() - 1; cell >= 0; cell--) {
      if ((overlapping >>> cell & 1) != 0 && filter.mayTake(judged.become(run, cells, cell))) {
        pending.push(new Pending(cells, cell));
        taken |= 1 << cell;
      }
    }
    return taken;
  }
}
