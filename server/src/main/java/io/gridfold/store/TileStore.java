package io.gridfold.store;

import io.gridfold.hot.ReplicaRank;
import io.gridfold.reading.Box;
import io.gridfold.reading.ErasureFilter;
import io.gridfold.reading.Rows;
import io.gridfold.reading.StoredRows;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One tile replica's set of readings. One thread at a time calls {@link #add}. Any thread may call
 * the rest, which never block. The store folds, seals and compacts by itself, in the background.
 */
public interface TileStore {
  /**
   * A store's size.
   *
   * @param addedRows the new rows since it was opened, whether or not it still has them
   * @param memoryBytes memory that a checkpoint would free
   * @param headBytes the heap that its head takes besides, or 0 if it has none
   * @param unfoldedRows rows that the hot index has not been given yet
   */
  record Size(
      long rows,
      long addedRows,
      long sealedRows,
      long sealedBytes,
      long memoryBytes,
      long headBytes,
      long unfoldedRows) {}

  /**
   * Adds a cut's rows, dropping those already held, and returns the version that results. Cuts
   * never go down, and may repeat. Throws {@link io.gridfold.env.DamagedFileException} if it meets
   * damage.
   */
  TileVersion add(long cut, List<Rows> rows);

  /**
   * Adds some rows of a cut that is too large for memory; {@link #add} brings its last. Until then
   * {@link #current} is of no cut, and a {@link #checkpoint} only spills: it frees the rows' memory
   * by writing segments that no manifest names, and gives the durable state as it was.
   */
  void addSome(long cut, List<Rows> rows);

  /**
   * Adds rows from another store, which keep their cuts, before any others are added. The store
   * stays at cut 0, so a checkpoint of a part is never taken for the whole.
   */
  void takeOver(StoredRows rows);

  /**
   * Sets the readings that match a filter apart, in the background, and changes no answer. No match
   * may be added from the first call until {@link #dropSorted}, and each call has the same filter.
   * The future says whether that is finished. If not, the store needs a checkpoint, room or time:
   * ask again later, one at a time. Unless it must hurry, it spares slabs that queries need.
   */
  CompletableFuture<Boolean> sort(ErasureFilter filter, boolean hurry);

  /**
   * Leaves out what a finished {@link #sort} has set apart, as the first part of a cut: see {@link
   * #addSome}. The files go at the first checkpoint after that cut.
   */
  void dropSorted();

  /** Whether some segments wait for a checkpoint between cuts. Until then none are merged. */
  boolean hasSpilled();

  /**
   * Whether some rows are neither in segments nor in finished slabs' files. It then needs
   * checkpoints even if no more rows come, and two at most.
   */
  boolean hasLooseRows();

  /** The memory that adding so many rows may set aside for later ones. */
  long spareBytes(long rows);

  /** {@link #add} copies rows that come in longer pieces than this. */
  int batchRows();

  /** The newest version: the same readings as the last one added, perhaps better arranged. */
  TileVersion current();

  /** Gives the newest rows to the hot index in the background, however few. Not while paused. */
  void foldTail();

  /**
   * Makes everything added so far durable. Fails with {@link io.gridfold.env.DiskFullException},
   * after which the store goes on and may be asked again. Ask for one at a time.
   */
  CompletableFuture<Checkpoint> checkpoint();

  /** The newest durable state, or null if there has been none. Only a checkpoint moves its cut. */
  @Nullable Checkpoint durable();

  /** Says that no later call asks for readings outside this box, so their room may be reclaimed. */
  void retain(Box box);

  /** Says for how long readings are kept, or 0 for ever. That only spares it work. */
  void setRetention(long millis);

  /**
   * From now on it regroups an old hour only once it has announced it here, from any thread, and
   * been told to {@link DueHour#proceed}.
   */
  void shareOldHours(Consumer<DueHour> listener);

  /** Says how readily it should give up memory to the node's other stores. At first it keeps it. */
  void setRank(ReplicaRank rank);

  /**
   * Takes a scrub up to this many bytes further, in the background. The future ends with the step.
   */
  CompletableFuture<Void> scrub(Scrub scrub, long bytes);

  Size size();

  /** The rows in its head, which each checkpoint writes again. */
  int headRows();

  /** Stops background work. Once the future ends, the store touches its folder no more. */
  CompletableFuture<Void> close();
}
