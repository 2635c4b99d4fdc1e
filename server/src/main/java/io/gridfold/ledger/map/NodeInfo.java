package io.gridfold.ledger.map;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.gridfold.env.NodeId;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A node, as the map has it.
 *
 * @param address empty, as is the URL, while it is not known
 * @param incarnation the cut that registered its present start
 * @param bootNonce what that start chose, so that it can recognise its own registration
 * @param kernel null if the machine's name was given
 * @param stamp what each part of its folder bears; 0 if a release before 0.5.0 registered it
 * @param share null if it is not known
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
    @JsonProperty("draining") boolean draining,
    @JsonProperty("drainPaused") boolean drainPaused,
    @JsonProperty("kernel") @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Kernel kernel,
    @JsonProperty("stamp") long stamp,
    @JsonProperty("share") @JsonInclude(JsonInclude.Include.NON_NULL)
        @Nullable MachineShare share) {
  /**
   * What a node has of its machine.
   *
   * @param coreList the cores that it may run on, as in 0-3. Nodes with one list share them
   * @param cores how many those are, though it may use fewer
   */
  public record MachineShare(
      @JsonProperty("coreList") String coreList,
      @JsonProperty("cores") int cores,
      @JsonProperty("memoryMib") long memoryMib) {}

  /** What a node sees of its machine. Containers have their own host names, but one boot id. */
  public record Kernel(
      @JsonProperty("hostName") String hostName, @JsonProperty("bootId") String bootId) {}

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

  /** Whether an operator wants a node emptied. */
  public enum Drain {
    NONE,
    ON,
    /** The cluster cannot spare it for now, so it is not {@link NodeInfo#draining}. */
    PAUSED
  }

  public Drain drain() {
    return draining ? Drain.ON : drainPaused ? Drain.PAUSED : Drain.NONE;
  }

  public boolean isUp() {
    return health == Health.UP;
  }

  /**
   * Whether its start has kept an earlier one's stamp, because some part of its folder lacked that.
   */
  public boolean missesAPart() {
    return stamp != 0 && stamp != bootNonce && stamp != ~bootNonce;
  }

  /** Whether it may be given more to hold. */
  public boolean takesWork() {
    return isUp() && !draining;
  }

  /** Whether what it holds should go elsewhere. */
  public boolean isLeaving() {
    return draining || health == Health.GIVEN_UP;
  }

  public NodeInfo with(Drain drain) {
    return with(incarnation, health, drain);
  }

  public NodeInfo with(long newIncarnation, Health newHealth, Drain drain) {
    return new NodeInfo(
        id,
        address,
        url,
        machine,
        zone,
        cores,
        newIncarnation,
        bootNonce,
        newHealth,
        drain == Drain.ON,
        drain == Drain.PAUSED,
        kernel,
        stamp,
        share);
  }

  public NodeInfo at(String newAddress, String newUrl) {
    return new NodeInfo(
        id,
        newAddress,
        newUrl,
        machine,
        zone,
        cores,
        incarnation,
        bootNonce,
        health,
        draining,
        drainPaused,
        kernel,
        stamp,
        share);
  }

  public NodeInfo on(String newMachine) {
    return new NodeInfo(
        id,
        address,
        url,
        newMachine,
        zone,
        cores,
        incarnation,
        bootNonce,
        health,
        draining,
        drainPaused,
        kernel,
        stamp,
        share);
  }

  public NodeInfo stamped(long newStamp) {
    return new NodeInfo(
        id,
        address,
        url,
        machine,
        zone,
        cores,
        incarnation,
        bootNonce,
        health,
        draining,
        drainPaused,
        kernel,
        newStamp,
        share);
  }

  /** Whether this lacks something that the node has said of itself. */
  public boolean lacksDetailsOf(NodeInfo own) {
    return !address.equals(own.address) || !Objects.equals(kernel, own.kernel);
  }
}
