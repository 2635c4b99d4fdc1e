package io.gridfold.hot;

import io.gridfold.cell.Part;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.OutdatedException;
import io.gridfold.walk.Walk;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Builds the slabs of a node's {@link RunIndex}es, one at a time, once searches have paid for them.
 * It drops those that go unused, as they do once their runs have been merged, and the oldest when
 * {@link HotMemory} wants the room. Any thread may call it.
 */
final class RunIndexes {
  /** A slab is dropped after one to two times so many ticks without a search. */
  private static final int IDLE_TICKS = 150;

  private record Built(RunIndex.Slot slot, Demand tile, SlabWriter writer) {}

  final Readers readers;
  private final HotMemory memory;
  private final List<Built> built = new ArrayList<>();
  private volatile boolean building;
  private long ticks;

  RunIndexes(HotMemory memory) {
    this.memory = memory;
    readers = new Readers(memory.pool);
  }

  /** Offers a walk the rows of the runs that have slabs, and lists the other runs. */
  void offer(
      List<RunIndex> runs,
      Demand tile,
      Walk walk,
      @Nullable SavedBox box,
      SearchScratch scratch,
      List<Part> others) {
    Readers.Epoch epoch = readers.enter();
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
      built.removeIf(slab -> !slab.slot.used && drop(slab));
      built.forEach(slab -> slab.slot.used = false);
      report();
    }
    while (!built.isEmpty() && memory.wantsRoomFromRuns()) {
      drop(built.removeFirst());
      report();
    }
  }

  /** Drops the slabs of a tile that has closed. */
  synchronized void dropAll(Demand tile) {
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
