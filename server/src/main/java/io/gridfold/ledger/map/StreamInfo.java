package io.gridfold.ledger.map;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.gridfold.env.NodeId;
import java.util.List;

/**
 * One generation of a prefix. Its first replica is its writer. Replicas are added only once it is
 * closed, and never removed, so whoever took a chunk keeps it until it is trimmed.
 */
public record StreamInfo(
    @JsonProperty("id") int id,
    @JsonProperty("replicas") List<NodeId> replicas,
    @JsonProperty("open") boolean open) {
  public NodeId writer() {
    return replicas.getFirst();
  }

  public StreamInfo closed() {
    return new StreamInfo(id, replicas, false);
  }
}
