package io.gridfold.store;

import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Env;
import io.gridfold.hot.ReplicaRank;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Opens a node's tile stores, which share its caches and executors. Calls that take a folder block
 * on the disk. Each is given {@code onDamage}, to call from any thread when background work finds a
 * damaged file.
 */
public interface Stores {
  /** The stores of a node, on its disk and its background executor. */
  static Stores of(Env env, StoreSettings settings) {
    return new NodeStores(
        env.disk(),
        env.queryLoops().load().asFeed(env.folding()),
        env.background(),
        env.loop()::nanoTime,
        env.loop()::cpuNanos,
        env.meters(),
        settings);
  }

  /** An empty store at cut 0. Whatever the folder held is deleted. */
  TileStore create(String folder, Consumer<DamagedFileException> onDamage);

  /**
   * The store at the folder's last checkpoint, or null if there is none. It reads only the
   * manifest, the head and the files' names, and throws {@link DamagedFileException} if that is
   * damaged or one is missing. If not, the files that the manifest does not name are deleted.
   */
  @Nullable TileStore open(String folder, Consumer<DamagedFileException> onDamage);

  /**
   * Verifies a checkpoint whose files have been copied into {@code copy} and synced. Only then does
   * it replace what the folder held, atomically, and open. Throws {@link DamagedFileException} if
   * not whole.
   */
  TileStore install(
      String copy, String folder, byte[] manifest, Consumer<DamagedFileException> onDamage);

  /** The same for files that have passed {@link IncomingFiles#verify}. */
  TileStore install(IncomingFiles verified, Consumer<DamagedFileException> onDamage);

  /** Call it ten times a second. It gives back the room of deleted files that nothing holds. */
  void tick();

  /** Takes each entry of the ledger, before any store is told what follows from it. */
  void setOrigin(Origin newest);

  /**
   * The {@link ReplicaRank#bit}s of the stores whose files must answer recent queries. Any thread
   * may ask.
   */
  int coldRanks();

  /** Whether a store is rewriting an old hour, or taking one from another replica. */
  boolean isRegrouping();

  /** The length of such an hour. */
  long hourMillis();

  /** Whether a seal or a compaction is under way that keeps a core busy for a while. */
  boolean isBuildingMuch();

  /**
   * How much of the unsealed rows' share of the heap the hot indexes take, whose rows need no
   * tails.
   */
  long borrowedBytes();

  /** Whether bins that are in no file yet take memory that is needed. */
  boolean needsCheckpoint();

  /** For drills: while paused, new rows stay in the tails. */
  void pauseFolding(boolean paused);
}
