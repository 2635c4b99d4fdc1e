package io.gridfold.tile;

import io.gridfold.env.Tuning;
import io.gridfold.peer.Retry;
import io.gridfold.store.TileVersion;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * A replica's versions of the last two seconds. Each holds from its cut until the next. Owned by
 * the main loop.
 */
final class Versions {
  /** A query's second attempt must still find its cut. */
  private static final long KEEP_NANOS = Retry.OWED_AFTER_NANOS + Tuning.SECONDS / 2;

  private record Kept(long cut, TileVersion version, long atNanos) {}

  private final ArrayDeque<Kept> kept = new ArrayDeque<>();

  void add(long cut, TileVersion version, long nowNanos) {
    kept.add(new Kept(cut, version, nowNanos));
  }

  boolean isSingle() {
    return kept.size() == 1;
  }

  long newestCut() {
    return kept.getLast().cut;
  }

  /** Swaps the newest version for one with the same readings. */
  void rearrange(TileVersion version) {
    Kept last = kept.removeLast();
    kept.add(new Kept(last.cut, version, last.atNanos));
  }

  /** The version at a cut, or null if it is older than those kept. */
  @Nullable TileVersion at(long cut) {
    for (Kept version : kept.reversed()) {
      if (version.cut <= cut) {
        return version.version;
      }
    }
    return null;
  }

  void expire(long nowNanos) {
    while (kept.size() > 1) {
      Kept first = kept.removeFirst();
      if (nowNanos - kept.getFirst().atNanos < KEEP_NANOS) {
        kept.addFirst(first);
        return;
      }
    }
  }
}
