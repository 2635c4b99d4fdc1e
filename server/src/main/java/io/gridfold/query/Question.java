package io.gridfold.query;

import io.gridfold.admission.Asker;
import io.gridfold.env.NodeId;
import io.gridfold.reading.Buckets;
import io.gridfold.tile.TileMessage.Share;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** What a read asks, and what becomes of its answers. One thread uses it at a time. */
interface Question {
  default Asker asker() {
    return Asker.NOBODY;
  }

  /** The buckets that the shares fill; none for a scan. */
  List<Buckets> parts();

  /**
   * Starts afresh at a cut, and gives the shares. Throws a {@link Refusal} if there is no such
   * dataset. The map may be newer than the cut, but its datasets are those of the cut.
   */
  List<Share> plan(long cut, TileMap map);

  /** Takes each share's answer, once. */
  void onShare(Share share, NodeId node, long[] totals);

  /** Ends the future, now that every share is in. Returns the nodes that must keep the read. */
  Set<NodeId> finish(long read);

  CompletableFuture<?> future();
}
