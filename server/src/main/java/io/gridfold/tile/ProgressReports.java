package io.gridfold.tile;

import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import io.gridfold.intake.Flow.Urgency;
import io.gridfold.intake.IntakeMessage.AskProgress;
import io.gridfold.intake.IntakeMessage.Progress;
import io.gridfold.ledger.Context;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Tells streams' writers how far this node's replicas have come, which gives them their credit
 * back. A node that is short of memory or cores keeps it, from the least urgent writes first. Owned
 * by the main loop.
 */
public final class ProgressReports {
  /** The share of the memory for unsealed rows beyond which only live writes earn credit. */
  private static final double LIVE_ONLY_FILL = 0.8;

  /** Each stream's late writes earn their credit this often, however long queries wait. */
  private static final long TRICKLE_NANOS = 500 * Tuning.MILLIS;

  private final Context context;
  private final Tiles tiles;
  private final BooleanSupplier crowded;
  private final Set<Integer> trickled = new HashSet<>();
  private long trickledSinceNanos;

  /** A node is {@code crowded} while queries wait for a core. */
  public ProgressReports(Context context, Tiles tiles, BooleanSupplier crowded) {
    this.context = context;
    this.tiles = tiles;
    this.crowded = crowded;
    trickledSinceNanos = context.nowNanos();
  }

  public void onAsk(NodeId from, AskProgress ask) {
    double fill = tiles.checkpointer().fill();
    var roomFor = new ArrayList<Urgency>();
    for (Urgency urgency : Urgency.values()) {
      boolean room =
          switch (urgency) {
            case LIVE -> fill < 1;
            case LATE ->
                fill < LIVE_ONLY_FILL
                    && (trickles(ask.stream()) || !tiles.pace().keepsQueriesWaiting());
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

  private boolean trickles(int stream) {
    if (context.nowNanos() - trickledSinceNanos > TRICKLE_NANOS) {
      trickledSinceNanos = context.nowNanos();
      trickled.clear();
    }
    return trickled.add(stream);
  }

  private long excuse(int tile) {
    return tiles.copy(tile) instanceof TileCopy copy && copy.isToppingUp()
        ? Progress.TOPPING_UP
        : Progress.ABSENT;
  }
}
