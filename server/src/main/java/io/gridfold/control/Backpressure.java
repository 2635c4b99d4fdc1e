package io.gridfold.control;

import io.gridfold.env.NodeId;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.Tile;
import io.gridfold.ledger.Voters;
import java.util.HashMap;
import org.jspecify.annotations.Nullable;

/** Whether the tiles keep up with the cuts, as the heartbeats tell it. Owned by the main loop. */
record Backpressure(Context context, LastHeartbeats heartbeats) {
  /**
   * Whether chunks should wait, because most replicas of a serving tile lag. A node that has said
   * so is believed until it says otherwise or is down, since a swamped node's news comes late.
   */
  boolean isOverrun() {
    var behind = new HashMap<Integer, Integer>();
    for (Heartbeat beat : heartbeats.inTrouble()) {
      if (!context.map().isUp(beat.node())) {
        continue;
      }
      for (int id : beat.holdings().behind()) {
        if (served(id, beat.node()) instanceof Tile tile
            && behind.merge(id, 1, Integer::sum) >= Voters.majority(tile.replicas().size())) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Whether writes should slow down for one node that cannot keep up. In a large cluster it is
   * given less to do instead.
   */
  boolean isPressed() {
    return !Placement.hasSpareNodes(context.map())
        && heartbeats.inTrouble().stream().anyMatch(this::isPressed);
  }

  private boolean isPressed(Heartbeat beat) {
    return heartbeats.silentNanos(beat.node()) <= 3 * Controller.TICK_NANOS
        && beat.ready()
        && (beat.holdings().strained()
            || beat.holdings().behind().stream().anyMatch(id -> served(id, beat.node()) != null));
  }

  /**
   * The tile, if this node answers for it. No query waits for a replica that is incoming or
   * planned, however far behind it is.
   */
  private @Nullable Tile served(int id, NodeId node) {
    return context.map().tile(id) instanceof Tile tile
            && !tile.isPlanned()
            && tile.replicas().contains(node)
        ? tile
        : null;
  }
}
