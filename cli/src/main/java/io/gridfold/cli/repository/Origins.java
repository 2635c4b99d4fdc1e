package io.gridfold.cli.repository;

import io.gridfold.api.Service;
import io.gridfold.cli.repository.Restores.Restore;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The short form of a restore's first note, which a cluster keeps if the repository cannot be
 * written. Its words are the target's cut, writer, id, last fall and horizon; the backup's number;
 * whether it left deleted objects out; the chosen times; and the series' ids.
 */
public final class Origins {
  private static final int NUMBERS = 9;

  /** So many fit in the text that a cluster takes. The others are reached through their family. */
  private static final int MOST_SERIES = 20;

  private static final Pattern FORM = Pattern.compile("(?:[0-9a-f]{1,16},){" + NUMBERS + "}.+");

  private Origins() {}

  /** The notes for a restore of some series of a backup, by their datasets' names. */
  public static Map<String, String> of(
      Service.Catalog catalog,
      List<Series> chosen,
      Manifest backup,
      long fromMillis,
      long untilMillis) {
    var state = new ClusterState("", catalog);
    var notes = new TreeMap<String, String>();
    chosen.stream()
        .collect(Collectors.groupingBy(Series::name))
        .forEach((name, some) -> {
          Sighting target = state.sight(Objects.requireNonNull(state.named(name)));
          var numbers =
              LongStream.of(
                  target.at().cut(),
                  target.at().writer(),
                  target.id(),
                  target.lastFall(),
                  target.horizonMillis(),
                  backup.number(),
                  backup.series().containsAll(some) ? 0 : 1,
                  fromMillis,
                  untilMillis);
          notes.put(
              name,
              Stream.concat(
                      numbers.mapToObj(Long::toHexString),
                      some.reversed().stream().limit(MOST_SERIES).map(Series::id))
                  .collect(Collectors.joining(",")));
        });
    return notes;
  }

  /** What a cluster's notes say of some series. */
  static List<Restore> restores(ClusterState state, List<Series> all) {
    return state.catalog.origins().stream()
        .filter(FORM.asMatchPredicate())
        .map(text -> read(List.of(text.split(",", -1)), state.cluster, all))
        .toList();
  }

  private static Restore read(List<String> words, String cluster, List<Series> all) {
    var numbers =
        words.stream()
            .limit(NUMBERS)
            .mapToLong(word -> Long.parseUnsignedLong(word, 16))
            .iterator();
    var at = new Moment(numbers.nextLong(), numbers.nextLong());
    var target =
        new Sighting(
            cluster, at, (int) numbers.nextLong(), (int) numbers.nextLong(), numbers.nextLong());
    int backup = (int) numbers.nextLong();
    boolean onlyLiving = numbers.nextLong() == 1;
    long fromMillis = numbers.nextLong();
    long untilMillis = numbers.nextLong();
    List<Series> chosen =
        all.stream()
            .filter(one -> words.subList(NUMBERS, words.size()).contains(one.id()))
            .map(one ->
                one.only(object ->
                    Repository.backupOf(object.key()) <= backup
                        && (!onlyLiving || object.isLiving())))
            .toList();
    return Restore.begun(target, chosen, fromMillis, untilMillis, backup);
  }
}
