package io.gridfold.tile.replica;

import io.gridfold.env.Hold;
import io.gridfold.env.OutdatedException;
import io.gridfold.store.Checkpoint;
import io.gridfold.store.TileStore;
import org.jspecify.annotations.Nullable;

/** A checkpoint whose files stay readable until the hold is closed. */
record HeldCheckpoint(Checkpoint checkpoint, Hold hold) {
  /** Null if the store has none. */
  static @Nullable HeldCheckpoint of(TileStore store) {
    try {
      return store.durable() instanceof Checkpoint last
          ? new HeldCheckpoint(last, last.hold())
          : null;
    } catch (OutdatedException _) {
      // Its disk job stands still between replacing the segments and naming the new checkpoint.
      return null;
    }
  }
}
