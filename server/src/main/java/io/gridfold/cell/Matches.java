package io.gridfold.cell;

import io.gridfold.cell.codec.Hashes;
import io.gridfold.cell.codec.Pairs;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Totals;
import io.gridfold.region.Digest;
import io.gridfold.walk.RowFilter;
import io.gridfold.walk.Walk;
import org.jspecify.annotations.Nullable;

/**
 * Cells' totals of the rows that meet a filter's conditions. Nearly every cell holds a parked car,
 * so its own summary seldom serves a range of values. These are worked out on first use and
 * remembered, and then serve every box and region with those conditions. One thread uses it.
 */
final class Matches {
  private static final Buckets EVERYWHERE = Buckets.of(Box.ALL);

  private final RowFilter conditions;
  private final TotalsCache known;

  private Matches(RowFilter conditions, TotalsCache known) {
    this.conditions = conditions;
    this.known = known;
  }

  /** Null unless the filter has conditions that have been asked for lately. */
  static @Nullable Matches ifRepeated(RowFilter filter, TotalsCache known) {
    RowFilter conditions = filter.anywhere();
    return !conditions.takesAll() && known.isRepeated(conditions.key())
        ? new Matches(conditions, known)
        : null;
  }

  /** Adds a cell's matching rows to a bucket. Rows that it reads count as work. */
  void add(Run run, Cells cells, int cell, Totals totals, int bucket) {
    // A cell's offset names it within its run, and siblings are neighbours in the table.
    Digest key = conditions.key();
    long number = run.firstSlabNumber() + cell;
    var name = new Digest(key.high(), key.low() ^ Pairs.of(cells.offset(cell), cell));
    int neighbours = Pairs.low(key.high() + Hashes.reading(cells.offset(0), number - cell, 0, 0));
    if (!known.addKnown(number, name, neighbours, totals, bucket)) {
      Totals own = learn(run, cells, cell);
      known.remember(number, name, neighbours, own, 0);
      totals.add(bucket, own, 0);
      totals.addWork(0, own.rowsScanned(), 0);
    }
  }

  private Totals learn(Run run, Cells cells, int cell) {
    var totals = new Totals(1);
    Walk walk = Walk.of(Box.ALL, EVERYWHERE, totals).under(conditions);
    if (cells.children(cell) == 0) {
      RunCell leaf = new RunCell(Scratch.get().leaf, null).become(run, cells, cell);
      if (walk.enter(leaf, 1, 0)) {
        walk.scan(leaf.openLeaf());
      }
    } else {
      var each = new RunCell(Scratch.get().leaf, this);
      Cells children = new Cells(cells.children(cell)).readChildren(run.image(), cells, cell);
      // None stays open, since each gives its own totals or comes back here.
      for (int child = 0; child < children.size(); child++) {
        walk.enter(each.become(run, children, child), 1, 0);
      }
    }
    return totals;
  }
}
