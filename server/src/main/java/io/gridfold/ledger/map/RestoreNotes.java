package io.gridfold.ledger.map;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.stream.Stream;

/** The newest notes of each kind, so that those of runs push out none that backups need. */
final class RestoreNotes {
  static final int MOST_OF_A_KIND = 2 * Dataset.MAX_COUNT;

  private record Run(int dataset, String name) {}

  private final SequencedSet<RestoreNote> lasting = new LinkedHashSet<>();
  private final SequencedMap<Run, RestoreNote> byRun = new LinkedHashMap<>();

  void add(RestoreNote note) {
    if (note.run().isEmpty()) {
      lasting.add(note);
    } else {
      byRun.putLast(new Run(note.dataset(), note.run()), note);
    }
    if (lasting.size() > MOST_OF_A_KIND) {
      lasting.removeFirst();
    }
    if (byRun.size() > MOST_OF_A_KIND) {
      byRun.pollFirstEntry();
    }
  }

  void onDeleted(int dataset) {
    byRun.keySet().removeIf(run -> run.dataset == dataset);
  }

  /** Of each kind, the oldest first. */
  List<RestoreNote> all() {
    return Stream.concat(lasting.stream(), byRun.values().stream()).toList();
  }
}
