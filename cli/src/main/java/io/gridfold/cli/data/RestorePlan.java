package io.gridfold.cli.data;

import io.gridfold.api.Service;
import io.gridfold.ledger.map.Dataset;
import io.gridfold.reading.Hours;
import io.gridfold.reading.Periods;
import io.gridfold.reading.Rows;
import io.gridfold.reading.Tags;
import io.gridfold.reading.Unrestored;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Which retention each dataset has after a restore, and how many of the backup's readings are too
 * old for it. A dataset that exists always keeps its own. One thread uses it.
 */
final class RestorePlan {
  private static final class Target {
    final Retention saved;
    final Retention retention;
    final boolean exists;

    /** The times of its readings, by their hours. */
    final Map<Long, LongSummaryStatistics> times = new HashMap<>();

    long rows;
    long tooOld;

    Target(Retention saved, Retention retention, boolean exists) {
      this.saved = saved;
      this.retention = retention;
      this.exists = exists;
    }
  }

  /** The path that tells a node of this restore, for its log. */
  final String notice;

  private final Map<String, Target> targets = new LinkedHashMap<>();

  /** Those of the backup's datasets that have any. */
  final Map<String, Tags> tags = new LinkedHashMap<>();

  /** What the saved datasets themselves had yet to get from a restore. */
  final Map<String, Unrestored> unrestored = new HashMap<>();

  final Map<String, String> quantities = new HashMap<>();

  private final boolean merges;
  private final long nowMillis;

  RestorePlan(
      Service.Catalog catalog,
      Map<String, Retention> existing,
      boolean merges,
      boolean setsRetention,
      long nowMillis) {
    notice = "/v1/restores?cut=" + catalog.cut() + "&datasets=" + catalog.datasets().size();
    this.merges = merges;
    this.nowMillis = nowMillis;
    for (Service.DatasetInfo dataset : catalog.datasets()) {
      if (!dataset.tags().isEmpty()) {
        tags.put(dataset.name(), dataset.tags());
      }
      unrestored.put(dataset.name(), dataset.unrestored());
      quantities.put(dataset.name(), dataset.quantity());
      var saved = new Retention(dataset.retentionMillis());
      Retention retention =
          existing.getOrDefault(dataset.name(), setsRetention ? saved : Retention.FOREVER);
      targets.put(
          dataset.name(), new Target(saved, retention, existing.containsKey(dataset.name())));
    }
    requireMergeFor(existing.keySet());
    long datasets = existing.size() + targets.values().stream().filter(one -> !one.exists).count();
    if (datasets > Dataset.MAX_COUNT) {
      throw new IllegalStateException(
          "the cluster would have %d datasets, and its limit is %d"
              .formatted(datasets, Dataset.MAX_COUNT));
    }
  }

  void count(String dataset, Rows rows) {
    Target target = Objects.requireNonNull(targets.get(dataset));
    for (int row = 0; row < rows.size(); row++) {
      count(target, 1, rows.timeMillis()[row]);
    }
  }

  long rows() {
    return targets.values().stream().mapToLong(target -> target.rows).sum();
  }

  /** Forgets the counts so far, to take better ones. */
  void countAgain() {
    for (Target target : targets.values()) {
      target.rows = 0;
      target.tooOld = 0;
    }
  }

  /** For rows of one hour, of which only the bounds are known. */
  void count(String dataset, long rows, long earliestMillis, long latestMillis) {
    Target target = Objects.requireNonNull(targets.get(dataset));
    count(target, 0, earliestMillis);
    count(target, rows, latestMillis);
  }

  /**
   * Covers a dataset's readings of some times. It leaves the present out if it can, for the sake of
   * a live feed.
   */
  Periods times(String dataset, Periods some) {
    return new Periods(
            Objects.requireNonNull(targets.get(dataset)).times.values().stream()
                .map(hour -> new Periods.Period(hour.getMin(), hour.getMax() + 1))
                .toList())
        .within(some)
        .joinedTo(RestoreMarks.MOST_PERIODS, nowMillis);
  }

  private void count(Target target, long rows, long latestMillis) {
    target
        .times
        .computeIfAbsent(Hours.hourOf(latestMillis), _ -> new LongSummaryStatistics())
        .accept(latestMillis);
    target.rows += rows;
    if (!target.retention.isForever() && latestMillis < nowMillis - target.retention.millis()) {
      target.tooOld += rows;
    }
  }

  /** Fails unless each dataset can have the backup's tags beside its own. */
  void requireTagsFit(Function<String, Tags> own) {
    tags.forEach((name, saved) -> {
      try {
        var _ = own.apply(name).joinedWith(saved);
      } catch (IllegalArgumentException e) {
        throw new IllegalStateException(
            "the backup's tags do not fit those that " + name + " has: " + e.getMessage(), e);
      }
    });
  }

  /** Fails as the restore would, if every reading is too old. */
  void requireSomeKept() {
    if (targets.values().stream().anyMatch(target -> target.rows > 0)
        && targets.values().stream().allMatch(target -> target.tooOld == target.rows)) {
      throw new IllegalStateException(
          "nothing would be stored, since every reading is past its dataset's retention");
    }
  }

  /** Ends a dry run that has found the backup sound, and fails as the restore would. */
  void requireNoneIn(Set<String> existing) {
    if (clash(existing) instanceof String name) {
      throw new IllegalStateException(
          ("the backup is sound, but the cluster already has the dataset %s, so a restore needs"
                  + " --merge. To check only the backup, leave out --url")
              .formatted(name));
    }
  }

  /** What to tell the user before anything is written. */
  List<String> notes() {
    var notes = new ArrayList<String>();
    targets.forEach((name, target) -> {
      if (target.exists && !target.retention.equals(target.saved)) {
        notes.add(
            "%s goes on keeping readings for %s, though the backup says for %s."
                .formatted(name, target.retention, target.saved));
      }
      if (target.tooOld > 0) {
        notes.add(
            "%s: %s retention of %s drops %s of the backup's %s. To keep them, %s."
                .formatted(
                    name,
                    target.exists ? "its" : "the backup's",
                    target.retention,
                    Progress.count(target.tooOld, "reading"),
                    Progress.number(target.rows),
                    target.exists
                        ? "lengthen it with 'gridfold retention' first"
                        : "give --no-retention"));
      }
    });
    return notes;
  }

  /** The datasets that the cluster lacks, each with the retention to give it. */
  Map<String, Retention> toCreate(Set<String> existing) {
    requireMergeFor(existing);
    var missing = new LinkedHashMap<String, Retention>();
    targets.forEach((name, target) -> missing.put(name, target.retention));
    missing.keySet().removeAll(existing);
    return missing;
  }

  Set<String> datasets() {
    return targets.keySet();
  }

  /** Those that the cluster had when the plan was made. */
  List<String> merged() {
    return targets.entrySet().stream()
        .filter(one -> one.getValue().exists)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Other readings would make the answers differ from the backup's. */
  private void requireMergeFor(Set<String> existing) {
    if (clash(existing) instanceof String name) {
      throw new IllegalStateException(
          "the cluster already has the dataset "
              + name
              + ". Delete it first, or give --merge to add the backup's readings to it");
    }
  }

  private @Nullable String clash(Set<String> existing) {
    return targets.keySet().stream()
        .filter(name -> !merges && existing.contains(name))
        .findFirst()
        .orElse(null);
  }
}
