package io.gridfold.ledger;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.gridfold.env.NodeId;

/**
 * A node, as the map has it.
 *
 * @param incarnation the cut that registered its present start
 * @param bootNonce what that start chose, so that it can recognise its own registration
 */
public record NodeInfo(
    @JsonProperty("id") NodeId id,
    @JsonProperty("address") String address,
    @JsonProperty("url") String url,
    @JsonProperty("machine") String machine,
    @JsonProperty("zone") String zone,
    @JsonProperty("cores") int cores,
    @JsonProperty("incarnation") long incarnation,
    @JsonProperty("bootNonce") long bootNonce,
    @JsonProperty("health") Health health,
    @JsonProperty("draining") boolean draining) {
  /** How long the leader has gone without hearing from a node. */
  public enum Health {
    @JsonProperty("UP")
    UP,
    /** Gets no new work, but keeps its replicas. */
    @JsonProperty("DOWN")
    DOWN,
    /** Its replicas are made again elsewhere. */
    @JsonProperty("GIVEN_UP")
    GIVEN_UP
  }

  public boolean isUp() {
    return health == Health.UP;
  }

  /** Whether it may be given more to hold. */
  public boolean takesWork() {
    return isUp() && !draining;
  }

  /** Whether what it holds should go elsewhere. */
  public boolean isLeaving() {
    return draining || health == Health.GIVEN_UP;
  }

  public NodeInfo with(long newIncarnation, Health newHealth, boolean nowDraining) {
    return new NodeInfo(
        id, address, url, machine, zone, cores, newIncarnation, bootNonce, newHealth, nowDraining);
  }
}
