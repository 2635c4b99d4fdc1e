package io.gridfold.bench.run;

import io.gridfold.bench.cluster.Probe;
import io.gridfold.bench.load.Tally;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What a step measured, on all load machines together.
 *
 * @param queryRate what was offered, as is {@code feedRate}
 * @param heldFeed whether the store kept up with the feed
 * @param cluster the store's own figures
 * @param loadCores the CPU that the load machines used
 * @param minutes the same for each minute of a step of 90 s or more. A rest of under 30 s counts
 *     with the last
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
    String note,
    List<StepResult> minutes) {
  /** Lateness counts once it takes this share of a limit. */
  private static final double LATE_SHARE = 0.1;

  private static final double LATE_WRITES_MS = 50;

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

  /** The time that all nodes together spent searching, for each answer. */
  Optional<Double> searchMicros() {
    return Optional.ofNullable(cluster.get(Probe.SEARCH_CORES))
        .map(cores -> cores * 1e6 / answeredPerSecond())
        .filter(Double::isFinite);
  }

  /** The few figures by which builds are compared. */
  Map<String, Double> figures() {
    var figures = new LinkedHashMap<String, Double>();
    figures.put("p99_ms", latency(Tally.QUERIES).p99Ms());
    figures.put("new_p99_ms", latency(Tally.NEW_BOXES).p99Ms());
    figures.put("saved_p99_ms", latency(Tally.SAVED_BOXES).p99Ms());
    searchMicros().ifPresent(micros -> figures.put("search_us", micros));
    return figures;
  }

  /** With a note that says so, if it is {@link #spoiled}. */
  StepResult judged(Goal goal) {
    return spoiled(goal) ? noted("SPOILED: the load generator was late") : this;
  }

  StepResult noted(String more) {
    return new StepResult(
        name,
        queryRate,
        feedRate,
        heldFeed,
        seconds,
        latencies,
        counts,
        cluster,
        loadCores,
        Lines.joined(List.of(note, more)),
        minutes);
  }

  StepResult named(String other) {
    return new StepResult(
        other, queryRate, feedRate, heldFeed, seconds, latencies, counts, cluster, loadCores, note,
        minutes);
  }

  /** The queries, and the attempts at live writes, that failed. */
  long refusals() {
    return count(Tally.MISSES) + count(Tally.REFUSED_WRITES);
  }

  public boolean meets(Goal goal) {
    return missed(goal).isEmpty();
  }

  /** The names of the goal's limits that were not kept. */
  List<String> missed(Goal goal) {
    Tally.Spread queries = latency(Tally.QUERIES);
    var kept = new LinkedHashMap<String, Boolean>();
    kept.put("no queries", queries.count() > 0 || queryRate == 0);
    kept.put("p99", queries.p99Ms() <= goal.p99Ms());
    kept.put("p99.9", queries.p999Ms() <= goal.p999Ms());
    kept.put("ack", latency(Tally.ACKS).p99Ms() <= goal.ackP99Ms());
    kept.put("refusals", refusals() <= goal.refusals());
    kept.put("feed", heldFeed);
    kept.put("lag", cluster.getOrDefault(Probe.LAG_NOW, 0.0) <= goal.mergeLagMs());
    kept.values().removeIf(Boolean::booleanValue);
    return List.copyOf(kept.keySet());
  }

  /**
   * Whether the step missed a limit while the generator was itself late, so that the store may not
   * be to blame. Latencies include that lateness, so a step that meets its goal is never spoiled.
   */
  boolean spoiled(Goal goal) {
    Tally.Spread queries = latency(Tally.QUERIES);
    Tally.Spread late = latency(Tally.SEND_DELAYS);
    return (queries.p99Ms() > goal.p99Ms() && late.p99Ms() > LATE_SHARE * goal.p99Ms())
        || (queries.p999Ms() > goal.p999Ms() && late.p999Ms() > LATE_SHARE * goal.p999Ms())
        || ((!heldFeed || latency(Tally.ACKS).p99Ms() > goal.ackP99Ms())
            && latency(Tally.WRITE_DELAYS).p99Ms() > LATE_WRITES_MS);
  }
}
