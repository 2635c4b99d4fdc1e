package io.gridfold.hot;

import io.gridfold.env.Turn;
import io.gridfold.reading.Box;
import io.gridfold.reading.Totals;
import io.gridfold.walk.Axis;
import io.gridfold.walk.Column;
import io.gridfold.walk.PlainBox;
import io.gridfold.walk.Walk;
import java.util.List;

/**
 * The rows that an index had been given at one moment, in a range of time. Its beginning moves
 * forward when the index drops slabs. Any thread may search it.
 */
public final class HotVersion {
  /** A slab tells a row's span, but not its very time. */
  private static final int COLUMNS = Column.setOf(Column.LON, Column.LAT, Column.VALUE);

  private final long fromMillis;
  private final long untilMillis;
  final Slab.View[] slabs;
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

  /** How many of its rows are on the heap. */
  public long headRows() {
    long rows = 0;
    for (Head.View head : heads) {
      for (int at = Head.COUNT; at < head.parts().length; at += Head.WORDS) {
        rows += head.parts()[at];
      }
    }
    return rows;
  }

  public long fromMillis() {
    return Math.max(fromMillis, readers.droppedUntilMillis());
  }

  /** Whether it once held some of a box's times, and has let them go. */
  public boolean hasDropped(Box box) {
    return box.fromMillis() < readers.droppedUntilMillis();
  }

  /**
   * Offers its rows to a walk, if it has the columns for that. Returns the part of the walk's box
   * for which it has done so. The caller must find the rows before and after that elsewhere.
   */
  public Box offer(Walk whole) {
    Box box = whole.box();
    if (!whole.readsOnly(COLUMNS)) {
      return box.during(0, 0);
    }
    Readers.Epoch epoch = readers.enter();
    try {
      Walk walk = whole.during(fromMillis(), untilMillis);
      if (!walk.box().isEmpty()) {
        demand.want(box.fromMillis());
        SearchScratch scratch = SearchScratch.begin();
        if (walk.plainBox() instanceof PlainBox plain) {
          search(plain, scratch);
        } else {
          offer(walk, scratch);
        }
        walk.addWork(scratch.summaries, scratch.scans.rows + scratch.ranges.scans.rows, 0);
      }
      return walk.box();
    } finally {
      SearchScratch.end();
      readers.leave(epoch);
    }
  }

  private void offer(Walk walk, SearchScratch scratch) {
    for (Head.View head : heads) {
      HeadWalk.offer(head, walk, scratch);
    }
    Totals totals = walk.times().intervals() == 1 ? walk.totalsByPlace() : null;
    for (Slab.View slab : slabs) {
      if (totals == null) {
        SlabWalk.offer(slab, walk, SlabSpans.NONE, scratch);
      } else {
        slab.slab().savedSelections.add(slab, walk, totals, scratch);
      }
    }
  }

  private void search(PlainBox question, SearchScratch scratch) {
    Axis times = question.times;
    SavedBox box = demand.find(question.place);
    for (int i = 0; i < slabs.length && box != null; i++) {
      if (times.begins(times.firstFrom(slabs[i].slab().fromMillis), slabs[i].untilMillis())) {
        scratch.lines.seen += slabs[i].slab().saved.touch(box);
      }
    }
    for (int i = 0; i < heads.length; i++) {
      scratch.heads.add(heads[i], question, box, i);
    }
    for (Slab.View slab : slabs) {
      Turn.giveWay();
      scratch.slabs.add(slab, question, box);
    }
  }
}
