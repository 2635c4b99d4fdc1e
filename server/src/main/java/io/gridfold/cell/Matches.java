package io.gridfold.cell;

import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Selection;
import io.gridfold.reading.Totals;
import io.gridfold.region.Digest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Cells' summaries for one range of values. Nearly every cell holds a parked car, so its own
 * summary seldom serves a filter. These are worked out on first use and remembered, and then serve
 * every box and region with that filter. One thread uses it.
 */
final class Matches {
  private final Selection values;
  private final TotalsCache known;
  private final Digest key;

  private Matches(Selection values, TotalsCache known, Digest key) {
    this.values = values;
    this.known = known;
    this.key = key;
  }

  /** Null unless the selection has a range that has been asked for lately. */
  static @Nullable Matches ifRepeated(Selection selection, TotalsCache known) {
    Selection values = selection.in(List.of());
    if (values.selectsAll()) {
      return null;
    }
    Digest key = Digest.of(values.minE6(), values.maxE6());
    return known.isRepeated(key) ? new Matches(values, known, key) : null;
  }

  /** The totals of a cell's matching rows, in one bucket. Rows that it reads count as work. */
  Totals of(Run run, Cells cells, int cell, Totals work) {
    var totals = new Totals(1);
    // A cell's offset names it within its run, and siblings are neighbours in the table.
    long number = run.firstSlabNumber() + cell;
    var name = new Digest(key.high(), key.low() ^ Pairs.of(cells.offset(cell), cell));
    int neighbours = Pairs.low(key.high() + Hashes.reading(cells.offset(0), number - cell, 0, 0));
    if (!known.addKnown(number, name, neighbours, totals, 0)) {
      if (cells.children(cell) == 0) {
        var question = new BucketTotals(Box.ALL, Buckets.of(Box.ALL).selecting(values), totals);
        new LeafScan(question).addSelected(run, cells, cell, 0, 1);
        work.addWork(0, totals.rowsScanned(), 0);
      } else {
        addChildren(run, cells, cell, totals, work);
      }
      known.remember(number, name, neighbours, totals, 0);
    }
    return totals;
  }

  private void addChildren(Run run, Cells parents, int parent, Totals totals, Totals work) {
    Cells cells = new Cells(parents.children(parent)).readChildren(run.image(), parents, parent);
    for (int cell = 0; cell < cells.size(); cell++) {
      if (values.takesAll(cells.min(cell), cells.max(cell))) {
        cells.addTo(cell, totals, 0);
      } else if (values.takesAny(cells.min(cell), cells.max(cell))) {
        totals.add(0, of(run, cells, cell, work), 0);
      }
    }
  }
}
