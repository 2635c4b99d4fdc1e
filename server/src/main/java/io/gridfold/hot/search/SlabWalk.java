package io.gridfold.hot.search;

import io.gridfold.env.Turn;
import io.gridfold.env.Work;
import io.gridfold.hot.slab.Bounds;
import io.gridfold.hot.slab.Slab;
import io.gridfold.reading.Totals;
import io.gridfold.walk.Axis;
import io.gridfold.walk.Cell;
import io.gridfold.walk.Column;
import io.gridfold.walk.QuickFilter;
import io.gridfold.walk.RowFilter;
import io.gridfold.walk.Walk;
import org.jspecify.annotations.Nullable;

/** Offers one slab's cells to a walk, and then their leaves. The thread that makes it uses it. */
final class SlabWalk {
  /** Each bucket reads a cell's rows at the ends again, so with more its leaves are just read. */
  private static final int MOST_SQUARES = 4;

  /** The cell in hand, or one of its leaves, during the spans in hand. */
  private final class SlabCell extends Cell {
    private int leafInCell = CoveredCells.WHOLE_CELL;

    @Override
    protected boolean dividesTime() {
      return true;
    }

    @Override
    public boolean addTotals(Totals totals, int bucket) {
      return cell.squares() <= MOST_SQUARES && take(scratch.covered, null, totals, bucket);
    }

    @Override
    public boolean addMatching(RowFilter conditions, Totals totals, int bucket) {
      return conditions.quick() instanceof QuickFilter quick
          && FilterSearch.serves(slab)
          && take(scratch.matching, quick, totals, bucket);
    }

    private boolean take(
        CoveredCells taken, @Nullable QuickFilter quick, Totals totals, int bucket) {
      if (!taken.hasRoomFor(totals)) {
        taken.addUp(view, walk);
      }
      taken.add(number, leafInCell, quick, totals, bucket);
      return true;
    }
  }

  private final Slab.View view;
  private final Slab slab;
  private final Walk walk;
  private final SearchScratch scratch;
  private final SlabCell cell = new SlabCell();
  private final SlabCell leaf = new SlabCell();
  private int number;

  private SlabWalk(Slab.View view, Walk walk, SearchScratch scratch) {
    this.view = view;
    this.walk = walk;
    this.scratch = scratch;
    slab = view.slab();
  }

  /** Leaves out one span, which may be {@link SlabSpans#NONE}. */
  static void offer(Slab.View view, Walk walk, int leftOut, SearchScratch scratch) {
    Axis times = walk.times();
    SlabSpans spans = scratch.spans;
    for (int first = times.firstFrom(view.slab().fromMillis);
        times.begins(first, view.untilMillis());
        first += spans.size) {
      // The walk counts buckets from the first span that is not empty.
      first = times.interval(times.edge(first));
      spans.take(view, times, first, leftOut);
      if (spans.size > 1 || spans.wants(0)) {
        Work.HOT_PART_SEARCHED.count(1);
        new SlabWalk(view, walk, scratch).offerCells();
      }
    }
  }

  private void offerCells() {
    SlabSpans spans = scratch.spans;
    cell.setBounds(Column.TIME, spans.edges[0], spans.edges[spans.size] - 1);
    leaf.setBounds(Column.TIME, spans.edges[0], spans.edges[spans.size] - 1);
    long places = walk.places();
    int count = slab.cellBounds.find(walk.place(), scratch.found, scratch.masks);
    for (int i = 0; i < count; i++) {
      Turn.giveWay();
      number = scratch.found[i] >> 2;
      slab.cellBounds.giveTo(number, cell);
      slab.giveValues(number, cell);
      if (walk.enter(cell, places, places)) {
        offerLeaves();
      }
    }
    scratch.covered.addUp(view, walk);
    scratch.matching.addUp(view, walk);
  }

  private void offerLeaves() {
    scratch.lines.seen += slab.leafBounds.touch(number, Bounds.CROSSES_BOTH);
    slab.leafBounds.compare(number, walk.place(), Bounds.CROSSES_BOTH, scratch.masks);
    long met = scratch.masks.met;
    scratch.lines.seen += slab.stripes.touch(number, met);
    slab.giveValues(number, leaf);
    scratch.ranks.begin(met);
    for (long rest = met; rest != 0; rest &= rest - 1) {
      leaf.leafInCell = Long.numberOfTrailingZeros(rest);
      int inSlab = Slab.CELL_LEAVES * number + leaf.leafInCell;
      slab.leafBounds.giveTo(inSlab, leaf);
      if (walk.enter(leaf, cell.open(), cell.crossing())) {
        scratch.chunks.add(walk, slab, inSlab, leaf);
      }
    }
    scratch.chunks.scan(walk);
  }
}
