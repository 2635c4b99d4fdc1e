package io.gridfold.merge;

import io.gridfold.env.Message;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.map.ChunkKey;
import io.gridfold.ledger.map.Shape;
import io.gridfold.peer.Reply;
import java.util.List;

/** Slices on their way to tile replicas. */
public sealed interface MergeMessage extends Message {
  /**
   * Slices cut by the boxes of the map at {@code mapCut}. They cover the boxes of that map and
   * later ones.
   */
  record Slices(long mapCut, List<Slice> slices) implements MergeMessage {
    @Override
    public int bulkBytes() {
      int bytes = 0;
      for (Slice slice : slices) {
        bytes += slice.bytes() + 64;
      }
      return bytes;
    }
  }

  /** A slice, and the nodes of one group that hold its tile. */
  record Parcel(Slice slice, List<NodeId> to) {}

  /** Slices for a relay to pass on, cut as in {@link Slices}. */
  record Parcels(long mapCut, List<Parcel> parcels) implements MergeMessage {
    @Override
    public int bulkBytes() {
      return parcels.stream().mapToInt(parcel -> parcel.slice.bytes() + 128).sum();
    }
  }

  /**
   * Asks an intake replica to send each shape's slice of each chunk, even an empty one.
   *
   * @param urgent whether they get the feed's priority, which catching up mostly does not
   */
  record Pull(long call, List<ChunkKey> chunks, List<Shape> shapes, boolean urgent)
      implements MergeMessage {}

  /** Follows the slices that a pull brought, on the same connection. */
  record Pulled(long call, int chunks) implements MergeMessage, Reply {
    @Override
    public int bulkBytes() {
      return 1;
    }
  }
}
