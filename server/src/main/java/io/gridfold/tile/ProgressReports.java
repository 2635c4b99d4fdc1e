package io.gridfold.tile;

import io.gridfold.env.CoreLoad;
import io.gridfold.env.NodeId;
import io.gridfold.intake.Flow.Urgency;
import io.gridfold.intake.IntakeMessage.AskProgress;
import io.gridfold.intake.IntakeMessage.Progress;
import io.gridfold.intake.WriteBudget;
import io.gridfold.ledger.Context;

/**
 * Tells streams' writers how far this node's replicas have come, which gives them their credit
 * back, and what this node can spare for writes. Owned by the main loop.
 */
public final class ProgressReports {
  private final Context context;
  private final Tiles tiles;

  public ProgressReports(Context context, Tiles tiles) {
    this.context = context;
    this.tiles = tiles;
  }

  public void onAsk(NodeId from, AskProgress ask) {
    CoreLoad load = context.env().queryLoops().load();
    var budget = new WriteBudget(tiles.checkpointer().fill(), load.waitNanos(), load.feedShare());
    long[] cuts = new long[ask.tiles().size()];
    boolean level = budget.hasRoomFor(Urgency.LATE);
    for (int i = 0; i < cuts.length; i++) {
      Follower follower = tiles.follower(ask.tiles().get(i));
      cuts[i] =
          follower == null
              ? excuse(ask.tiles().get(i))
              : follower.hasCaughtUp() ? follower.appliedThrough() : Progress.CATCHING_UP;
      level &= follower != null && follower.isCurrent();
    }
    context.send(from, new Progress(ask, cuts, budget, level));
  }

  private long excuse(int tile) {
    return tiles.copy(tile) instanceof TileCopy copy && copy.isToppingUp()
        ? Progress.TOPPING_UP
        : Progress.ABSENT;
  }
}
