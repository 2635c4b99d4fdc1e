package io.gridfold.tile;

import io.gridfold.env.NodeId;
import io.gridfold.intake.Flow.Urgency;
import io.gridfold.intake.IntakeMessage.AskProgress;
import io.gridfold.intake.IntakeMessage.Progress;
import io.gridfold.ledger.Context;
import java.util.ArrayList;
import java.util.function.BooleanSupplier;

/**
 * Tells streams' writers how far this node's replicas have come, which gives them their credit
 * back. A node that is short of memory or cores keeps it, from the least urgent writes first.
 * Called on the main loop.
 *
 * @param crowded whether queries wait for a core
 */
public record ProgressReports(Context context, Tiles tiles, BooleanSupplier crowded) {
  /** The share of the memory for unsealed rows beyond which only live writes earn credit. */
  private static final double LIVE_ONLY_FILL = 0.8;

  public void onAsk(NodeId from, AskProgress ask) {
    double fill = tiles.checkpointer().fill();
    var roomFor = new ArrayList<Urgency>();
    for (Urgency urgency : Urgency.values()) {
      boolean room =
          switch (urgency) {
            case LIVE -> fill < 1;
            case LATE -> fill < LIVE_ONLY_FILL;
            case HISTORY -> fill < LIVE_ONLY_FILL && !crowded.getAsBoolean();
          };
      if (room) {
        roomFor.add(urgency);
      }
    }
    long[] cuts = new long[ask.tiles().size()];
    boolean level = fill < LIVE_ONLY_FILL;
    for (int i = 0; i < cuts.length; i++) {
      Follower follower = tiles.follower(ask.tiles().get(i));
      cuts[i] =
          follower == null
              ? excuse(ask.tiles().get(i))
              : follower.hasCaughtUp() ? follower.appliedThrough() : Progress.CATCHING_UP;
      level &= follower != null && follower.isCurrent();
    }
    context.send(from, new Progress(ask, cuts, roomFor, tiles.pace().holdNanos(), level));
  }

  private long excuse(int tile) {
    return tiles.copy(tile) instanceof TileCopy copy && copy.isToppingUp()
        ? Progress.TOPPING_UP
        : Progress.ABSENT;
  }
}
