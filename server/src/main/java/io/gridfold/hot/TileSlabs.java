package io.gridfold.hot;

import io.gridfold.env.DamagedFileException;
import io.gridfold.env.OutdatedException;
import io.gridfold.hot.stored.SlabLoad;
import io.gridfold.hot.stored.StoredSlab;
import io.gridfold.reading.Box;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A tile's slabs in order of time, and which of their bins are in memory. The oldest are dropped
 * when the node needs the room, and are loaded again when queries ask for them and there is room to
 * spare. Neither changes an answer. One thread uses it at a time.
 */
final class TileSlabs {
  private record Loading(
      TileSlab slab, SlabLoad load, CompletableFuture<Optional<DamagedFileException>> ended) {}

  private final HotMemory memory;
  private final Consumer<TileSlab> closer;
  private final List<TileSlab> all = new ArrayList<>();
  private @Nullable Loading loading;

  /** It halves when a load's blocks find no holes, and is none after damage, until {@link #age}. */
  private long mostLoadBytes = Long.MAX_VALUE;

  /** The closer gets each slab that it lets go of. */
  TileSlabs(HotMemory memory, Consumer<TileSlab> closer) {
    this.memory = memory;
    this.closer = closer;
  }

  void add(TileSlab slab) {
    all.add(slab);
    all.sort(Comparator.comparingLong(each -> each.stored.fromMillis()));
  }

  List<TileSlab.At> versions() {
    return all.stream()
        .map(slab -> new TileSlab.At(slab, slab.stored.newVersion(), slab.cuts, slab.finished))
        .toList();
  }

  long sum(ToLongFunction<StoredSlab> measure) {
    long sum = 0;
    for (TileSlab slab : all) {
      sum += measure.applyAsLong(slab.stored);
    }
    return sum;
  }

  /** The times around one that no slab has. There are none if a slab has that one. */
  Box gapAround(long millis) {
    long from = 0;
    for (TileSlab slab : all) {
      if (slab.stored.fromMillis() > millis) {
        return Box.ALL.during(from, from > millis ? from : slab.stored.fromMillis());
      }
      from = Math.max(from, slab.stored.untilMillis());
    }
    return Box.ALL.during(from, from > millis ? from : Box.FOREVER);
  }

  /** Every bin from this time on is in memory. */
  long memoryFromMillis() {
    return lastIncomplete() instanceof TileSlab slab ? slab.stored.memoryFromMillis() : 0;
  }

  private @Nullable TileSlab lastIncomplete() {
    for (TileSlab slab : all.reversed()) {
      if (slab.stored.memoryFromMillis() > slab.stored.fromMillis()) {
        return slab;
      }
    }
    return null;
  }

  /** Where the oldest group of bins ends that is both in memory and in a file, if there is one. */
  long droppableUntilMillis() {
    return firstDroppable() instanceof StoredSlab slab ? slab.droppableUntilMillis() : Box.FOREVER;
  }

  /** Frees that group, and says whether there was one. */
  boolean dropOldest() {
    boolean dropped = firstDroppable() instanceof StoredSlab slab && slab.dropOldest();
    memory.counters.drops().accept(dropped ? 1 : 0);
    return dropped;
  }

  private @Nullable StoredSlab firstDroppable() {
    for (TileSlab slab : all) {
      if (slab.stored.droppableUntilMillis() < Box.FOREVER) {
        return slab.stored;
      }
    }
    return null;
  }

  /** Lets go of the slabs that have left the tile, and says whether there were any. */
  boolean forgetGone() {
    List<TileSlab> gone = all.stream().filter(TileSlab::isGone).toList();
    all.removeAll(gone);
    gone.forEach(closer);
    return !gone.isEmpty();
  }

  void close() {
    all.forEach(closer);
    all.clear();
    if (loading instanceof Loading last) {
      loading = null;
      // Its slab is closed, so it frees what was loaded.
      var _ =
          last.ended.thenRun(() -> {
            last.slab.stored.finishLoad(last.load);
            memory.endLoad();
          });
    }
  }

  /** Plans to load the latest slab's bins that are missing from a time on, if any are. */
  @Nullable SlabLoad nextLoad(long fromMillis) {
    return lastIncomplete() instanceof TileSlab slab && slab.stored.memoryFromMillis() > fromMillis
        ? slab.stored.beginLoad(fromMillis)
        : null;
  }

  /**
   * If bins from the wanted time on are missing, begins to load the latest, but none before the
   * reach.
   */
  void beginLoad(long wantedMillis, long reachMillis, HotIndex index) {
    if (loading != null
        || !(lastIncomplete() instanceof TileSlab slab)
        || slab.stored.memoryFromMillis() <= wantedMillis) {
      return;
    }
    long roomBytes = memory.beginLoad(index);
    if (roomBytes == 0) {
      return;
    }
    roomBytes = Math.min(roomBytes, mostLoadBytes);
    // Each load copies what the slab has in memory, so it takes as much as fits.
    long untilMillis = slab.stored.memoryFromMillis();
    boolean ample = nextLoad(reachMillis) instanceof SlabLoad whole && whole.bytes() <= roomBytes;
    long most =
        untilMillis - Math.max(ample ? reachMillis : wantedMillis, slab.stored.fromMillis());
    for (long millis = most; millis > most / 8; millis /= 2) {
      if (slab.stored.beginLoad(untilMillis - millis) instanceof SlabLoad load
          && load.bytes() <= roomBytes) {
        var begun = new Loading(slab, load, new CompletableFuture<>());
        loading = begun;
        memory.background.execute(() -> {
          begun.ended.complete(run(load));
          index.wake.run();
        });
        return;
      }
    }
    memory.passLoad();
  }

  private static Optional<DamagedFileException> run(SlabLoad load) {
    try {
      load.run();
    } catch (DamagedFileException damage) {
      return Optional.of(damage);
    } catch (OutdatedException _) {
      // Its files were replaced while it waited for a thread.
    }
    return Optional.empty();
  }

  /** Takes in a load that has ended, and says whether one had. Its turn is then over. */
  boolean finishLoad(Consumer<DamagedFileException> onDamage) {
    if (!(loading instanceof Loading done) || !done.ended.isDone()) {
      return false;
    }
    loading = null;
    if (done.slab.stored.finishLoad(done.load)) {
      memory.counters.loads().accept(1);
    } else {
      mostLoadBytes = done.ended.join().isPresent() ? -1 : done.load.bytes() / 2 - 1;
    }
    done.ended.join().ifPresent(onDamage);
    return true;
  }

  /** Call it now and then. */
  void age() {
    all.forEach(slab -> slab.stored.forgetTotals());
    mostLoadBytes = Long.MAX_VALUE;
  }
}
