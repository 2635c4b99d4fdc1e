package io.gridfold.cell;

import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Totals;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Adds up parts for one question, in one descent for all its buckets. A cell that lies within one
 * bucket gives its summary, and only leaves that an edge crosses are read. Waiting for memory is
 * the main cost, so it goes down all the trees together, level by level, and fetches each batch's
 * blocks at once. The thread that makes it uses it.
 */
public final class Search {
  /** A mask of a run's slabs that edges cross. */
  private record Crossed(Run run, int slabs) {}

  private final Question question;
  private final LeafScan leaves;
  private final Scratch scratch = Scratch.get();
  private final List<Crossed> crossed = new ArrayList<>();

  /** Where totals are remembered, if this is one place that has been asked for lately. */
  private final @Nullable Partials partials;

  private Search(Question question, @Nullable Partials known) {
    this.question = question;
    leaves = new LeafScan(question);
    partials = known != null && question.onePlace && known.isRepeated(question.box) ? known : null;
  }

  /** Adds the parts' readings that lie in both the clip and the buckets. */
  public static void aggregate(
      List<? extends Part> parts,
      Box clip,
      Buckets buckets,
      Totals totals,
      @Nullable Partials known) {
    var question = new Question(clip, buckets, totals);
    var search = new Search(question, known);
    for (Part part : parts) {
      if (question.box.overlaps(part.bounds())) {
        switch (part) {
          case Run run -> search.addSlabs(run);
          case Tail tail -> TailScan.add(tail.contents(), 0, question);
        }
      }
    }
    search.descend();
  }

  private void addSlabs(Run run) {
    int slabs = question.summarize(run.slabs());
    if (partials != null && run.firstSlabNumber() != 0) {
      for (int rest = slabs; rest != 0; rest &= rest - 1) {
        int slab = Integer.numberOfTrailingZeros(rest);
        slabs ^= recall(partials, run, slab) ? 1 << slab : 0;
      }
    }
    crossed.add(new Crossed(run, slabs));
  }

  /** Adds a slab through the remembered totals, if it lies within one span. */
  private boolean recall(Partials known, Run run, int slab) {
    int span = question.times.interval(run.slabs().timeMin(slab));
    if (span != question.times.interval(run.slabs().timeMax(slab))) {
      return false;
    }
    Box box = question.box;
    Totals totals = question.totals;
    long number = run.firstSlabNumber() + slab;
    if (known.addKnown(number, box, totals, span)) {
      totals.addWork(1, 0, 0);
    } else {
      var own = new Totals(1);
      var search = new Search(new Question(box, Buckets.of(box), own), null);
      search.crossed.add(new Crossed(run, 1 << slab));
      search.descend();
      known.remember(number, box, own);
      totals.add(span, own, 0);
      totals.addWork(own.cellsSummarized(), own.rowsScanned(), 0);
    }
    return true;
  }

  private void descend() {
    try {
      for (Crossed each : crossed) {
        queue(each.run(), each.run().slabs(), each.slabs(), 0);
      }
      for (int depth = 0; depth < scratch.depths(); depth++) {
        enter(depth);
      }
    } finally {
      scratch.release();
    }
  }

  private void queue(Run run, Cells siblings, int mask, int depth) {
    Batch batch = scratch.batch(depth);
    batch.add(run, siblings, mask);
    if (batch.isFull()) {
      enter(depth);
    }
  }

  /** Empties the batch at a depth, into the totals and the next batch. */
  private void enter(int depth) {
    Batch batch = scratch.batch(depth);
    Cells cells = batch.cells;
    for (int cell = 0; cell < cells.size(); cell++) {
      if (cells.children(cell) == 0) {
        leaves.want(batch.run(cell), cells, cell, scratch.prefetch);
      } else {
        if (cells.pieces(cell) > 0 && question.isInOnePlace(cells, cell)) {
          cells.turnToPieces(cell);
        }
        cells.wantChildren(batch.run(cell).image(), cell, scratch.prefetch);
      }
    }
    scratch.touched += scratch.prefetch.fetch();
    for (int cell = 0; cell < cells.size(); cell++) {
      Run run = batch.run(cell);
      if (cells.children(cell) == 0) {
        leaves.add(run, cells, cell);
      } else {
        Cells children = scratch.level(0).readChildren(run.image(), cells, cell);
        queue(run, children, question.summarize(children), depth + 1);
      }
    }
    batch.clear();
  }
}
