package io.gridfold.bench.cluster;

import io.gridfold.bench.http.Api;
import io.gridfold.bench.http.Json;
import io.gridfold.bench.load.Balancer;
import io.gridfold.bench.load.Clock;
import java.net.URI;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Reads a cluster's figures from {@code /metrics} and {@code /v1/status}. */
public final class Probe implements Monitor {
  public static final String SEARCH_CORES = "search_cores";
  public static final String LAG_NOW = "lag_now_ms";
  private static final String SEARCH = "gridfold_tile_query_seconds_sum";
  static final String CPU = "process_cpu_seconds_total";
  private static final String CONNECTIONS = "gridfold_peer_connections";
  private static final String ANONYMOUS = "gridfold_memory_anonymous_bytes";
  private static final double MIB = 1 << 20;
  private static final int STATUS_TRIES = 3;
  private static final int COPIES = 3;

  /** One node at the end of a stretch, and what it gained during it. */
  private record Spent(Metrics now, Metrics gained) {
    double messages() {
      return gained.value("gridfold_peer_messages_sent_total")
          + gained.value("gridfold_peer_messages_received_total");
    }
  }

  private final Api api;
  private final Balancer balancer;
  private final @Nullable LocalCluster cluster;

  /** Only a local cluster's folders can be measured. */
  public Probe(Api api, Balancer balancer, @Nullable LocalCluster cluster) {
    this.cluster = cluster;
    this.api = api;
    this.balancer = balancer;
  }

  public Optional<JsonNode> status() {
    Optional<String> body = Optional.empty();
    for (int tries = 0; tries < STATUS_TRIES && body.isEmpty(); tries++) {
      body = api.look(balancer.pick(), "/v1/status");
    }
    return body.map(Json.MAPPER::readTree);
  }

  @Override
  public Supplier<Map<String, Double>> start() {
    long startNanos = Clock.nanos();
    List<Optional<Metrics>> before = api.lookAtAll("/metrics", Metrics::parse);
    return () -> {
      double seconds = Clock.secondsSince(startNanos);
      List<Optional<Metrics>> after = api.lookAtAll("/metrics", Metrics::parse);
      var byUrl = new LinkedHashMap<URI, Spent>();
      for (int i = 0; i < after.size(); i++) {
        if (before.get(i).isPresent() && after.get(i).isPresent()) {
          Metrics now = after.get(i).get();
          byUrl.put(api.access().urls().get(i), new Spent(now, now.since(before.get(i).get())));
        }
      }
      var figures = new LinkedHashMap<String, Double>();
      addMergeLag(figures, byUrl.values());
      if (!byUrl.isEmpty()) {
        addCosts(figures, byUrl.values(), seconds);
        addOldHours(figures, byUrl.values(), seconds);
      }
      status().ifPresent(status -> addStatus(figures, status, byUrl, seconds));
      if (byUrl.size() < after.size()) {
        figures.put("nodes_unmeasured", (double) after.size() - byUrl.size());
      }
      figures.values().removeIf(value -> value.isNaN());
      return figures;
    };
  }

  /** A percentile is the upper bound of the bucket that holds it. */
  private static void addMergeLag(Map<String, Double> figures, Collection<Spent> nodes) {
    var atMost = new TreeMap<Double, Double>();
    for (Spent node : nodes) {
      node.gained().mergeLags().forEach((bound, count) -> atMost.merge(bound, count, Double::sum));
    }
    double total = atMost.isEmpty() ? 0 : atMost.lastEntry().getValue();
    for (int percentile : new int[] {50, 99}) {
      atMost.entrySet().stream()
          .filter(bucket -> total > 0 && bucket.getValue() >= total * percentile / 100)
          .findFirst()
          .ifPresent(bucket -> figures.put("lag_p" + percentile + "_ms", bucket.getKey() * 1e3));
    }
  }

  private static void addCosts(
      Map<String, Double> figures, Collection<Spent> nodes, double seconds) {
    figures.put("cores", nodes.stream().mapToDouble(n -> n.gained().value(CPU)).sum() / seconds);
    if (nodes.stream().anyMatch(n -> n.now().values().containsKey(SEARCH))) {
      figures.put(
          SEARCH_CORES, nodes.stream().mapToDouble(n -> n.gained().value(SEARCH)).sum() / seconds);
    }
    figures.put("max_cores", most(nodes, n -> n.gained().value(CPU)) / seconds);
    figures.put("max_anon_mib", most(nodes, n -> n.now().value(ANONYMOUS)) / MIB);
    figures.put(
        "max_rss_mib", most(nodes, n -> n.now().value("process_resident_memory_bytes")) / MIB);
    figures.put("max_msgs_s", most(nodes, Spent::messages) / seconds);
    figures.put("max_conns", most(nodes, n -> n.now().value(CONNECTIONS)));
  }

  /**
   * Only while some are regrouped. The time for a row is that of three replicas, without the
   * fetching, and is rough in a stretch with few hours.
   */
  private static void addOldHours(
      Map<String, Double> figures, Collection<Spent> nodes, double seconds) {
    double hours = gained(nodes, "gridfold_regroupings_total");
    double cpu = gained(nodes, "gridfold_old_hours_cpu_seconds_total");
    double rows =
        gained(nodes, "gridfold_old_rows_rewritten_total")
            + gained(nodes, "gridfold_old_rows_taken_total");
    if (hours > 0 || cpu > 0) {
      double taken = gained(nodes, "gridfold_old_hours_taken_total");
      figures.put("old_hours_rewritten", hours - taken);
      figures.put("old_hours_taken", taken);
      figures.put("old_hours_refused", gained(nodes, "gridfold_old_hours_refused_total"));
      figures.put("old_hours_overdue", gained(nodes, "gridfold_old_hours_overdue_total"));
    }
    if (cpu > 0) {
      figures.put("old_hours_cores", cpu / seconds);
    }
    if (rows > 0) {
      figures.put("old_row_ns", COPIES * cpu * 1e9 / rows);
    }
  }

  private static double gained(Collection<Spent> nodes, String counter) {
    return nodes.stream().mapToDouble(node -> node.gained().value(counter)).sum();
  }

  private void addStatus(
      Map<String, Double> figures, JsonNode status, Map<URI, Spent> byUrl, double seconds) {
    double copies = 0;
    double sealedRows = 0;
    double sealedBytes = 0;
    for (JsonNode node : status.path("nodes")) {
      copies += node.path("tile_rows").asLong(0);
      sealedRows += node.path("sealed_rows").asLong(0);
      sealedBytes += node.path("sealed_bytes").asLong(0);
      Spent leader =
          node.path("ledger").asString("").equals("leader")
              ? byUrl.get(URI.create(node.path("url").asString("")))
              : null;
      if (leader != null) {
        figures.put("leader_cores", leader.gained().value(CPU) / seconds);
        figures.put("leader_msgs_s", leader.messages() / seconds);
        figures.put("leader_conns", leader.now().value(CONNECTIONS));
      }
    }
    figures.put(LAG_NOW, status.path("merge_lag_ms").asDouble(Double.NaN));
    figures.put("buffer_mib", status.path("buffer_bytes").asDouble(Double.NaN) / MIB);
    figures.put("tiles", status.path("tile_count").asDouble(Double.NaN));
    figures.put("bytes_a_reading", sealedBytes / sealedRows);
    int nodes = status.path("nodes").size();
    if (copies > 0 && byUrl.size() == nodes) {
      addSizes(figures, byUrl.values(), copies, copies / Math.min(COPIES, nodes));
    }
  }

  private void addSizes(
      Map<String, Double> figures, Collection<Spent> nodes, double copies, double readings) {
    figures.put("readings", readings);
    figures.put(
        "memory_a_reading",
        (sum(nodes, "gridfold_hot_bytes") + sum(nodes, "gridfold_unsealed_bytes")) / readings);
    figures.put("anon_a_reading", sum(nodes, ANONYMOUS) / readings);
    if (cluster != null) {
      long bytes = cluster.folderBytes();
      figures.put("folders_mib", bytes / MIB);
      figures.put("folders_a_copy", bytes / copies);
    }
  }

  private static double sum(Collection<Spent> nodes, String gauge) {
    return nodes.stream().mapToDouble(node -> node.now().value(gauge)).sum();
  }

  private static double most(Collection<Spent> nodes, ToDoubleFunction<Spent> figure) {
    return nodes.stream().mapToDouble(figure).max().orElse(Double.NaN);
  }
}
