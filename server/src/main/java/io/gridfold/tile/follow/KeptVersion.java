package io.gridfold.tile.follow;

import io.gridfold.store.TileVersion;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * A version, for as long as its replica keeps it. A search that waits has this and not the version,
 * so it keeps no memory that the replica does not count. Any thread may call.
 */
public final class KeptVersion {
  private final AtomicInteger holds = new AtomicInteger();
  private volatile @Nullable TileVersion version;

  public KeptVersion(TileVersion version) {
    this.version = version;
  }

  /** Null once the replica has let it go. */
  public @Nullable TileVersion get() {
    return version;
  }

  /** Asks the replica to keep it until {@link #release}, which it does while it has the memory. */
  public void hold() {
    holds.incrementAndGet();
  }

  public void release() {
    holds.decrementAndGet();
  }

  boolean isHeld() {
    return holds.get() > 0;
  }

  void set(@Nullable TileVersion same) {
    version = same;
  }
}
