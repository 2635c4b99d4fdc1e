package io.gridfold.cli.admin;

import io.gridfold.api.ClusterStatus;
import io.gridfold.api.ClusterStatus.NodeStatus;
import io.gridfold.cli.data.Progress;
import io.gridfold.cli.data.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** A cluster's status, for people. */
final class StatusText {
  private static final JsonMapper JSON =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

  private StatusText() {}

  static ClusterStatus read(JsonNode body) {
    return JSON.treeToValue(body, ClusterStatus.class);
  }

  static String of(ClusterStatus status) {
    var header =
        List.of(
            "node",
            "health",
            "ledger",
            "machine",
            "tiles",
            "readings",
            "sealed",
            "free",
            "lag ms",
            "url");
    var table = new Table(header, header.size());
    status.nodes().forEach(node -> table.add(row(node, status.fresh())));
    var lines = new ArrayList<String>();
    lines.add(
        "Cut %d, %s, %s in the buffer, merge lag %s."
            .formatted(
                status.cut(),
                Progress.count(status.tileCount(), "tile"),
                size(status.bufferBytes()),
                status.fresh() ? status.mergeLagMs() + " ms" : "unknown"));
    if (!status.fresh()) {
      lines.add("This may be stale: " + status.node() + " cannot reach the ledger's leader.");
    }
    lines.add("");
    table.take().lines().map(String::strip).forEach(lines::add);
    status.warnings().forEach(warning -> lines.add("Warning: " + warning));
    return String.join("\n", lines.stream().map(line -> line.replaceAll("\\p{Cc}", " ")).toList());
  }

  private static List<String> row(NodeStatus node, boolean fresh) {
    UnaryOperator<String> known = figure -> fresh ? figure : "-";
    return List.of(
        node.name(),
        node.health(),
        node.ledger().equals("none") ? "-" : node.ledger(),
        node.zone().isEmpty() ? node.machine() : node.zone() + "/" + node.machine(),
        known.apply("" + node.tiles()),
        known.apply("" + node.tileRows()),
        known.apply(size(node.sealedBytes())),
        known.apply(size(node.freeBytes())),
        known.apply("" + node.mergeLagMs()),
        node.url());
  }

  private static String size(long bytes) {
    int power = Math.max(0, (63 - Long.numberOfLeadingZeros(bytes)) / 10);
    return power == 0
        ? bytes + " B"
        : String.format(
            Locale.ROOT, "%.1f %ciB", bytes / Math.pow(1024, power), "KMGTPE".charAt(power - 1));
  }
}
