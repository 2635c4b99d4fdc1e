package io.gridfold.bench.workload;

import java.util.function.Consumer;

/**
 * The rows of one write: a run of slots, and earlier slots that are sent again. It holds no rows,
 * so a backlog of batches costs next to no memory.
 */
public record Batch(World world, Fleet fleet, long firstSlot, int slots, long[] repeatedSlots) {
  public int rows() {
    return slots + repeatedSlots.length;
  }

  public void forEach(Consumer<Reading> sink) {
    for (int i = 0; i < slots; i++) {
      sink.accept(fleet.reading(world, firstSlot + i));
    }
    for (long slot : repeatedSlots) {
      sink.accept(fleet.reading(world, slot));
    }
  }
}
