package io.gridfold.intake.gateway;

import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.Dataset;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;

/**
 * The datasets' horizons at the cuts of the last few seconds. A gateway hears of a write's cut only
 * after its view may have moved on. Owned by the main loop.
 */
final class RecentHorizons {
  /** What the datasets that a cut changed had just before it. Empty for one that did not exist. */
  private record Before(long cut, long seenAtNanos, Map<Integer, OptionalLong> horizons) {}

  private final Context context;
  private final ArrayDeque<Before> changes = new ArrayDeque<>();
  private Map<Integer, OptionalLong> current = Map.of();
  private long seenCut;
  private long knownFromCut;

  RecentHorizons(Context context) {
    this.context = context;
    context.view().onAdvance(this::catchUp);
  }

  /** False for an old cut, or one that a snapshot skipped. */
  boolean knows(long cut) {
    catchUp();
    return cut >= knownFromCut;
  }

  /** The horizon at a cut that this {@link #knows}. Empty if the dataset did not exist then. */
  OptionalLong at(long cut, int dataset) {
    for (Before change : changes) {
      if (change.cut > cut && change.horizons.get(dataset) instanceof OptionalLong before) {
        return before;
      }
    }
    return current.getOrDefault(dataset, OptionalLong.empty());
  }

  private void catchUp() {
    long catalogCut = context.map().header().catalogCut();
    if (catalogCut > seenCut) {
      noteChange(catalogCut);
      if (catalogCut > seenCut + 1) {
        knownFromCut = catalogCut;
      }
    }
    seenCut = context.view().cut();
    while (!changes.isEmpty()
        && context.nowNanos() - changes.element().seenAtNanos > Tuning.REQUEST_NANOS) {
      knownFromCut = Math.max(knownFromCut, changes.remove().cut);
    }
  }

  private void noteChange(long cut) {
    var next = new HashMap<Integer, OptionalLong>();
    var before = new HashMap<>(current);
    for (Dataset dataset : context.map().datasets()) {
      var horizon = OptionalLong.of(dataset.horizonMillis());
      next.put(dataset.id(), horizon);
      before.putIfAbsent(dataset.id(), OptionalLong.empty());
      before.remove(dataset.id(), horizon);
    }
    changes.add(new Before(cut, context.nowNanos(), Map.copyOf(before)));
    current = next;
  }
}
