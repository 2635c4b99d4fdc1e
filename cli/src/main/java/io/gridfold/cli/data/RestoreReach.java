package io.gridfold.cli.data;

import io.gridfold.api.Erasure;
import io.gridfold.cli.repository.Awaited;
import io.gridfold.reading.Box;
import io.gridfold.reading.Periods;
import io.gridfold.reading.Unrestored;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Tells which {@linkplain RestoreMarks marks} a restore ends if it can read all that it wants. */
record RestoreReach(SavedReadings saved, RestorePlan plan, RestoreChoice choice) {
  /** Whether it reads at least the cuts that a mark's source names. */
  boolean mayEnd(String dataset, String source) {
    Map<String, Long> cuts = saved.sourcesOf(dataset);
    return Awaited.by(source).stream()
        .allMatch(one -> cuts.getOrDefault(one.id(), -1L) >= one.cut());
  }

  /** What this run's mark names. */
  List<Awaited> chosenSources(String dataset) {
    return new TreeMap<>(saved.sourcesOf(dataset))
        .entrySet().stream()
            .filter(one -> saved.chooses(one.getKey()))
            .limit(RestoreMarks.MOST_SOURCES)
            .map(one -> new Awaited(one.getKey(), one.getValue()))
            .toList();
  }

  /** Those of a series or file, lifted or not, that came after its cut. */
  Stream<Erasure> erasuresAfter(String dataset, Awaited source) {
    return saved.erasuresOf(dataset, source.id()).stream().filter(one -> one.cut() > source.cut());
  }

  /** Those of a dataset's marks. */
  Unrestored ownMarks(String dataset, Listing cluster) {
    var own = new HashMap<>(cluster.marks(dataset).bySource());
    own.keySet().removeIf(source -> !mayEnd(dataset, source));
    return new Unrestored(own);
  }

  /**
   * The erasures of the chosen times that have come since the runs which it finishes began. Those
   * may have loaded their matches.
   */
  List<Erasure> missedErasures(String dataset, Listing cluster) {
    return ofChosenTimes(
        ownMarks(dataset, cluster).bySource().keySet().stream()
            .flatMap(source ->
                Awaited.by(source).stream()
                    .flatMap(one -> erasuresAfter(dataset, one))
                    .filter(one -> one.cut() > RestoreMarks.lastErasureOf(source))));
  }

  /** The same for a dataset whose marks have ended. */
  List<Erasure> missedErasures(String dataset, RestoreRuns runs, long knownCut) {
    return ofChosenTimes(
        runs.all().stream()
            .flatMap(run -> run.read().stream())
            .flatMap(one -> erasuresAfter(dataset, one))
            .filter(one -> one.cut() > knownCut));
  }

  private List<Erasure> ofChosenTimes(Stream<Erasure> erasures) {
    Box chosen = Box.ALL.during(choice.times().fromMillis(), choice.times().toMillis());
    return erasures.filter(one -> one.rule().overlaps(chosen)).distinct().toList();
  }

  /**
   * The times at which it ends such a mark. What has left a window such as now-1d since the first
   * run is no longer wanted, nor is what lies before the dataset's horizon. What has only left the
   * backups still is.
   */
  Periods timesFor(String source, long horizonMillis) {
    List<Awaited> named = Awaited.by(source);
    Periods gone =
        (named.size() < RestoreMarks.MOST_SOURCES ? saved.lacking(named) : Periods.NONE)
            .minus(Periods.of(0, horizonMillis))
            .within(choice.periods())
            .minus(RestoreMarks.LEAST);
    Periods wanted =
        source.startsWith(choice.startWord())
            ? Periods.of(0, choice.times().toMillis())
            : choice.periods();
    return wanted.minus(gone);
  }

  /** The times at which a dataset, or the one that was saved, awaits another restore. */
  Periods awaited(String dataset, Listing cluster) {
    Unrestored inherited = plan.unrestored.getOrDefault(dataset, Unrestored.NONE);
    return left(dataset, cluster.marks(dataset), cluster)
        .plus(left(dataset, inherited, cluster).within(choice.periods()));
  }

  private Periods left(String dataset, Unrestored marks, Listing cluster) {
    Periods left = Periods.NONE;
    for (Map.Entry<String, Periods> mark : marks.bySource().entrySet()) {
      Periods ended =
          mayEnd(dataset, mark.getKey())
              ? timesFor(mark.getKey(), cluster.horizons().getOrDefault(dataset, 0L))
              : Periods.NONE;
      left = left.plus(mark.getValue().minus(ended));
    }
    return left;
  }
}
