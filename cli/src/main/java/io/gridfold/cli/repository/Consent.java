package io.gridfold.cli.repository;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Lets a backup drop more than the last one's keep would have, but only with the operator's word.
 * The question is the difference between two runs of {@link Keeping}, so it cannot disagree with
 * what is dropped.
 */
final class Consent {
  private final BackupRun.Operator operator;
  private final Manifest last;
  private final Keeping wanted;

  /** The ids of the series that may lose readings to a shorter keep. */
  private final Set<String> shortened = new HashSet<>();

  /** Asks at once, so that nobody has to wait for the question until all has been fetched. */
  Consent(
      BackupRun.Operator operator,
      Manifest last,
      BackupRun.Order order,
      Lineage lineage,
      ClusterState state,
      long nowMillis) {
    List<Series> all = lineage.judged();
    this.operator = operator;
    this.last = last;
    List<Series> purged =
        order.purged().stream().flatMap(name -> toPurge(name, all, state).stream()).toList();
    var gone = new HashSet<>(idsOf(purged));
    purged.forEach(series -> series.objects().forEach(object -> gone.add(object.key())));
    wanted = new Keeping(order.keepMillis(), gone, nowMillis);
    if (wanted.keepMillis() < last.keepMillis()) {
      ask(losses(all, state, lineage.restores));
    }
    if (!purged.isEmpty()) {
      operator.confirmPurge(purged);
    }
  }

  /** What the backup keeps. It asks again if the cluster has since put other series at stake. */
  List<Series> keep(List<Series> all, ClusterState state, Restores restores) {
    List<Series> losses = losses(all, state, restores);
    if (!shortened.containsAll(idsOf(losses))) {
      ask(losses);
    }
    return wanted.apply(all, state, restores);
  }

  private void ask(List<Series> losses) {
    operator.confirmShorterKeep(last, losses);
    shortened.addAll(idsOf(losses));
  }

  /** Each with the objects that lose some or all of their readings. */
  private List<Series> losses(List<Series> all, ClusterState state, Restores restores) {
    var keptFrom = new HashMap<String, Long>();
    wanted.apply(all, state, restores).stream()
        .flatMap(series -> series.objects().stream())
        .forEach(object -> keptFrom.put(object.key(), object.fromMillis()));
    Predicate<HourObject> loses =
        object -> keptFrom.getOrDefault(object.key(), Long.MAX_VALUE) > object.fromMillis();
    return new Keeping(last.keepMillis(), wanted.purged(), wanted.nowMillis())
        .apply(all, state, restores).stream()
            .map(series -> series.with(series.objects().stream().filter(loses).toList()))
            .filter(series -> !series.objects().isEmpty())
            .toList();
  }

  /** The deleted series of a name. If no dataset has the name, a lost cluster's too. */
  private static List<Series> toPurge(String name, List<Series> all, ClusterState state) {
    List<Series> named = all.stream().filter(series -> series.name().equals(name)).toList();
    List<Series> chosen =
        state.named(name) == null ? named : named.stream().flatMap(Series::deletedPart).toList();
    if (chosen.isEmpty()) {
      throw new IllegalArgumentException(
          "--purge takes a deleted dataset, and the newest backup has none named " + name);
    }
    return chosen;
  }

  private static Set<String> idsOf(List<Series> some) {
    return some.stream().map(Series::id).collect(Collectors.toSet());
  }
}
