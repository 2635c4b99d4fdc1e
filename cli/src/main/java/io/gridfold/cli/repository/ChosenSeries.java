package io.gridfold.cli.repository;

import io.gridfold.api.Service;
import io.gridfold.reading.Periods;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The series of one backup that a restore reads, each whole or its living part. It tells which of
 * their objects an earlier restore has read too. One thread uses it.
 */
public final class ChosenSeries {
  /** So many fit in a note. */
  private static final int MOST_SERIES = 20;

  private static final Pattern WORD =
      Pattern.compile("([0-9]{1,9})\\.(.+)\\.([0-9]{1,18})\\.(all|living)");

  private final Repository repository;
  private final Manifest backup;
  private final List<Series> chosen;
  private final Map<Integer, Manifest> others = new HashMap<>();
  private @Nullable List<Integer> numbers;

  public ChosenSeries(Repository repository, Manifest backup, List<Series> chosen) {
    this.repository = repository;
    this.backup = backup;
    this.chosen = chosen;
  }

  /** Names some of them, each as in {@code BACKUP.ID.CUT.all}. */
  public String words(Predicate<Series> wanted) {
    return chosen.reversed().stream()
        .filter(wanted)
        .limit(MOST_SERIES)
        .map(one ->
            backup.number()
                + "."
                + one.id()
                + "."
                + one.source().at().cut()
                + (backup.series().contains(one) ? ".all" : ".living"))
        .collect(Collectors.joining(","));
  }

  /**
   * The times at which a dataset would keep readings of some objects that it may lack.
   *
   * @param some parts of the chosen series
   * @param loaded what restores have loaded into it, by their {@link #words}
   */
  public Periods newTo(
      String cluster,
      Service.Catalog catalog,
      Service.DatasetInfo dataset,
      List<Series> some,
      Map<String, Periods> loaded)
      throws IOException {
    var state = new ClusterState(cluster, catalog);
    var left = new HashMap<String, Periods>();
    for (Series series : some) {
      boolean isOwn = dataset.equals(state.find(series.source()));
      for (HourObject object : series.objects()) {
        Periods lacking =
            isOwn
                ? ClusterState.lostSince(catalog, dataset, object.cut(), object.lastFall())
                : Periods.ALL;
        left.put(object.key(), object.times().within(lacking));
      }
      for (var earlier : loaded.entrySet()) {
        for (String word : earlier.getKey().split(",", -1)) {
          readBy(word, series)
              .forEach(object ->
                  left.computeIfPresent(
                      object.key(),
                      (_, times) -> times.minus(object.times().within(earlier.getValue()))));
        }
      }
    }
    return new Periods(left.values().stream().flatMap(times -> times.list().stream()).toList())
        .minus(Periods.of(0, dataset.horizonMillis()));
  }

  /** The objects of a series that a word is proven to stand for. */
  private Stream<HourObject> readBy(String text, Series series) throws IOException {
    Matcher word = WORD.matcher(text);
    if (!word.matches() || !word.group(2).equals(series.id())) {
      return Stream.empty();
    }
    int number = Integer.parseInt(word.group(1));
    long cut = Long.parseLong(word.group(3));
    boolean isAll = word.group(4).equals("all");
    if (isAll && number <= backup.number() && cut <= series.source().at().cut()) {
      // A later backup only adds objects and drops readings, so that manifest may be gone.
      return series.objects().stream()
          .filter(object -> Repository.backupOf(object.key()) <= number && object.cut() <= cut);
    }
    return manifest(number).series().stream()
        .filter(one -> one.id().equals(series.id()) && one.source().at().cut() == cut)
        .flatMap(one -> isAll ? Stream.of(one) : one.livingPart())
        .flatMap(one -> one.objects().stream());
  }

  /** One with no series if it is gone or damaged. */
  private Manifest manifest(int number) throws IOException {
    if (number == backup.number()) {
      return backup;
    }
    if (numbers == null) {
      numbers = repository.backups();
    }
    if (numbers.contains(number) && !others.containsKey(number)) {
      try {
        others.put(number, repository.manifest(number));
      } catch (DamagedObjectException _) {
        others.put(number, Manifest.NONE);
      }
    }
    return others.getOrDefault(number, Manifest.NONE);
  }
}
