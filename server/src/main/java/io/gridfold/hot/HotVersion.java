package io.gridfold.hot;

import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Totals;
import java.util.List;

/**
 * The rows that an index had been given at one moment, in a range of time. Its beginning moves
 * forward when the index drops slabs. Any thread may search it.
 */
public final class HotVersion {
  private final long fromMillis;
  private final long untilMillis;
  private final Slab.View[] slabs;
  private final Head.View[] heads;
  private final Readers readers;
  private final Demand demand;

  HotVersion(
      long fromMillis,
      long untilMillis,
      List<Slab.View> slabs,
      List<Head.View> heads,
      Readers readers,
      Demand demand) {
    this.fromMillis = fromMillis;
    this.untilMillis = untilMillis;
    this.slabs = slabs.toArray(Slab.View[]::new);
    this.heads = heads.toArray(Head.View[]::new);
    this.readers = readers;
    this.demand = demand;
  }

  public long fromMillis() {
    return Math.max(fromMillis, readers.droppedUntilMillis());
  }

  /**
   * Adds its rows in a box, which lies within the buckets. Returns the part of the box for which it
   * has done so. The caller must find the rows before and after that elsewhere.
   */
  public Box aggregate(Box box, Buckets buckets, Totals totals) {
    Readers.Epoch epoch = readers.enter();
    try {
      Box covered = box.intersect(box.during(fromMillis(), untilMillis));
      if (!covered.isEmpty()) {
        demand.want(box.fromMillis());
        add(new HotQuestion(covered, buckets, totals));
      }
      return covered;
    } finally {
      readers.leave(epoch);
    }
  }

  private void add(HotQuestion question) {
    SearchScratch scratch = SearchScratch.begin();
    boolean grid = question.squares() > 1;
    SavedBox box = grid ? null : demand.find(question.place);
    for (int i = 0; i < slabs.length && box != null; i++) {
      if (question.begins(question.firstSpan(slabs[i].slab().fromMillis), slabs[i].untilMillis())) {
        scratch.lines.seen += slabs[i].slab().saved.touch(box);
      }
    }
    for (int i = 0; i < heads.length; i++) {
      scratch.heads.add(heads[i], question, box, i);
    }
    for (Slab.View slab : slabs) {
      if (grid) {
        scratch.grids.add(slab, question);
      } else {
        scratch.slabs.add(slab, question, box);
      }
    }
    question.totals.addWork(scratch.summaries, scratch.scans.rows, 0);
  }
}
