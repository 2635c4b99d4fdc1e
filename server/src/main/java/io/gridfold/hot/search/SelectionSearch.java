package io.gridfold.hot.search;

import io.gridfold.hot.slab.Extremes;
import io.gridfold.hot.slab.SavedSelections;
import io.gridfold.hot.slab.Slab;
import io.gridfold.reading.Box;
import io.gridfold.reading.Totals;
import io.gridfold.region.Digest;
import io.gridfold.walk.Walk;
import java.util.Objects;

/** Searches a slab under a filter, but for the middle that its {@link SavedSelections} have. */
final class SelectionSearch {
  private static final int MIDDLE = 1;
  private static final int SPANS = 3;

  private SelectionSearch() {}

  /** Adds the slab's rows to the {@link Walk#totalsByPlace} of a question of one span. */
  static void add(Slab.View view, Walk walk, Totals totals, SearchScratch scratch) {
    Digest key = walk.filter().key();
    Slab slab = view.slab();
    int groupMillis = 1 << (Extremes.GROUP_BITS + slab.binBits);
    long from = walk.times().edge(0);
    long until = walk.times().edge(1);
    Box middle =
        Box.of(walk.place())
            .during(
                slab.fromMillis + (long) Math.ceilDiv(view.offset(from), groupMillis) * groupMillis,
                slab.fromMillis + (view.offset(until) & -groupMillis));
    SavedSelections.Known known = middle.isEmpty() ? null : slab.savedSelections.note(key, middle);
    if (known == null) {
      SlabWalk.offer(view, walk, SlabSpans.NONE, scratch);
      return;
    }
    long[] times = {from, middle.fromMillis(), middle.untilMillis(), until};
    var parts = new Totals(SPANS * walk.filter().places());
    int leftOut = known.totals() == null ? SlabSpans.NONE : MIDDLE;
    SlabWalk.offer(view, walk.into(parts, times), leftOut, scratch);
    if (known.totals() == null) {
      slab.savedSelections.save(key, middle, parts);
    }
    for (int at = 0; at < parts.buckets(); at++) {
      boolean recalled = at % SPANS == MIDDLE && known.totals() != null;
      totals.add(at / SPANS, recalled ? Objects.requireNonNull(known.totals()) : parts, at);
    }
  }
}
