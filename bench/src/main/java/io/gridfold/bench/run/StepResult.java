package io.gridfold.bench.run;

import io.gridfold.bench.load.Tally;
import java.util.Map;

/**
 * What a step measured, on all load machines together.
 *
 * @param queryRate what was offered, as is {@code feedRate}
 * @param heldFeed whether the store kept up with the feed
 * @param cluster the store's own figures
 * @param loadCores the CPU that the load machines used
 */
public record StepResult(
    String name,
    double queryRate,
    double feedRate,
    boolean heldFeed,
    double seconds,
    Map<String, Tally.Spread> latencies,
    Map<String, Long> counts,
    Map<String, Double> cluster,
    double loadCores,
    String note) {

  public Tally.Spread latency(String key) {
    return latencies.getOrDefault(key, new Tally.Spread(0, 0, 0, 0, 0));
  }

  long count(String key) {
    return counts.getOrDefault(key, 0L);
  }

  double answeredPerSecond() {
    return (latency(Tally.QUERIES).count() - count(Tally.MISSES)) / seconds;
  }

  double acknowledgedPerSecond() {
    return count(Tally.ROWS) / seconds;
  }

  public boolean meets(Goal goal) {
    Tally.Spread queries = latency(Tally.QUERIES);
    return (queries.count() > 0 || queryRate == 0)
        && queries.p99Ms() <= goal.p99Ms()
        && queries.p999Ms() <= goal.p999Ms()
        && heldFeed();
  }
}
