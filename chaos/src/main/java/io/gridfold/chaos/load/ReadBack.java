package io.gridfold.chaos.load;

import io.gridfold.chaos.fleet.Box;
import io.gridfold.chaos.history.Call;
import io.gridfold.chaos.history.Event;
import io.gridfold.chaos.history.History;
import io.gridfold.chaos.history.Promise;
import io.gridfold.chaos.history.Query;
import io.gridfold.chaos.history.Query.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;

/** The end of a run: exports every reading, from the cluster or from a restored backup. */
final class ReadBack {
  private static final Duration LIMIT = Duration.ofMinutes(1);
  private static final long PIECE_MS = 10_000;
  private static final int AT_ONCE = 6;

  private final Readers readers;
  private final History history;
  private final Promise promise;
  private volatile boolean failed;

  /** If something cannot be read, {@code promise} is broken and the rest is not tried. */
  ReadBack(Readers readers, History history, Promise promise) {
    this.readers = readers;
    this.history = history;
    this.promise = promise;
  }

  /** Also has every node add all the readings up. */
  void fromCluster(Targets targets, List<String> datasets) {
    insist("the list of datasets", () -> readers.list(targets.any()));
    try (var pool = Executors.newFixedThreadPool(AT_ONCE)) {
      for (String dataset : datasets) {
        Query all = Query.of(Kind.AGGREGATE, dataset, Box.WORLD, 0, Query.OPEN);
        for (Target node : targets.all()) {
          pool.execute(() -> insist(node + " " + all, () -> readers.ask(node, all).answered()));
        }
        for (Query piece : pieces(Kind.READ_BACK, dataset)) {
          pool.execute(() ->
              insist(piece.toString(), () -> readers.export(targets.any(), piece).answered()));
        }
      }
    }
    insist("the list of datasets", () -> readers.list(targets.any()));
  }

  /** Records what {@code restored} holds as if {@code backup} had listed it. */
  void fromBackup(Target restored, Call backup, List<String> datasets) {
    try (var pool = Executors.newFixedThreadPool(AT_ONCE)) {
      for (String dataset : datasets) {
        for (Query piece : pieces(Kind.BACKUP, dataset)) {
          pool.execute(() ->
              insist(piece.toString(), () -> recordAs(backup, readers.digest(restored, piece))));
        }
      }
    }
  }

  private boolean recordAs(Call backup, Event.Read read) {
    if (read.call().answered()) {
      var missing =
          new Call(backup.node(), backup.startMicros(), backup.endMicros(), 404, Call.NO_CUT, "");
      history.add(
          new Event.Read(
              read.call().ok() ? backup : missing, read.query(), read.parts(), read.beacons()));
    }
    return read.call().answered();
  }

  private List<Query> pieces(Kind kind, String dataset) {
    List<Query> pieces = new ArrayList<>();
    long fromMs = 0;
    long toMs = history.start().startedMs();
    for (; dataset.equals(Workload.TRAFFIC) && toMs < history.nowMs(); toMs += PIECE_MS) {
      pieces.add(Query.of(kind, dataset, Box.WORLD, fromMs, toMs));
      fromMs = toMs;
    }
    pieces.add(Query.of(kind, dataset, Box.WORLD, fromMs, Query.OPEN));
    return pieces;
  }

  private void insist(String what, BooleanSupplier attempt) {
    if (!failed && !Pause.until(LIMIT, attempt)) {
      failed = true;
      history.incident(promise, "could not read back " + what);
    }
  }
}
