package io.gridfold.ledger;

import io.gridfold.ledger.map.Change;
import io.gridfold.ledger.map.ClusterMap;
import io.gridfold.ledger.map.Dataset;
import io.gridfold.ledger.map.Erasures;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * When a command last deleted each dataset, let its horizon fall or lifted an erasure. A write from
 * before then might bring dropped rows back. Where the cut is not known, a later one stands in,
 * which costs a client one resend. It also has the last command that named each dataset. Owned by
 * the main loop.
 */
final class Reopenings {
  private static final int MOST_NAMES = 4 * Dataset.MAX_COUNT;

  /** A dataset's last lifting, and a time that no rule reaches which it has had lifted. */
  record Lifted(long cut, long untilMillis) {
    Lifted then(Lifted later) {
      return new Lifted(later.cut, Math.max(untilMillis, later.untilMillis));
    }
  }

  private final Map<String, Lifted> lifted = new HashMap<>();

  /** The oldest first. */
  private final SequencedMap<String, Long> cuts = new LinkedHashMap<>();

  /** Each as the last command left it. A change tells neither what is new, nor a deleted name. */
  private final Map<Integer, Dataset> datasets = new HashMap<>();

  private final Map<Integer, Long> namedCuts = new HashMap<>();

  private long othersCut;

  /** A snapshot does not say which commands it skipped, so any may have been a deletion. */
  void onSnapshot(ClusterMap map) {
    othersCut = map.header().commandCut();
    cuts.clear();
    lifted.clear();
    datasets.clear();
    namedCuts.clear();
    map.datasets().forEach(dataset -> datasets.put(dataset.id(), dataset));
  }

  /** Takes a change that ran commands. */
  void onCommands(Change change) {
    long cut = change.cut();
    for (int id : change.removedDatasets()) {
      namedCuts.remove(id);
      if (datasets.remove(id) instanceof Dataset deleted) {
        cuts.putLast(deleted.name(), cut);
        lifted.remove(deleted.name());
      }
    }
    for (Dataset dataset : change.datasets()) {
      Dataset before = datasets.put(dataset.id(), dataset);
      namedCuts.put(dataset.id(), cut);
      if (before != null && !before.drops().containsAll(dataset.drops())) {
        cuts.putLast(dataset.name(), cut);
      }
    }
    for (Erasures.Edit edit : change.erasures()) {
      for (Erasures.Demand demand : edit.demands()) {
        if (demand.liftedCut() == cut && datasets.get(edit.dataset()) instanceof Dataset one) {
          lifted.merge(
              one.name(), new Lifted(cut, demand.rule().bounds().untilMillis()), Lifted::then);
        }
      }
    }
    while (cuts.size() > MOST_NAMES) {
      othersCut = cuts.pollFirstEntry().getValue();
    }
  }

  long lastCommandOn(Dataset dataset) {
    return namedCuts.getOrDefault(dataset.id(), othersCut);
  }

  /** Whether this node has seen the very command. */
  boolean has(String dataset) {
    return cuts.containsKey(dataset) || lifted.containsKey(dataset);
  }

  @Nullable Lifted lifted(String dataset) {
    return lifted.get(dataset);
  }

  /** Liftings aside. */
  long lastCut(String dataset) {
    return cuts.getOrDefault(dataset, othersCut);
  }
}
