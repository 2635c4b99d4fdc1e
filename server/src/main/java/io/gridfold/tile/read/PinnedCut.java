package io.gridfold.tile.read;

import io.gridfold.env.DamagedFileException;
import io.gridfold.reading.Box;
import io.gridfold.tile.TileMessage.Share;
import io.gridfold.tile.follow.KeptVersion;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The versions of this node's replicas at one cut. Immutable, so any thread may use it. */
public final class PinnedCut {
  /** A replica that has reached the cut, and the box in which it is whole. */
  record Held(
      Box kept,
      KeptVersion version,
      AtomicLong queryNanos,
      Consumer<DamagedFileException> onDamage) {}

  private final Int2ObjectHashMap<Held> byTile;
  private final Set<Integer> awaited;

  PinnedCut(Int2ObjectHashMap<Held> byTile, Set<Integer> awaited) {
    this.byTile = byTile;
    this.awaited = awaited;
  }

  /** Null if this node could not answer the share when the cut was pinned. */
  public @Nullable Pinned pin(Share share) {
    return byTile.get(share.tile()) instanceof Held held && held.kept.contains(share.clip())
        ? new Pinned(share, held.version, held.queryNanos, held.onDamage)
        : null;
  }

  /** Whether a replica that keeps up was still applying the cut. */
  public boolean awaitsMore() {
    return !awaited.isEmpty();
  }

  public boolean awaits(Share share) {
    return awaited.contains(share.tile());
  }
}
