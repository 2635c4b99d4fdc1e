package io.gridfold.cell;

import io.gridfold.reading.Selection;
import io.gridfold.reading.Totals;
import io.gridfold.region.Extent;
import io.gridfold.region.Overlap;
import io.gridfold.region.Region;
import org.jspecify.annotations.Nullable;

/**
 * Decides about cells for a question with a {@link Selection}. All its regions go down the trees
 * together: a cell carries a mask of those that may cross it, and one of those that cover it but
 * have not had its totals yet. With no regions, one place covers everything. One thread uses it.
 */
final class Selector {
  /** The masks of the cells that {@link #summarize} last returned. */
  final long[] crossing = new long[Integer.SIZE];

  final long[] covering = new long[Integer.SIZE];

  private final BucketTotals question;
  private final Selection selection;
  private final Region[] regions;
  private final @Nullable Matches matches;

  Selector(BucketTotals question, @Nullable TotalsCache known) {
    this.question = question;
    selection = question.selection;
    regions = selection.regions().toArray(Region[]::new);
    matches = known == null ? null : Matches.ifRepeated(selection, known);
  }

  /** The places that overlap the question's box, as a mask. */
  long places() {
    long places = regions.length == 0 ? 1 : 0;
    for (int place = 0; place < regions.length; place++) {
      places |= regions[place].bounds().overlaps(question.box.extent()) ? 1L << place : 0;
    }
    return places;
  }

  /** As for the children of a cell, for some of a run's slabs and some of the places. */
  int summarizeSlabs(Run run, Cells roots, int slabs, long places) {
    return regions.length == 0
        ? summarize(run, roots, slabs, 0, places)
        : summarize(run, roots, slabs, places, 0);
  }

  /**
   * Adds the totals of those wanted cells that need no closer look, and returns the others. The
   * masks are their parent's.
   */
  int summarize(Run run, Cells cells, int wanted, long mayCross, long covers) {
    long masks = cells.overlappingAndInside(question.box);
    int open = 0;
    for (int rest = Pairs.high(masks) & wanted; rest != 0; rest &= rest - 1) {
      int cell = Integer.numberOfTrailingZeros(rest);
      if (!selection.takesAny(cells.min(cell), cells.max(cell))) {
        continue;
      }
      classify(cells, cell, mayCross, covers);
      if (covering[cell] != 0
          && (Pairs.low(masks) >>> cell & 1) != 0
          && addWhole(run, cells, cell)) {
        covering[cell] = 0;
      }
      open |= (crossing[cell] | covering[cell]) == 0 ? 0 : 1 << cell;
    }
    return open;
  }

  private void classify(Cells cells, int cell, long mayCross, long covers) {
    crossing[cell] = 0;
    covering[cell] = covers;
    Extent extent = cells.extent(cell);
    for (long rest = mayCross; rest != 0; rest &= rest - 1) {
      Overlap overlap = regions[Long.numberOfTrailingZeros(rest)].overlap(extent);
      crossing[cell] |= overlap == Overlap.SOME ? Long.lowestOneBit(rest) : 0;
      covering[cell] |= overlap == Overlap.ALL ? Long.lowestOneBit(rest) : 0;
    }
  }

  /** Adds a cell within the box to the places that cover it, if that takes no scan. */
  private boolean addWhole(Run run, Cells cells, int cell) {
    int bucket = question.bucketOf(cells, cell);
    if (bucket < 0) {
      return false;
    }
    // A cell's summary stands for all its rows, so it serves only if they all match.
    Totals matching = null;
    if (!selection.takesAll(cells.min(cell), cells.max(cell))) {
      if (matches == null || run.firstSlabNumber() == 0) {
        return false;
      }
      matching = matches.of(run, cells, cell, question.totals);
    }
    for (long rest = covering[cell]; rest != 0; rest &= rest - 1) {
      int at = question.inPlace(Long.numberOfTrailingZeros(rest), bucket);
      if (matching == null) {
        cells.addTo(cell, question.totals, at);
      } else {
        question.totals.add(at, matching, 0);
      }
    }
    question.totals.addWork(Long.bitCount(covering[cell]), 0, 0);
    return true;
  }
}
