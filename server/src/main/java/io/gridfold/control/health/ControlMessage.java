package io.gridfold.control.health;

import io.gridfold.api.ClusterStatus;
import io.gridfold.env.Message;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.cut.Chain;
import io.gridfold.peer.Reply;
import java.util.List;

/** Between nodes and the leader's controller. */
public sealed interface ControlMessage extends Message {
  /** Heartbeats for the leader, or for a relay to pass on. */
  record Heartbeats(List<Heartbeat> beats, boolean passOn) implements ControlMessage {}

  /** The leader has missed some of a node's loads, and wants them all. */
  record AskLoads() implements ControlMessage {}

  /** The leader asks a voter to ping these nodes, at this time on its own clock. */
  record AskReach(List<NodeId> nodes, long askedAtNanos) implements ControlMessage {}

  /** Answers {@link AskReach} with those that have answered lately. */
  record TellReach(List<NodeId> nodes, long askedAtNanos) implements ControlMessage {}

  /** The leader of a ledger that has stood still asks how far a node has seen it go. */
  record AskSeen() implements ControlMessage {}

  /**
   * Answers {@link AskSeen}.
   *
   * @param cut the newest that the sender knows, or that its folder showed at its start
   * @param groupIndex the entry that set the newest members that it has stored
   * @param complete it has read its folder
   * @param inTouch one of its fresh-cut rounds has ended lately
   * @param vouched its voucher shows that it has only paused since it last served
   * @param chain the furthest that it or its folder has followed
   */
  record TellSeen(
      long clusterId,
      long cut,
      long groupIndex,
      boolean complete,
      boolean inTouch,
      boolean vouched,
      Chain chain)
      implements ControlMessage {}

  /** A {@code StopCheck} asks a node how it is. */
  record AskBeat(long call) implements ControlMessage {}

  /** Answers {@link AskBeat}, with no loads or samples. */
  record TellBeat(long call, Heartbeat beat) implements ControlMessage, Reply {}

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

  /** Asks a voter that it be this node's turn to stop. */
  record AskTurn(long call, NodeId node, long incarnation) implements ControlMessage {}

  /** Answers {@link AskTurn} with the node whose turn it is. */
  record TellTurn(long call, NodeId node) implements ControlMessage, Reply {}

  /** The warnings of a node that withholds its heartbeats. */
  record Aside(List<String> warnings) implements ControlMessage {}
}
