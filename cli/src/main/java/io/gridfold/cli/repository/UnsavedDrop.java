package io.gridfold.cli.repository;

import io.gridfold.api.Dropped;
import io.gridfold.api.Service;
import io.gridfold.reading.Box;
import io.gridfold.reading.ErasureFilter;
import io.gridfold.reading.Periods;
import io.gridfold.reading.Rows;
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
 * @param savedRows how many of those times the last backup has, with repeats, and without erased
 *     ones
 */
public record UnsavedDrop(String dataset, Instant until, long rows, long savedRows) {
  /** The cluster knows only which tiles were written, so equal counts clear a drop too. */
  static List<UnsavedDrop> since(
      Repository repository, Manifest last, Manifest next, ClusterState state, Instant now) {
    long keepMillis = next.keepMillis();
    if (last.number() == 0 || keepMillis == 0) {
      return List.of();
    }
    var erased = new ErasedReadings(next.erasures());
    var found = new ArrayList<UnsavedDrop>();
    for (Dropped drop :
        state.catalog.origins().stream().flatMap(note -> Dropped.parse(note).stream()).toList()) {
      if (drop.lastCut() > last.cut()
          && drop.rows() != 0
          && drop.untilMillis() > now.toEpochMilli() - keepMillis
          && state.withId(drop.dataset()) instanceof Service.DatasetInfo dataset) {
        long saved = 0;
        // Of those that came before the horizon fell, the cluster may have dropped any before.
        long sinceFall = 0;
        for (Series series : last.series()) {
          if (dataset.equals(state.sourceOf(series))) {
            for (HourObject object : series.objects()) {
              HourObject held = object.keptFrom(series.source().horizonMillis());
              long rows = rowsOf(repository, held, erased.in(series, object), drop);
              saved += rows;
              sinceFall += object.lastFall() >= series.source().lastFall() ? rows : 0;
            }
          }
        }
        if (saved != drop.rows() && sinceFall != drop.rows()) {
          found.add(
              new UnsavedDrop(
                  dataset.name(), Instant.ofEpochMilli(drop.untilMillis()), drop.rows(), saved));
        }
      }
    }
    return found;
  }

  /** It reads only an object that is at either end of the times, or may have erased readings. */
  private static long rowsOf(
      Repository repository, HourObject object, ErasureFilter erased, Dropped drop) {
    Periods times = object.times().within(Periods.of(drop.fromMillis(), drop.untilMillis()));
    if (times.isEmpty()) {
      return 0;
    }
    Periods.Period part = times.list().getFirst();
    if (part.fromMillis() == object.startMillis()
        && part.untilMillis() == object.untilMillis()
        && !erased.overlaps(Box.ALL.during(part.fromMillis(), part.untilMillis()))) {
      return object.rows();
    }
    var count = new AtomicLong();
    try {
      new ObjectReader(repository, List.of(object))
          .next(all -> {
            Rows rows = erased.others(all);
            count.addAndGet(
                Arrays.stream(rows.timeMillis(), 0, rows.size())
                    .filter(millis -> millis >= part.fromMillis() && millis < part.untilMillis())
                    .count());
          });
    } catch (IOException _) {
      // What cannot be read is not shown to be saved.
    }
    return count.get();
  }
}
