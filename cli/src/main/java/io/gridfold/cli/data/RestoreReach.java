package io.gridfold.cli.data;

import io.gridfold.reading.Periods;
import io.gridfold.reading.Unrestored;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Tells which {@linkplain RestoreMarks marks} a restore ends if it can read all that it wants. */
record RestoreReach(SavedReadings saved, RestorePlan plan, RestoreChoice choice) {
  private static final Pattern SOURCE = Pattern.compile("(.+)\\.([0-9]{1,18})");

  /** Whether it reads at least the cuts that a mark's source names. */
  boolean mayEnd(String dataset, String source) {
    return Stream.of(source.split(",", -1)).skip(1).allMatch(word -> reaches(dataset, word));
  }

  private boolean reaches(String dataset, String word) {
    Matcher source = SOURCE.matcher(word);
    return source.matches()
        && saved.sourcesOf(dataset).getOrDefault(source.group(1), -1L)
            >= Long.parseLong(source.group(2));
  }

  /**
   * The times at which it ends such a mark. What has left a window such as now-1d since the first
   * run is no longer wanted.
   */
  Periods timesFor(String source) {
    return source.startsWith(choice.startWord())
        ? Periods.of(0, choice.times().toMillis())
        : choice.periods();
  }

  /** The times at which a dataset, or the one that was saved, awaits another restore. */
  Periods awaited(String dataset, Listing cluster) {
    Unrestored inherited = plan.unrestored.getOrDefault(dataset, Unrestored.NONE);
    return left(dataset, cluster.marks(dataset))
        .plus(left(dataset, inherited).within(choice.periods()));
  }

  private Periods left(String dataset, Unrestored marks) {
    Periods left = Periods.NONE;
    for (Map.Entry<String, Periods> mark : marks.bySource().entrySet()) {
      Periods ended = mayEnd(dataset, mark.getKey()) ? timesFor(mark.getKey()) : Periods.NONE;
      left = left.plus(mark.getValue().minus(ended));
    }
    return left;
  }
}
