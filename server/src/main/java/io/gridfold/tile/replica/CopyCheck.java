package io.gridfold.tile.replica;

import io.gridfold.env.NodeId;
import java.util.function.Consumer;

/** Has a peer read its copy of a tile through. */
public interface CopyCheck {
  /** Says whether it has done so by now, and has found it whole. It reads on in any case. */
  void verify(NodeId peer, int tile, Consumer<Boolean> then);
}
