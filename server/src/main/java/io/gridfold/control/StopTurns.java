package io.gridfold.control;

import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.NodeInfo;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Lets one node at a time be told that it may stop. Its turn lasts until it has restarted, or has
 * had time to stop. A node that is asked about again and again gives way to one that has waited as
 * long. Owned by the main loop.
 */
public final class StopTurns {
  /** For a node that is silent, and so may be amid a start. No start ends its turn. */
  static final long ANY_START = -1;

  static final int TURN_SECONDS = 30;
  private static final long TURN_NANOS = TURN_SECONDS * Tuning.SECONDS;

  private record Turn(NodeId node, long incarnation, long atNanos) {}

  private record Wait(long sinceNanos, long askedAtNanos) {}

  private final Context context;
  private final Map<NodeId, Wait> waiting = new LinkedHashMap<>();
  private @Nullable Turn turn;

  StopTurns(Context context) {
    this.context = context;
  }

  /** A node says this while it answers its last requests, which may outlast its turn. */
  public static String stoppingWarning(NodeId node) {
    return "Node " + node + " is stopping.";
  }

  /** Gives a node the turn if it can, and says whose turn it then is. */
  NodeId ask(NodeId node, long incarnation) {
    NodeId next = next(node);
    if (next.equals(node)) {
      turn = new Turn(node, incarnation, context.nowNanos());
      waiting.remove(node);
    }
    return next;
  }

  private NodeId next(NodeId node) {
    long now = context.nowNanos();
    waiting.values().removeIf(wait -> now - wait.askedAtNanos > TURN_NANOS);
    waiting.merge(node, new Wait(now, now), (earlier, _) -> new Wait(earlier.sinceNanos, now));
    if (turn != null
        && !turn.node.equals(node)
        && now - turn.atNanos <= TURN_NANOS
        && context.map().node(turn.node) instanceof NodeInfo info
        && (turn.incarnation == ANY_START || info.incarnation() == turn.incarnation)) {
      return turn.node;
    }
    var first = waiting.entrySet().iterator().next();
    return now - first.getValue().sinceNanos > TURN_NANOS ? first.getKey() : node;
  }
}
