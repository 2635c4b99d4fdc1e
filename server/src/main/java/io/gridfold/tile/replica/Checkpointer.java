package io.gridfold.tile.replica;

import io.gridfold.admission.WriteBudget;
import io.gridfold.env.CoreLoad.Backlogs;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.DiskFullException;
import io.gridfold.env.HeapShare;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.store.Stores;
import io.gridfold.store.TileStore;
import io.gridfold.tile.follow.Follower;
import io.gridfold.tile.follow.Versions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.ToLongBiFunction;
import java.util.function.ToLongFunction;

/**
 * Decides when replicas write their rows to files: after a while, sooner when the buffer is
 * filling, and at once when they take too much memory. Owned by the main loop.
 */
public final class Checkpointer {
  private static final int AT_ONCE = 4;
  private static final int MANY_ROWS = 100_000;

  /** Folding lags once there is an unfolded row for so many bytes of the share. */
  private static final int BYTES_AN_UNFOLDED_ROW = 768;

  private static final int BYTES_AN_UNMEASURED_ROW = 384;
  private static final int SLICE_BYTES_A_ROW = 25;

  private record Dirty(Replica replica, TileStore.Size size, long nanos) {
    long bytes() {
      return size.memoryBytes();
    }

    long unsavedRows() {
      return size.rows() - size.sealedRows();
    }

    /**
     * A start replays the unsaved rows, and those in slabs are cheap to save. So they age twice as
     * fast, less the share of the head, which is written again each time. So a tile mostly falls
     * due just after a bin has closed.
     */
    long ageNanos() {
      if (size.headBytes() == 0 || unsavedRows() <= MANY_ROWS) {
        return nanos;
      }
      double written = (double) unsavedRows() + follower(replica).store.headRows();
      return Math.max(nanos, (long) (2.0 * nanos * unsavedRows() / written));
    }
  }

  private final Context context;
  private final Tiles tiles;
  private final Stores stores;
  private final Set<Integer> running = new HashSet<>();
  private final LongConsumer timer;
  private final LongConsumer memoryGauge;
  private long memoryBytes;

  /** What hot indexes, hand-overs and exports have of the tails' share. */
  private long borrowedBytes;

  private long exportsBytes;
  private long unfoldedRows;
  private long unmeasuredRows;
  private long retryAtNanos;

  Checkpointer(Context context, Tiles tiles, Stores stores) {
    this.stores = stores;
    this.context = context;
    this.tiles = tiles;
    retryAtNanos = context.nowNanos();
    timer = context.timer("gridfold_checkpoint_seconds", "Time that a tile's checkpoint takes.");
    memoryGauge = context.gauge("gridfold_unsealed_bytes", "Heap held by the tails of new rows.");
  }

  /** Whether more rows may be added. Only a few go in between two measurements of their memory. */
  boolean hasRoom() {
    return memoryBytes + borrowedBytes < shareBytes()
        && unmeasuredRows < shareBytes() / BYTES_AN_UNMEASURED_ROW;
  }

  /** Takes what exports hold beyond their own share, which tails must then do without. */
  public void lendToExports(long bytes) {
    exportsBytes = bytes;
  }

  private long shareBytes() {
    return context.tuning().bytesFor(HeapShare.UNSEALED_ROWS);
  }

  /** Counts slices that are about to be added, until the next tick measures them. */
  void onAdding(Follower follower) {
    memoryBytes += 2 * follower.addingBytes() + follower.spareBytes();
    unmeasuredRows += follower.addingBytes() / SLICE_BYTES_A_ROW;
  }

  /**
   * How far folding or sealing has fallen behind. At 1 the node gives writers no more credit, well
   * before it has to stop applying. Only memory brings it there: unfolded rows can be searched, so
   * their number holds up no live write.
   */
  double fill() {
    return Math.max(1.2 * memoryFill(), Math.min(unfoldedFill(), WriteBudget.RECENT_ONLY_FILL));
  }

  /** Whether folding or sealing does not keep up with the writes. */
  boolean lags() {
    return Math.max(fill(), unfoldedFill()) >= 1;
  }

  private double memoryFill() {
    return (double) memoryBytes / (double) (shareBytes() - borrowedBytes);
  }

  double unfoldedFill() {
    return (double) BYTES_AN_UNFOLDED_ROW * (unfoldedRows + unmeasuredRows) / shareBytes();
  }

  void tick() {
    stores.tick();
    var held = tiles.awake().stream().filter(replica -> replica.follower != null).toList();

    choose(stores.isBuildingMuch(), stores.needsCheckpoint());
    trimVersions(held);
    if (unfoldedFill() >= WriteBudget.RECENT_ONLY_FILL) {
      // Open tails would otherwise wait for the very rows that they keep out.
      held.forEach(replica -> follower(replica).store.foldTail());
    }
  }

  /**
   * Old versions have what is left of the share, and those that reads hold have the share of
   * waiting searches besides. Those that keep most go first.
   */
  private void trimVersions(List<Replica> held) {
    long leftBytes = shareBytes() - memoryBytes - borrowedBytes;
    long heldRoom = context.tuning().bytesFor(HeapShare.WAITING_SEARCHES);
    long heldBytes =
        trim(held, Versions::heldBytes, Versions::freeHeld, heldRoom + Math.max(0, leftBytes));
    trim(
        held,
        Versions::oldBytes,
        (versions, bytes) -> versions.free(bytes, context.nowNanos()),
        leftBytes - Math.max(0, heldBytes - heldRoom));
  }

  /** Frees what is over the room, as far as it can. Returns the bytes that remain. */
  private long trim(
      List<Replica> held,
      ToLongFunction<Versions> size,
      ToLongBiFunction<Versions, Long> free,
      long roomBytes) {
    record Old(Versions versions, long bytes) {}
    List<Old> all =
        held.stream()
            .map(replica -> follower(replica).versions)
            .map(versions -> new Old(versions, size.applyAsLong(versions)))
            .filter(old -> old.bytes > 0)
            .sorted(Comparator.comparingLong(old -> -old.bytes))
            .toList();
    long bytes = all.stream().mapToLong(Old::bytes).sum();
    for (Old old : all) {
      bytes -= free.applyAsLong(old.versions, Math.min(bytes - roomBytes, old.bytes));
    }
    return bytes;
  }

  boolean hurry(Replica replica) {
    boolean old =
        replica.follower instanceof Follower follower
            && follower.dirtyNanos() > context.tuning().checkpointNanos() / 10
            && mayWrite();
    if (old && !running.contains(replica.id())) {
      start(replica);
    }
    return old;
  }

  /**
   * While the node is {@code busy} with files, one that is merely due leaves the cores alone. The
   * pool is {@code crowded} if unsaved bins must make room.
   */
  private void choose(boolean busy, boolean crowded) {

    var dirty = new ArrayList<Dirty>();
    memoryBytes = 0;
    unfoldedRows = 0;
    unmeasuredRows = 0;
    long oldestNanos = 0;
    long lentBytes = exportsBytes + Math.min(stores.borrowedBytes(), shareBytes() / 2);
    for (Replica replica : tiles.awake()) {
      if (replica.follower instanceof Follower adding) {
        onAdding(adding);
      } else if (replica.busy && replica.tile.isPlanned()) {
        lentBytes += replica.takenOverBytes;
      }
      if (replica.follower instanceof Follower follower && follower.dirtyNanos() > 0) {
        TileStore.Size size = follower.store.size();
        long bytes = size.memoryBytes();
        unfoldedRows += size.unfoldedRows();
        memoryBytes += bytes;
        var one = new Dirty(replica, size, follower.dirtyNanos());
        oldestNanos = Math.max(oldestNanos, one.ageNanos());
        if (!running.contains(replica.id())) {
          dirty.add(one);
        }
      }
    }
    memoryGauge.accept(memoryBytes);
    // Cuts must go on, since the borrowers may be waiting for one.
    borrowedBytes = Math.min(lentBytes, shareBytes() / 4 * 3);
    double memoryDue = 2 * memoryFill();
    double due = Math.max(memoryDue, oldestNanos / (1.5 * context.tuning().checkpointNanos()));
    // While memory holds a backlog, folding it must leave cores for the requests.
    double foldingDue = Math.min(unfoldedFill(), Math.max(0.5, memoryFill()));
    // After a start searches crowd the cores because they read files, which only the loads will
    // end.
    boolean loading = context.peers().isStarting(context.self()) && stores.coldRanks() != 0;
    // No bin can close until a full pool has room, and searches grow dearer meanwhile.
    double buildingDue = loading ? 1 : Math.clamp(due - 1, crowded ? 0.5 : 0, 1);
    var backlogs = new Backlogs(foldingDue, buildingDue);
    context.env().queryLoops().load().setBacklogs(backlogs);
    if (dirty.isEmpty() || running.size() >= AT_ONCE || !mayWrite()) {
      return;
    }
    for (Dirty one : dirty) {
      if (follower(one.replica).awaitsCheckpoint()) {
        start(one.replica);
        return;
      }
    }
    Tuning tuning = context.tuning();
    boolean urgent =
        Math.max(context.bufferFill(), tiles.reserve.bufferFill()) > 0.4
            || !context.map().header().pressure().isEmpty();
    // While another replica holds most of the buffer, a checkpoint here would free nothing.
    long middleCut = (context.map().header().trim() + context.view().cut()) / 2;
    ToLongFunction<Dirty> age =
        one ->
            one.ageNanos()
                * (urgent && follower(one.replica).durableThrough() <= middleCut ? 8 : 1);
    Dirty oldest = Collections.max(dirty, Comparator.comparingLong(age));
    // Tiles that are born together drift apart, because each falls due at an age of its own.
    long dueNanos = tuning.checkpointNanos() / 16 * (9 + oldest.replica.id() % 8);
    if (memoryDue > 1) {
      start(Collections.max(dirty, Comparator.comparingLong(Dirty::bytes)).replica);
    } else if (crowded && running.isEmpty()) {
      start(Collections.max(dirty, Comparator.comparingLong(Dirty::unsavedRows)).replica);
    } else if (age.applyAsLong(oldest) > (busy && !urgent ? dueNanos * 3 / 2 : dueNanos)) {
      start(oldest.replica);
    }
  }

  private boolean mayWrite() {
    return context.nowNanos() - retryAtNanos >= 0 && tiles.reserve.allowsMore();
  }

  private void start(Replica replica) {
    Follower follower = follower(replica);
    long startedAtNanos = context.nowNanos();
    running.add(replica.id());
    context
        .loop()
        .after(
            follower.store.checkpoint(),
            checkpoint -> {
              running.remove(replica.id());
              timer.accept(context.nowNanos() - startedAtNanos);
              follower.onCheckpoint(checkpoint.cut(), startedAtNanos);
              // A compaction may be about to follow.
              choose(true, false);
            },
            failure -> {
              running.remove(replica.id());
              if (failure instanceof DamagedFileException damage) {
                follower.onDamage.accept(damage);
              } else if (failure instanceof DiskFullException) {
                retryAtNanos = context.nowNanos() + Tuning.SECONDS;
              } else if (follower.equals(replica.follower)) {
                throw new IllegalStateException(
                    "the checkpoint of tile " + replica.id() + " failed", failure);
              }
            });
  }

  private static Follower follower(Replica replica) {
    return Objects.requireNonNull(replica.follower);
  }
}
