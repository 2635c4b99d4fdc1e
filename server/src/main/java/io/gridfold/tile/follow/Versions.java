package io.gridfold.tile.follow;

import io.gridfold.env.HeapArrays;
import io.gridfold.env.Tuning;
import io.gridfold.peer.Retry;
import io.gridfold.store.TileVersion;
import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A replica's versions of the last two seconds, or fewer while memory is short. Each holds from its
 * cut until the next. One that reads still hold is then set aside for them, and {@link #heldBytes}
 * counts it. Owned by the main loop.
 */
public final class Versions {
  /** A query's second attempt must still find its cut. */
  private static final long KEEP_NANOS = Retry.OWED_AFTER_NANOS + Tuning.SECONDS / 2;

  /** A query's first attempt finds its cut however short memory is. */
  private static final long LEAST_NANOS = Tuning.SECONDS / 4;

  private static final class Kept {
    final long cut;
    final long atNanos;
    final KeptVersion version;

    /** The heap that no later version needs, or -1 while the next may yet be rearranged. */
    long ownBytes = -1;

    Kept(long cut, TileVersion version, long atNanos) {
      this.cut = cut;
      this.version = new KeptVersion(version);
      this.atNanos = atNanos;
    }

    long bytesBeyond(Kept next) {
      return arrays().bytesBeyond(next.arrays());
    }

    private HeapArrays arrays() {
      return Objects.requireNonNull(version.get()).heapArrays();
    }
  }

  private final ArrayDeque<Kept> kept = new ArrayDeque<>();

  /** Older than those kept, the oldest first. No new read finds them. */
  private final ArrayDeque<Kept> held = new ArrayDeque<>(0);

  void add(long cut, TileVersion version, long nowNanos) {
    kept.add(new Kept(cut, version, nowNanos));
  }

  boolean isSingle() {
    return kept.size() == 1 && held.isEmpty();
  }

  long newestCut() {
    return kept.getLast().cut;
  }

  /** From now on, {@link #rearrange} leaves alone the version that earlier reads have found. */
  void detachReads(long nowNanos) {
    Kept newest = kept.getLast();
    add(newest.cut, Objects.requireNonNull(newest.version.get()), nowNanos);
  }

  /** Swaps the newest version for one with the same readings in the box that the store retains. */
  void rearrange(TileVersion version) {
    kept.getLast().version.set(version);
  }

  /** The version at a cut, or null if it is older than those kept. */
  @Nullable KeptVersion at(long cut) {
    for (Kept version : kept.reversed()) {
      if (version.cut <= cut) {
        return version.version;
      }
    }
    return null;
  }

  /** The heap that only the versions before the newest keep. */
  public long oldBytes() {
    long bytes = 0;
    Kept earlier = null;
    for (Kept later : kept) {
      bytes += earlier == null ? 0 : ownBytes(earlier, later);
      earlier = later;
    }
    return bytes;
  }

  private long ownBytes(Kept one, Kept next) {
    if (one.ownBytes >= 0) {
      return one.ownBytes;
    }
    long bytes = one.bytesBeyond(next);
    one.ownBytes = next.equals(kept.getLast()) ? -1 : bytes;
    return bytes;
  }

  /** Drops the oldest early, to free so many of the {@link #oldBytes}. Returns how many it has. */
  public long free(long wantedBytes, long nowNanos) {
    long freed = 0;
    while (freed < wantedBytes && removeReplaced(nowNanos - LEAST_NANOS) instanceof Kept gone) {
      freed += ownBytes(gone, kept.getFirst());
      letGo(gone);
    }
    return freed;
  }

  /** The heap that only the versions which are set aside for reads keep. */
  public long heldBytes() {
    long bytes = 0;
    Kept later = kept.getFirst();
    for (Kept earlier : held.reversed()) {
      bytes += earlier.bytesBeyond(later);
      later = earlier;
    }
    return bytes;
  }

  /**
   * Takes versions from their reads, to free so many of the {@link #heldBytes}. Returns about how
   * many it has. The newest go first and the oldest stays, so that some reads always end.
   */
  public long freeHeld(long wantedBytes) {
    long freed = 0;
    while (freed < wantedBytes && held.size() > 1) {
      Kept gone = held.removeLast();
      Kept later = kept.getFirst();
      Kept earlier = held.getLast();
      freed += gone.bytesBeyond(later) + earlier.bytesBeyond(gone) - earlier.bytesBeyond(later);
      gone.version.set(null);
    }
    return freed;
  }

  void expire(long nowNanos) {
    for (int i = held.size(); i > 0; i--) {
      letGo(held.remove());
    }
    while (removeReplaced(nowNanos - KEEP_NANOS) instanceof Kept gone) {
      letGo(gone);
    }
  }

  private void letGo(Kept old) {
    if (old.version.isHeld()) {
      held.add(old);
    } else {
      old.version.set(null);
    }
  }

  /** Removes the oldest, if the next had come by a time. */
  private @Nullable Kept removeReplaced(long byNanos) {
    Kept first = kept.removeFirst();
    if (!kept.isEmpty() && byNanos - kept.getFirst().atNanos >= 0) {
      return first;
    }
    kept.addFirst(first);
    return null;
  }
}
