package io.gridfold.tile;

import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.store.Stores;
import java.util.List;

/** How well merging on this node keeps up with the writers. Owned by the main loop. */
public final class Strain {
  private static final long STRAINED_NANOS = 500 * Tuning.MILLIS;
  private static final long LAGGING_NANOS = 600 * Tuning.MILLIS;

  private final Context context;
  private final Stores stores;
  private boolean lagging;
  private boolean strained;
  private boolean foldingPaused;

  Strain(Context context, Stores stores) {
    this.context = context;
    this.stores = stores;
  }

  /** Judges afresh. {@code storesBehind} is whether folding or sealing has fallen well behind. */
  void review(boolean storesBehind, List<Follower> followers) {
    strained = storesBehind;
    lagging = storesBehind;
    for (Follower follower : followers) {
      if (follower.hasCaughtUp()) {
        strained |= follower.behindNanos() > STRAINED_NANOS;
        lagging |= follower.mergeLagNanos() > LAGGING_NANOS;
      }
    }
  }

  /** Whether merging has begun to fall behind, which comes well before {@link #wantsRelief}. */
  boolean isLagging() {
    return lagging;
  }

  /** Whether merging cannot keep up. A drill's backlog does not count. */
  boolean wantsRelief() {
    return strained && !foldingPaused;
  }

  boolean isFoldingPaused() {
    return foldingPaused;
  }

  /** For drills: new rows stay in the tails for a while. */
  public void pauseFolding(long nanos) {
    setFoldingPaused(true);
    context.loop().schedule(nanos, () -> setFoldingPaused(false));
  }

  private void setFoldingPaused(boolean paused) {
    foldingPaused = paused;
    stores.pauseFolding(paused);
  }
}
