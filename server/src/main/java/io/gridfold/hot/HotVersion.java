package io.gridfold.hot;

import io.gridfold.env.Turn;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Selection;
import io.gridfold.reading.Totals;
import io.gridfold.region.Digest;
import io.gridfold.region.Region;
import java.util.List;

/**
 * The rows that an index had been given at one moment, in a range of time. Its beginning moves
 * forward when the index drops slabs. Any thread may search it.
 */
public final class HotVersion {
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

  /** It divides no region into a grid. */
  public static boolean serves(Buckets buckets) {
    return !(buckets.selection() instanceof Selection selection)
        || selection.regions().isEmpty()
        || buckets.columns() * buckets.rows() == 1;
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
        var question = new HotQuestion(covered, buckets, totals);
        if (buckets.selection() instanceof Selection selection && !selection.regions().isEmpty()) {
          add(question, selection.regions());
        } else {
          add(question);
        }
      }
      return covered;
    } finally {
      SearchScratch.end();
      readers.leave(epoch);
    }
  }

  private void add(HotQuestion question, List<Region> regions) {
    SearchScratch scratch = SearchScratch.begin();
    for (Head.View head : heads) {
      scratch.regions.add(head, question, regions);
    }
    Digest key = question.times.intervals() == 1 ? SavedRegions.key(question, regions) : null;
    for (Slab.View slab : slabs) {
      if (key == null) {
        scratch.regions.add(slab, question, regions, RegionSearch.NO_SPAN);
      } else {
        slab.slab().savedRegions.add(slab, question, regions, key, scratch.regions);
      }
    }
    question.totals.addWork(scratch.summaries, scratch.scans.rows, 0);
  }

  private void add(HotQuestion question) {
    SearchScratch scratch = SearchScratch.begin();
    boolean grid = !question.isPlain();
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
      Turn.giveWay();
      if (grid) {
        scratch.grids.add(slab, question);
      } else {
        scratch.slabs.add(slab, question, box);
      }
    }
    question.totals.addWork(scratch.summaries, scratch.scans.rows, 0);
  }
}
