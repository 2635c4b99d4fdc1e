package io.gridfold.chaos.load;

import io.gridfold.chaos.fleet.Box;
import io.gridfold.chaos.history.History;
import io.gridfold.chaos.history.Promise;
import io.gridfold.chaos.history.Query;
import io.gridfold.chaos.history.Query.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;

/** The end of a run: exports every reading, and has every node add all of them up. */
record ReadBack(Readers readers, Targets targets, History history) {
  private static final Duration LIMIT = Duration.ofMinutes(1);
  private static final long PIECE_MS = 10_000;
  private static final int AT_ONCE = 6;

  void run(List<String> datasets) {
    insist("the list of datasets", () -> readers.list(targets.any()));
    try (var pool = Executors.newFixedThreadPool(AT_ONCE)) {
      for (String dataset : datasets) {
        Query all = Query.of(Kind.AGGREGATE, dataset, Box.WORLD, 0, Query.OPEN);
        for (Target node : targets.all()) {
          pool.execute(() -> insist(node + " " + all, () -> readers.ask(node, all).answered()));
        }
        for (Query piece : pieces(dataset)) {
          pool.execute(() ->
              insist(piece.toString(), () -> readers.export(targets.any(), piece).answered()));
        }
      }
    }
    insist("the list of datasets", () -> readers.list(targets.any()));
  }

  private List<Query> pieces(String dataset) {
    List<Query> pieces = new ArrayList<>();
    long fromMs = 0;
    long toMs = history.start().startedMs();
    for (; dataset.equals(Workload.TRAFFIC) && toMs < history.nowMs(); toMs += PIECE_MS) {
      pieces.add(Query.of(Kind.READ_BACK, dataset, Box.WORLD, fromMs, toMs));
      fromMs = toMs;
    }
    pieces.add(Query.of(Kind.READ_BACK, dataset, Box.WORLD, fromMs, Query.OPEN));
    return pieces;
  }

  private void insist(String what, BooleanSupplier attempt) {
    if (!Pause.until(LIMIT, attempt)) {
      history.incident(Promise.SAVED_DATA_IS_NEVER_LOST, "could not read back " + what);
    }
  }
}
