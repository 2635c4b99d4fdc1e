package io.gridfold.hot;

import io.gridfold.reading.Box;
import io.gridfold.reading.Totals;
import java.util.List;

/**
 * The rows that an index had been given at one moment, from some time on. It never changes, and any
 * thread may search it.
 */
public final class HotVersion {
  private final long fromMillis;
  private final List<Slab.View> slabs;
  private final List<Head.View> heads;
  private final Demand demand;

  HotVersion(long fromMillis, List<Slab.View> slabs, List<Head.View> heads, Demand demand) {
    this.fromMillis = fromMillis;
    this.slabs = slabs;
    this.heads = heads;
    this.demand = demand;
  }

  public long fromMillis() {
    return fromMillis;
  }

  /** Adds its rows in a box to the spans between some times. It has none before its own first. */
  public void aggregate(Box box, long[] edgesMillis, Totals totals) {
    Box covered = box.during(Math.max(box.fromMillis(), fromMillis), box.untilMillis());
    if (covered.isEmpty()) {
      return;
    }
    demand.want(box.fromMillis());
    var question = new HotQuestion(covered, edgesMillis, totals);
    boolean repeated = demand.isRepeated(question.place);
    for (Slab.View slab : slabs) {
      SlabSearch.add(slab, question, repeated);
    }
    for (Head.View head : heads) {
      HeadSearch.add(head, question);
    }
    totals.addWork(question.cells, question.rows, 0);
  }
}
