package io.gridfold.cli.repository;

import io.gridfold.reading.Periods;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What a restore takes from a repository: the series that it chooses of one backup, and of earlier
 * backups only the times that unfinished restores still await. Immutable.
 */
public final class AskedSeries {
  /**
   * A series as the backup of an unfinished restore has it, and the times that are left to load.
   */
  public record Rest(Series series, Periods times) {}

  private final Set<String> chosen;
  private final Map<String, Series> all = new LinkedHashMap<>();
  private final Map<String, Periods> awaitedById = new HashMap<>();
  private final Map<String, Periods> timesByKey = new HashMap<>();

  /** With no ids it chooses all that is living. */
  public AskedSeries(Manifest backup, Set<String> ids, List<Rest> rests) {
    backup.series().stream()
        .filter(one -> ids.isEmpty() || ids.contains(one.id()))
        .flatMap(one -> ids.isEmpty() ? one.livingPart() : Stream.of(one))
        .forEach(one -> all.put(one.id(), one));
    chosen = Set.copyOf(all.keySet());
    all.values().forEach(one -> ask(one, Periods.ALL));
    for (Rest rest : rests.reversed()) {
      all.merge(rest.series.id(), rest.series, Series::reachingBackTo);
      awaitedById.merge(rest.series.id(), rest.times, Periods::plus);
    }
    all.forEach((id, one) -> ask(one, awaitedById.getOrDefault(id, Periods.NONE)));
  }

  private void ask(Series series, Periods times) {
    for (HourObject object : series.objects()) {
      timesByKey.merge(object.key(), object.times().within(times), Periods::plus);
    }
  }

  public List<Series> all() {
    return List.copyOf(all.values());
  }

  /** Whether it is taken for its own sake, and not only to finish another restore. */
  public boolean isChosen(String id) {
    return chosen.contains(id);
  }

  public Periods timesOf(HourObject object) {
    return timesByKey.getOrDefault(object.key(), Periods.NONE);
  }

  /** The times at which it may lack some of what these series had at their cuts. */
  public Periods lacking(List<Awaited> sources) {
    long trimmedMillis = 0;
    long startMillis = Long.MAX_VALUE;
    Periods unasked = Periods.NONE;
    for (Awaited source : sources) {
      if (all.get(source.id()) instanceof Series series) {
        trimmedMillis = Math.max(trimmedMillis, series.trimmedBefore());
        startMillis = Math.min(startMillis, series.startMillis(source.cut()));
      }
      if (!isChosen(source.id())) {
        unasked =
            unasked.plus(Periods.ALL.minus(awaitedById.getOrDefault(source.id(), Periods.NONE)));
      }
    }
    // Each bound alone may be too late: an object may have been erased, or added after a trim.
    return Periods.of(0, Math.min(trimmedMillis, startMillis)).plus(unasked);
  }
}
