package io.gridfold.cli.repository;

import io.gridfold.api.Service;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * Times that a keep covers, but that a dataset dropped before any backup could save them: they came
 * after one backup, and were past the retention by the next.
 */
public record Gap(String dataset, Instant from, Instant until) {
  static List<Gap> since(Manifest last, ClusterState state, long keepMillis, Instant now) {
    var gaps = new ArrayList<Gap>();
    if (last.number() == 0 || keepMillis == 0) {
      return gaps;
    }
    long fromMillis =
        Math.max(Instant.parse(last.madeAt()).toEpochMilli(), now.toEpochMilli() - keepMillis);
    for (Service.DatasetInfo dataset : state.catalog.datasets()) {
      int lastFall =
          last.series().stream()
              .filter(series -> dataset.equals(state.sourceOf(series)))
              .mapToInt(series -> series.source().lastFall())
              .findAny()
              .orElse(0);
      long untilMillis = ClusterState.droppedBefore(dataset, lastFall);
      boolean keepsLonger = dataset.retentionMillis() < keepMillis;
      if (untilMillis > fromMillis && (keepsLonger || untilMillis > dataset.horizonMillis())) {
        gaps.add(
            new Gap(
                dataset.name(),
                Instant.ofEpochMilli(fromMillis),
                Instant.ofEpochMilli(untilMillis)));
      }
    }
    return gaps;
  }
}
