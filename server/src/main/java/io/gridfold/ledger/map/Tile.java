package io.gridfold.ledger.map;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.gridfold.env.NodeId;
import io.gridfold.reading.Box;
import java.util.List;
import java.util.stream.Stream;

/**
 * A tile and its replicas.
 *
 * @param bornAt the cut that created it; only later cuts touch it
 * @param placedAt the cut that last changed this record
 * @param replicas those that queries ask, once the tile is no longer planned
 * @param incoming those that are still copying it
 */
public record Tile(
    @JsonProperty("shape") Shape shape,
    @JsonProperty("stage") Stage stage,
    @JsonProperty("bornAt") long bornAt,
    @JsonProperty("placedAt") long placedAt,
    @JsonProperty("replicas") List<NodeId> replicas,
    @JsonProperty("incoming") List<NodeId> incoming) {
  /** Where a tile's first rows come from, and whether it answers yet. */
  public enum Stage {
    /** One of a dataset's first tiles, which began empty. */
    @JsonProperty("FIRST")
    FIRST,
    /** Taking over rows from the tiles that it will replace. */
    @JsonProperty("PLANNED")
    PLANNED,
    /** Has taken over. */
    @JsonProperty("SUCCESSOR")
    SUCCESSOR
  }

  public int id() {
    return shape.tile();
  }

  public Box box() {
    return shape.box();
  }

  public boolean isPlanned() {
    return stage == Stage.PLANNED;
  }

  public boolean isHeldBy(NodeId node) {
    return replicas.contains(node) || incoming.contains(node);
  }

  /** Every node that follows this tile's cuts. */
  public List<NodeId> holders() {
    return incoming.isEmpty()
        ? replicas
        : Stream.concat(replicas.stream(), incoming.stream()).toList();
  }
}
