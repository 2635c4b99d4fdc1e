package io.gridfold.tile.read;

import io.gridfold.env.DamagedFileException;
import io.gridfold.store.TileVersion;
import io.gridfold.tile.TileMessage.Share;
import io.gridfold.tile.follow.KeptVersion;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A share of a read, and the version that answers it. Any thread may use it. */
public record Pinned(
    Share share, KeptVersion kept, AtomicLong queryNanos, Consumer<DamagedFileException> onDamage) {
  /** Null once the replica has let it go. */
  public @Nullable TileVersion version() {
    return kept.get();
  }
}
