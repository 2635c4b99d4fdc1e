package io.gridfold.identity;

import io.gridfold.env.NodeId;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The peers that a node is given when it starts. Each address is a {@code host:port}.
 *
 * @param founders the ledger's first members, the same on each of them; a lone founder keeps one
 *     copy
 * @param seeds nodes to join through
 */
public record Contacts(Map<NodeId, String> founders, List<String> seeds) {
  /** Sorted, so that founders agree however each lists them. */
  public List<NodeId> founderNames() {
    return founders.keySet().stream().sorted().toList();
  }

  /** The founders by their names, then the seeds by their addresses. */
  public List<NodeId> all() {
    return Stream.concat(founderNames().stream(), seeds.stream().map(NodeId::new)).toList();
  }

  boolean has(String address) {
    return founders.containsValue(address) || seeds.contains(address);
  }
}
