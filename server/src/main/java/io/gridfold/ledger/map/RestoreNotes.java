package io.gridfold.ledger.map;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** The last note of each of the newest runs of a restore. */
final class RestoreNotes {
  static final int MOST = 2 * Dataset.MAX_COUNT;

  private record Run(int dataset, String name) {}

  private final SequencedMap<Run, RestoreNote> byRun = new LinkedHashMap<>();

  void add(RestoreNote note) {
    if (!note.run().isEmpty()) {
      byRun.putLast(new Run(note.dataset(), note.run()), note);
    }
    if (byRun.size() > MOST) {
      byRun.pollFirstEntry();
    }
  }

  void onDeleted(int dataset) {
    byRun.keySet().removeIf(run -> run.dataset == dataset);
  }

  /** The oldest first. */
  List<RestoreNote> all() {
    return List.copyOf(byRun.values());
  }
}
