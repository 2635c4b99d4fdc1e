package io.gridfold.tile.replica;

import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.store.TileStore;
import io.gridfold.tile.follow.Follower;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Makes a node's reports of its {@link Loads}. Only after one do replicas come to rest, so the
 * leader has been told how each ended. Owned by the main loop.
 */
public final class LoadReports {
  /** A drop that has waited this long needs the other copies verified again. */
  private static final long VERIFIED_NANOS = 3_600 * Tuning.SECONDS;

  private final Context context;
  private final Tiles tiles;
  private final Scrubber scrubber;
  private final LongConsumer awakeGauge;
  private final List<Integer> gone = new ArrayList<>();
  private long number;

  LoadReports(Context context, Tiles tiles, Scrubber scrubber) {
    this.context = context;
    this.tiles = tiles;
    this.scrubber = scrubber;
    awakeGauge =
        context.gauge(
            "gridfold_awake_tiles",
            "Tile replicas that are written, read, moved or looked at just now.");
  }

  void onGone(int tile) {
    gone.add(tile);
  }

  /** The loads of all replicas, or of those that were awake since the last call. */
  public Loads next(boolean whole) {
    var changed = new ArrayList<Holdings.Load>();
    for (Replica replica : whole ? tiles.all() : tiles.awake()) {
      if (replica.follower instanceof Follower follower) {
        TileStore.Size size = follower.store.size();
        changed.add(
            new Holdings.Load(
                replica.id(),
                size.rows(),
                size.addedRows(),
                size.sealedRows(),
                size.sealedBytes(),
                replica.queryNanos.get(),
                !scrubber.unchecked.contains(replica)));
      }
    }
    // A report that leaves out nothing says so, and the leader need not ask after a lost one.
    var report = new Loads(++number, whole || tiles.noneRests(), changed, List.copyOf(gone));
    gone.clear();
    awakeGauge.accept(tiles.restIf(this::mayRest));
    return report;
  }

  private boolean mayRest(Replica replica) {
    replica.verified &= context.nowNanos() - replica.verifiedAtNanos < VERIFIED_NANOS;
    boolean wasUsed = replica.used;
    replica.used = false;
    return !wasUsed
        && !replica.verified
        && !replica.tile.isPlanned()
        && replica.tile.replicas().contains(context.self())
        && replica.follower instanceof Follower follower
        && follower.isIdle();
  }
}
