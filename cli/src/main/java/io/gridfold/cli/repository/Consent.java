package io.gridfold.cli.repository;

import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Lets a backup drop more than the last one's keep and the repository's time would have, but only
 * with the operator's word. The question is the difference between two runs of {@link Keeping}, so
 * it cannot disagree with what is dropped.
 */
final class Consent {
  private final BackupRun.Operator operator;
  private final Manifest last;
  private Keeping wanted;

  /** The ids of the series that may lose readings to a shorter keep. */
  private final Set<String> shortened = new HashSet<>();

  /**
   * Asks at once, so that nobody has to wait for the question until all has been fetched.
   *
   * @param all the last backup's series, as this state has judged them
   */
  Consent(
      BackupRun.Operator operator,
      Manifest last,
      Keeping wanted,
      List<Series> all,
      ClusterState state) {
    this.operator = operator;
    this.last = last;
    this.wanted = wanted;
    if (wanted.keepMillis() < last.keepMillis()) {
      ask(losses(all, state));
    }
    if (!wanted.purged().isEmpty()) {
      operator.confirmPurge(
          all.stream().filter(series -> wanted.purged().contains(series.id())).toList());
    }
  }

  /** The ids of the deleted series of some names. */
  static Set<String> toPurge(Set<String> names, List<Series> all) {
    List<Series> chosen =
        all.stream().filter(series -> series.deleted() && names.contains(series.name())).toList();
    for (String name : names) {
      if (chosen.stream().noneMatch(series -> series.name().equals(name))) {
        throw new IllegalArgumentException(
            "--purge takes a deleted dataset, and the newest backup has none named " + name);
      }
    }
    return idsOf(chosen);
  }

  /** Goes by the clocks from now on, if their jump drops readings and the operator agrees. */
  boolean toJump(long ownMillis, List<Series> all, ClusterState state) {
    List<Series> losses = losses(wanted, wanted.at(ownMillis), all, state);
    boolean agrees =
        !losses.isEmpty()
            && operator.believesClocks(Instant.ofEpochMilli(wanted.nowMillis()), losses);
    wanted = agrees ? wanted.at(ownMillis) : wanted;
    return agrees;
  }

  /** What the backup keeps. It asks again if the cluster has since put other series at stake. */
  List<Series> keep(List<Series> all, ClusterState state) {
    List<Series> losses = losses(all, state);
    if (!shortened.containsAll(idsOf(losses))) {
      ask(losses);
    }
    return wanted.apply(all, state);
  }

  private void ask(List<Series> losses) {
    operator.confirmShorterKeep(last, losses);
    shortened.addAll(idsOf(losses));
  }

  private List<Series> losses(List<Series> all, ClusterState state) {
    return losses(wanted.with(last.keepMillis()), wanted, all, state);
  }

  /** Each with the objects that lose some or all of their readings. */
  private static List<Series> losses(
      Keeping more, Keeping less, List<Series> all, ClusterState state) {
    var keptFrom = new HashMap<String, Long>();
    less.apply(all, state).stream()
        .flatMap(series -> series.objects().stream())
        .forEach(object -> keptFrom.put(object.key(), object.fromMillis()));
    Predicate<HourObject> loses =
        object -> keptFrom.getOrDefault(object.key(), Long.MAX_VALUE) > object.fromMillis();
    return more.apply(all, state).stream()
        .map(series -> series.only(loses))
        .filter(series -> !series.objects().isEmpty())
        .toList();
  }

  private static Set<String> idsOf(List<Series> some) {
    return some.stream().map(Series::id).collect(Collectors.toSet());
  }
}
