package io.gridfold.tile.replica;

import io.gridfold.env.NodeId;
import java.util.function.Consumer;

/** Has a peer read its copy of a tile through. */
public interface CopyCheck {
  /**
   * Waits for that, and says whether it has found it whole. A peer that takes too long reads on.
   */
  void verify(NodeId peer, int tile, Consumer<Boolean> then);
}
