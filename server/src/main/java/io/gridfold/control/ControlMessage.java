package io.gridfold.control;

import io.gridfold.api.ClusterStatus;
import io.gridfold.env.Message;
import io.gridfold.env.NodeId;
import io.gridfold.peer.Reply;
import java.util.List;

/** Between nodes and the leader's controller. */
public sealed interface ControlMessage extends Message {
  /** Heartbeats for the leader, or for a relay to pass on. */
  record Heartbeats(List<Heartbeat> beats, boolean passOn) implements ControlMessage {}

  /** The leader has missed some of a node's loads, and wants them all. */
  record AskLoads() implements ControlMessage {}

  /** The leader asks a voter to ping these nodes. */
  record AskReach(List<NodeId> nodes) implements ControlMessage {}

  /** Answers {@link AskReach} with those that have answered lately. */
  record TellReach(List<NodeId> nodes) implements ControlMessage {}

  /** Asks the leader what it knows. */
  record AskStatus(long call) implements ControlMessage {}

  /** Answers {@link AskStatus}. */
  record TellStatus(long call, ClusterStatus status) implements ControlMessage, Reply {
    @Override
    public int bulkBytes() {
      int bytes = 200 * (status.nodes().size() + status.tiles().size());
      return bytes < 65_536 ? 0 : bytes;
    }
  }
}
