package io.gridfold.tile;

import io.gridfold.store.TileStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * News of the sizes of a node's replicas. Those that it leaves out are as they were.
 *
 * @param number one more than that of the last report, so that a lost one is noticed
 * @param whole whether it has every replica
 * @param gone the tiles that the node has let go of since the last report
 */
public record Loads(long number, boolean whole, List<Holdings.Load> changed, List<Integer> gone) {
  /** Makes one node's reports. Owned by the main loop. */
  static final class Reporter {
    private final List<Integer> gone = new ArrayList<>();
    private long number;

    void onGone(int tile) {
      gone.add(tile);
    }

    Loads report(boolean whole, List<Replica> replicas, Set<Replica> unchecked) {
      var changed = new ArrayList<Holdings.Load>();
      for (Replica replica : replicas) {
        if (replica.follower instanceof Follower follower) {
          TileStore.Size size = follower.store.size();
          changed.add(
              new Holdings.Load(
                  replica.id(),
                  size.rows(),
                  size.sealedRows(),
                  size.sealedBytes(),
                  replica.queryNanos.get(),
                  !unchecked.contains(replica)));
        }
      }
      var report = new Loads(++number, whole, changed, List.copyOf(gone));
      gone.clear();
      return report;
    }
  }
}
