package io.gridfold.cli.repository;

import io.gridfold.api.Dropped;
import io.gridfold.api.Service;
import io.gridfold.reading.Periods;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Times that a keep covers and that a new retention has dropped, though readings of them may have
 * come after the last backup.
 *
 * @param rows how many readings it dropped, or -1 if that is not known
 * @param savedRows how many of those times the last backup has, with repeats
 */
public record UnsavedDrop(String dataset, Instant until, long rows, long savedRows) {
  /** The cluster knows only which tiles were written, so equal counts clear a drop too. */
  static List<UnsavedDrop> since(
      Repository repository, Manifest last, ClusterState state, long keepMillis, Instant now) {
    if (last.number() == 0 || keepMillis == 0) {
      return List.of();
    }
    var found = new ArrayList<UnsavedDrop>();
    for (Dropped drop :
        state.catalog.origins().stream().flatMap(note -> Dropped.parse(note).stream()).toList()) {
      if (drop.lastCut() > last.cut()
          && drop.rows() != 0
          && drop.untilMillis() > now.toEpochMilli() - keepMillis
          && state.withId(drop.dataset()) instanceof Service.DatasetInfo dataset) {
        long saved =
            last.series().stream()
                .filter(series -> dataset.equals(state.sourceOf(series)))
                .flatMap(series -> series.objects().stream())
                .mapToLong(object -> rowsOf(repository, object, drop))
                .sum();
        if (saved != drop.rows()) {
          found.add(
              new UnsavedDrop(
                  dataset.name(), Instant.ofEpochMilli(drop.untilMillis()), drop.rows(), saved));
        }
      }
    }
    return found;
  }

  /** It reads only an object at either end of the times. */
  private static long rowsOf(Repository repository, HourObject object, Dropped drop) {
    Periods times = object.times().within(Periods.of(drop.fromMillis(), drop.untilMillis()));
    if (times.isEmpty()) {
      return 0;
    }
    Periods.Period part = times.list().getFirst();
    if (part.fromMillis() == object.startMillis() && part.untilMillis() == object.untilMillis()) {
      return object.rows();
    }
    var count = new AtomicLong();
    try {
      new ObjectReader(repository, List.of(object))
          .next(rows ->
              count.addAndGet(
                  Arrays.stream(rows.timeMillis(), 0, rows.size())
                      .filter(millis -> millis >= part.fromMillis() && millis < part.untilMillis())
                      .count()));
    } catch (IOException _) {
      // What cannot be read is not shown to be saved.
    }
    return count.get();
  }
}
