package io.gridfold.cell;

import io.gridfold.env.Turn;
import io.gridfold.env.Work;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Totals;
import io.gridfold.region.Digest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Adds up parts for one question, in one descent for all its buckets. A cell that lies within one
 * bucket gives its summary, and only leaves that an edge crosses are read. Waiting for memory is
 * the main cost, so it goes down all the trees together, level by level, and fetches each batch's
 * blocks at once. A {@link Selector} steers the same descent for regions and ranges of values. The
 * thread that makes it uses it.
 */
public final class Search {
  /** A mask of a run's slabs or slices that edges cross, and one of the places sought in them. */
  private record Crossed(Run run, Cells roots, int slabs, long places) {}

  private final BucketTotals question;
  private final LeafScan leaves;
  private final Scratch scratch = Scratch.get();
  private final List<Crossed> crossed = new ArrayList<>();

  private final @Nullable TotalsCache known;

  /** Null for a plain box. */
  private final @Nullable Selector selector;

  /** What each place's totals are remembered by. */
  private Digest[] keys = {};

  /** The places that the box overlaps, and those of them that have been asked for lately. */
  private long places = 1;

  private long repeated;

  private Search(BucketTotals question, @Nullable TotalsCache known) {
    this.question = question;
    this.known = known;
    leaves = new LeafScan(question);
    selector = question.selection.selectsAll() ? null : new Selector(question, known);
  }

  /** Adds the parts' readings that lie in both the clip and the buckets. */
  public static void aggregate(
      List<? extends Part> parts,
      Box clip,
      Buckets buckets,
      Totals totals,
      @Nullable TotalsCache known) {
    var question = new BucketTotals(clip, buckets, totals);
    var search = new Search(question, known);
    search.notePlaces();
    for (Part part : parts) {
      if (question.box.overlaps(part.bounds())) {
        switch (part) {
          case Run run -> search.addSlabs(run);
          case Tail tail -> search.addTail(tail);
        }
      }
    }
    search.descend();
  }

  private void notePlaces() {
    if (selector != null) {
      places = selector.places();
    }
    if (known != null && question.onePlace) {
      keys = TotalsCache.keys(question.box, question.selection);
      for (long rest = places; rest != 0; rest &= rest - 1) {
        boolean again = known.isRepeated(keys[Long.numberOfTrailingZeros(rest)]);
        repeated |= again ? Long.lowestOneBit(rest) : 0;
      }
    }
  }

  private void addTail(Tail tail) {
    if (known == null) {
      TailScan.add(tail.contents(), 0, question);
    } else {
      tail.cells()
          .add(
              tail,
              question,
              known,
              run -> {
                if (question.box.overlaps(run.bounds())) {
                  addSlabs(run);
                }
              });
    }
  }

  private void addSlabs(Run run) {
    addRoots(run, run.slabs(), 0);
  }

  /** A period that an edge in time crosses gives way to its slices, which count as slabs. */
  private void addRoots(Run run, Cells roots, int firstRoot) {
    int slabs =
        selector == null
            ? question.summarize(roots)
            : Pairs.high(roots.overlappingAndInside(question.box));
    int recalled = 0;
    for (int rest = slabs; rest != 0; rest &= rest - 1) {
      int slab = Integer.numberOfTrailingZeros(rest);
      int span = question.times.interval(roots.timeMin(slab));
      boolean inOneSpan = span == question.times.interval(roots.timeMax(slab));
      if (inOneSpan && known != null && repeated != 0 && run.firstSlabNumber() != 0) {
        recall(
            known,
            new Crossed(run, roots, 1 << slab, repeated),
            run.firstSlabNumber() + firstRoot + slab,
            span);
        recalled |= 1 << slab;
      } else if (!inOneSpan && roots.isDividedInTime(slab)) {
        addRoots(run, readSlices(run, roots, slab), Run.firstChild(firstRoot + slab));
        slabs ^= 1 << slab;
      }
    }
    crossed.add(new Crossed(run, roots, slabs ^ recalled, places));
    if (recalled != 0 && repeated != places) {
      crossed.add(new Crossed(run, roots, recalled, places ^ repeated));
    }
  }

  private Cells readSlices(Run run, Cells roots, int root) {
    roots.wantChildren(run.image(), root, scratch.prefetch);
    scratch.touched += scratch.prefetch.fetch();
    return new Cells(roots.children(root)).readChildren(run.image(), roots, root);
  }

  /** Adds one slab, which lies within a span, to the repeated places through remembered totals. */
  private void recall(TotalsCache totalsCache, Crossed slab, long number, int span) {
    Totals totals = question.totals;
    long unknown = 0;
    for (long rest = repeated; rest != 0; rest &= rest - 1) {
      int place = Long.numberOfTrailingZeros(rest);
      Digest key = keys[place];
      if (totalsCache.addKnown(
          number, key, TotalsCache.hash(key), totals, question.inPlace(place, span))) {
        totals.addWork(1, 0, 0);
      } else {
        unknown |= 1L << place;
      }
    }
    if (unknown != 0) {
      Totals own = searchAlone(new Crossed(slab.run(), slab.roots(), slab.slabs(), unknown));
      for (long rest = unknown; rest != 0; rest &= rest - 1) {
        int place = Long.numberOfTrailingZeros(rest);
        totalsCache.remember(number, keys[place], TotalsCache.hash(keys[place]), own, place);
        totals.add(question.inPlace(place, span), own, place);
      }
      totals.addWork(own.cellsSummarized(), own.rowsScanned(), 0);
    }
  }

  /** One bucket for each place. */
  private Totals searchAlone(Crossed slab) {
    Buckets whole = Buckets.of(question.box).selecting(question.selection);
    var own = new Totals(whole.count());
    var search = new Search(new BucketTotals(question.box, whole, own), known);
    search.crossed.add(slab);
    search.descend();
    return own;
  }

  private void descend() {
    try {
      for (Crossed each : crossed) {
        Run run = each.run();
        int slabs =
            selector == null
                ? each.slabs()
                : selector.summarizeSlabs(run, each.roots(), each.slabs(), each.places());
        Work.STORED_PART_SEARCHED.count(Integer.bitCount(slabs));
        queue(run, each.roots(), slabs, 0);
      }
      for (int depth = 0; depth < scratch.depths(); depth++) {
        enter(depth);
      }
    } finally {
      scratch.release();
    }
  }

  private void queue(Run run, Cells siblings, int mask, int depth) {
    CellBatch batch = scratch.batch(depth);
    if (selector != null) {
      batch.note(selector, mask);
    }
    batch.add(run, siblings, mask);
    if (batch.isFull()) {
      enter(depth);
    }
  }

  /** Empties the batch at a depth, into the totals and the next batch. */
  private void enter(int depth) {
    Turn.giveWay();
    CellBatch batch = scratch.batch(depth);
    Cells cells = batch.cells;
    for (int cell = 0; cell < cells.size(); cell++) {
      boolean onEdge = selector != null && batch.crossing[cell] != 0;
      if (cells.children(cell) == 0) {
        leaves.want(batch.run(cell), cells, cell, onEdge, scratch.prefetch);
      } else {
        // Only a period that lies within one span comes this far.
        if (cells.isPeriod(cell)
            || (cells.pieces(cell) > 0 && !onEdge && question.isInOnePlace(cells, cell))) {
          cells.turnToPieces(cell);
        }
        cells.wantChildren(batch.run(cell).image(), cell, scratch.prefetch);
      }
    }
    scratch.touched += scratch.prefetch.fetch();
    for (int cell = 0; cell < cells.size(); cell++) {
      Run run = batch.run(cell);
      if (cells.children(cell) > 0) {
        Cells children = scratch.level(0).readChildren(run.image(), cells, cell);
        int open =
            selector == null
                ? question.summarize(children)
                : selector.summarize(run, children, -1, batch.crossing[cell], batch.covering[cell]);
        queue(run, children, open, depth + 1);
      } else if (selector == null) {
        leaves.add(run, cells, cell);
      } else {
        leaves.addSelected(run, cells, cell, batch.crossing[cell], batch.covering[cell]);
      }
    }
    batch.clear();
  }
}
