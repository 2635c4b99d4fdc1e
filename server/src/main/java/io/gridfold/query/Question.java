package io.gridfold.query;

import io.gridfold.env.NodeId;
import io.gridfold.ledger.ClusterMap;
import io.gridfold.ledger.Dataset;
import io.gridfold.ledger.Refusals;
import io.gridfold.ledger.Shape;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.tile.TileMessage.Share;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** What a read asks, and what becomes of its answers. Called on the main loop. */
interface Question {
  /** The buckets that the shares fill; none for a scan. */
  List<Buckets> parts();

  /**
   * Starts afresh at a cut, and gives the shares. Throws a {@link Refusal} if there is no such
   * dataset. The map may be newer than the cut, but its datasets are those of the cut.
   */
  List<Share> plan(long cut, ClusterMap map);

  /** Takes each share's answer, once. */
  void onShare(Share share, NodeId node, long[] totals);

  /** Ends the future, now that every share is in. Returns the nodes that must keep the read. */
  Set<NodeId> finish(long read);

  CompletableFuture<?> future();

  /** Adds a share for each serving tile that overlaps the retained part of the box. */
  static void addShares(ClusterMap map, Dataset dataset, Box box, int part, List<Share> shares) {
    Box retained = dataset.retained(box);
    for (Shape shape : map.tiling(dataset.id()).overlapping(retained)) {
      if (!Objects.requireNonNull(map.tile(shape.tile())).isPlanned()) {
        shares.add(new Share(shares.size(), shape.tile(), shape.box().intersect(retained), part));
      }
    }
  }

  static Dataset dataset(ClusterMap map, String name) {
    Dataset dataset = map.dataset(name);
    if (dataset == null) {
      throw Refusals.noDataset(name);
    }
    return dataset;
  }
}
