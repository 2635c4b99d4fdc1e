package io.gridfold.hot;

import io.gridfold.cell.Part;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.OutdatedException;
import io.gridfold.hot.memory.BlockPool;
import io.gridfold.hot.memory.Epochs;
import io.gridfold.hot.search.SearchScratch;
import io.gridfold.hot.slab.SavedBox;
import io.gridfold.hot.slab.Slab;
import io.gridfold.hot.slab.SlabWriter;
import io.gridfold.walk.Walk;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Builds the slabs of a node's {@link RunIndex}es, one at a time. The recent side runs are wanted:
 * they get theirs at once, since their pages may be gone when the first query comes. Any other gets
 * one once searches have paid for it, and loses it when it goes unused, as after a merge, or when
 * {@link HotMemory} needs the room. Any thread may call it.
 */
final class RunIndexes {
  /** A slab is dropped after one to two times so many ticks without a search. */
  private static final int IDLE_TICKS = 150;

  private static final int TICK_MILLIS = 100;

  private record Built(RunIndex.Slot slot, Demand tile, SlabWriter writer) {}

  /** A tile that is no longer written says no more, so what it wanted lapses. */
  private record Wanted(List<RunIndex> runs, long untilTick) {}

  final Epochs readers;
  final HotMemory memory;
  private final List<Built> built = new ArrayList<>();
  private final Map<Demand, Wanted> wanted = new LinkedHashMap<>();
  private volatile boolean building;
  private long ticks;

  RunIndexes(HotMemory memory) {
    this.memory = memory;
    readers = new Epochs(memory.pool);
  }

  /** Offers a walk the rows of the runs that have slabs, and lists the other runs. */
  void offer(
      List<RunIndex> runs,
      Demand tile,
      Walk walk,
      @Nullable SavedBox box,
      SearchScratch scratch,
      List<Part> others) {
    Epochs.Epoch epoch = readers.enter();
    try {
      for (RunIndex index : runs) {
        if (!index.offer(walk, box, scratch)) {
          others.add(index.run);
          if (!building && index.isPaidFor() && Slab.serves(walk)) {
            begin(index, tile);
          }
        }
      }
    } finally {
      readers.leave(epoch);
    }
  }

  /** Replaces a tile's wanted runs. */
  synchronized void want(Demand tile, List<RunIndex> runs) {
    List<RunIndex> suited =
        runs.stream().filter(one -> RunSlab.suits(one.run, tile.shape)).toList();
    if (suited.isEmpty()) {
      wanted.remove(tile);
    } else {
      wanted.put(tile, new Wanted(suited, ticks + tile.shape.spanMillis() / TICK_MILLIS));
    }
  }

  private boolean isWanted(Built slab) {
    return wanted.get(slab.tile) instanceof Wanted some
        && some.runs.stream().anyMatch(index -> index.slot.equals(slab.slot));
  }

  private void beginWanted(Demand tile, Wanted some) {
    for (RunIndex index : some.runs) {
      if (!index.slot.tried && memory.hasRoomForRuns(RunSlab.bytes(index.run))) {
        begin(index, tile);
      }
    }
  }

  /** A run that gets no slab now must pay again before the next try. */
  private synchronized void begin(RunIndex index, Demand tile) {
    if (building) {
      return;
    }
    index.run.searchedLeaves().set(0);
    if (index.slot.view == null
        && RunSlab.suits(index.run, tile.shape)
        && memory.hasRoomForRuns(RunSlab.bytes(index.run))) {
      building = true;
      index.slot.tried = true;
      memory.background.execute(() -> build(index, tile));
    }
  }

  private void build(RunIndex index, Demand tile) {
    try (var _ = index.file.get()) {
      if (new RunSlab(index.run, tile.shape).build(readers) instanceof SlabWriter writer) {
        keep(new Built(index.slot, tile, writer));
      }
    } catch (OutdatedException | DamagedFileException | BlockPool.FullException _) {
      // The run goes on answering. Damage is reported by the search or the scrub that meets it.
    } finally {
      index.run.searchedLeaves().set(0);
      building = false;
    }
  }

  private synchronized void keep(Built slab) {
    slab.slot.used = true;
    slab.slot.view = slab.writer.view();
    built.add(slab);
    memory.counters.runSlabs().accept(1);
    report();
  }

  synchronized void tick() {
    if (++ticks % IDLE_TICKS == 0) {
      wanted.values().removeIf(some -> some.untilTick < ticks);
      built.removeIf(slab -> !slab.slot.used && !isWanted(slab) && drop(slab));
      built.forEach(slab -> slab.slot.used = false);
      report();
    }
    while (!built.isEmpty() && memory.wantsRoomFromRuns()) {
      Built first =
          built.stream().filter(slab -> !isWanted(slab)).findFirst().orElse(built.getFirst());
      built.remove(first);
      drop(first);
      report();
    }
    wanted.forEach(this::beginWanted);
  }

  /** Drops the slabs of a tile that has closed. */
  synchronized void dropAll(Demand tile) {
    wanted.remove(tile);
    if (built.removeIf(slab -> slab.tile.equals(tile) && drop(slab))) {
      report();
    }
  }

  private static boolean drop(Built slab) {
    slab.slot.view = null;
    slab.writer.blocks.retireAll();
    return true;
  }

  private void report() {
    memory.reportRuns(
        built.stream().mapToLong(slab -> slab.writer.blocks.bytes()).sum(),
        built.stream().mapToLong(slab -> slab.writer.slab().heapBytes()).sum());
  }
}
