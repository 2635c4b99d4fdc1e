package io.gridfold.chaos.load;

import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** The body of {@code GET /v1/status}. It is missing, and not fresh, if the request failed. */
public record Status(JsonNode body) {
  public boolean isFresh() {
    return body.path("fresh").asBoolean(false);
  }

  /** The nodes whose {@code field} has this value. */
  public List<String> named(String field, String value) {
    return nodes().stream()
        .filter(node -> node.path(field).asString("").equals(value))
        .map(node -> node.path("name").asString(""))
        .toList();
  }

  /**
   * Whether these nodes are up with all their replicas healthy, and the ledger and every tile have
   * three healthy copies.
   */
  public boolean isWhole(Collection<String> names) {
    int copies = Math.min(3, names.size());
    List<String> up = named("health", "up");
    List<String> leaders = named("ledger", "leader");
    return isFresh()
        && up.containsAll(names)
        && leaders.size() == 1
        && named("ledger", "member").stream().filter(up::contains).count() >= copies - 1
        && tiles().stream()
            .allMatch(tile -> tile.path("healthy").size() >= copies && isHealthyOn(tile, names));
  }

  private static boolean isHealthyOn(JsonNode tile, Collection<String> names) {
    List<String> healthy = tile.path("healthy").valueStream().map(JsonNode::asString).toList();
    return tile.path("replicas")
        .valueStream()
        .map(JsonNode::asString)
        .filter(names::contains)
        .allMatch(healthy::contains);
  }

  /** Whether the ledger and every tile have so many healthy copies on other nodes than these. */
  public boolean hasCopiesBesides(int copies, Collection<String> names) {
    Stream<Stream<String>> ofTiles =
        tiles().stream().map(tile -> tile.path("healthy").valueStream().map(JsonNode::asString));
    Stream<String> ofLedger =
        Stream.concat(named("ledger", "leader").stream(), named("ledger", "member").stream());
    return isFresh()
        && Stream.concat(Stream.of(ofLedger), ofTiles)
            .allMatch(holders -> holders.filter(name -> !names.contains(name)).count() >= copies);
  }

  public boolean warns(String text) {
    return body.path("warnings").valueStream().anyMatch(line -> line.asString().contains(text));
  }

  /** The status without its healthy tiles. */
  public String troubles() {
    return "fresh "
        + isFresh()
        + ", "
        + nodes().stream()
            .map(node ->
                node.path("name")
                    + ":"
                    + node.path("health")
                    + ":"
                    + node.path("ledger")
                    + ":"
                    + node.path("unchecked_tiles")
                    + " unchecked")
            .toList()
        + " "
        + body.path("warnings")
        + " "
        + tiles().stream().filter(tile -> tile.path("healthy").size() < 3).toList();
  }

  List<JsonNode> nodes() {
    return body.path("nodes").valueStream().toList();
  }

  List<JsonNode> tiles() {
    return body.path("tiles").valueStream().toList();
  }
}
