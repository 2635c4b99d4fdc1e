package io.gridfold.cli.data;

import io.gridfold.cli.repository.Awaited;
import io.gridfold.reading.Periods;
import io.gridfold.reading.Unrestored;
import java.util.List;
import java.util.Map;

/** Tells which {@linkplain RestoreMarks marks} a restore ends if it can read all that it wants. */
record RestoreReach(SavedReadings saved, RestorePlan plan, RestoreChoice choice) {
  /** Whether it reads at least the cuts that a mark's source names. */
  boolean mayEnd(String dataset, String source) {
    Map<String, Long> cuts = saved.sourcesOf(dataset);
    return Awaited.by(source).stream()
        .allMatch(one -> cuts.getOrDefault(one.id(), -1L) >= one.cut());
  }

  /**
   * The times at which it ends such a mark. What has left a window such as now-1d since the first
   * run is no longer wanted, nor is what lies before the dataset's horizon. What has only left the
   * backups still is.
   */
  Periods timesFor(String source, long horizonMillis) {
    List<Awaited> named = Awaited.by(source);
    long keptFromMillis =
        named.size() < RestoreMarks.MOST_SOURCES
            ? named.stream().mapToLong(saved::keptFromMillis).min().orElse(0)
            : 0;
    Periods gone =
        Periods.of(horizonMillis, keptFromMillis)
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
