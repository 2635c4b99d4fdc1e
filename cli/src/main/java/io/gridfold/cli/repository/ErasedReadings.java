package io.gridfold.cli.repository;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.gridfold.api.Erasure;
import io.gridfold.reading.ErasureFilter;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Which readings of a repository's objects some erasures have taken. An object that was fetched
 * before a drop may have them, and one that was fetched later has only corrections. One thread uses
 * it.
 */
public final class ErasedReadings {
  private record Fetch(String series, long cut) {}

  /** The same rules have the same name in every run. */
  record Rules(ErasureFilter filter, UUID name) {
    static Rules of(List<Erasure> erasures) {
      String text = erasures.stream().map(one -> one.rule().text()).collect(joining(" "));
      return new Rules(Erasure.filterOf(erasures), UUID.nameUUIDFromBytes(text.getBytes(UTF_8)));
    }
  }

  private final Map<SavedErasure, Erasure> erasures = new LinkedHashMap<>();
  private final Map<Fetch, Rules> byFetch = new HashMap<>();
  private final Map<List<Erasure>, Rules> byErasures = new HashMap<>();

  public ErasedReadings(List<SavedErasure> saved) {
    saved.forEach(one -> erasures.put(one, Erasure.parse(one.text())));
  }

  public ErasureFilter in(Series series, HourObject object) {
    return rulesFor(series, object).filter;
  }

  Rules rulesFor(Series series, HourObject object) {
    return byFetch.computeIfAbsent(
        new Fetch(series.id(), object.cut()),
        _ -> byErasures.computeIfAbsent(taking(series, object.cut()), Rules::of));
  }

  private List<Erasure> taking(Series series, long cut) {
    return reaching(series)
        .filter(one -> one.getKey().isOfLaterNamesake(series) || !one.getValue().isDroppedAt(cut))
        .map(Map.Entry::getValue)
        .toList();
  }

  /** Those that may have taken readings of a series, lifted or not. */
  public Stream<Erasure> of(Series series) {
    return reaching(series).map(Map.Entry::getValue);
  }

  /** Those that were made in later datasets of its name, so that nobody counted its matches. */
  public List<Erasure> ofNamesakes(Series series) {
    return reaching(series)
        .filter(one -> one.getKey().isOfLaterNamesake(series))
        .map(Map.Entry::getValue)
        .toList();
  }

  private Stream<Map.Entry<SavedErasure, Erasure>> reaching(Series series) {
    return erasures.entrySet().stream().filter(one -> one.getKey().reaches(series, one.getValue()));
  }
}
