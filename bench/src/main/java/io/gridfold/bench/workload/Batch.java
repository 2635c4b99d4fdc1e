package io.gridfold.bench.workload;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * The rows of one write: a run of slots, and earlier slots that are sent again. It holds no rows,
 * so a backlog of batches costs next to no memory.
 */
public record Batch(World world, Fleet fleet, long firstSlot, int slots, long[] repeatedSlots) {
  public int rows() {
    return slots + repeatedSlots.length;
  }

  /** Stored readings come car by car, and each car's in no order of time. */
  public void forEach(Consumer<Reading> sink) {
    var order = new long[rows()];
    Arrays.setAll(order, row -> row < slots ? firstSlot + row : repeatedSlots[row - slots]);
    if (fleet.storedTicks() > 0) {
      shuffleEachCar(order);
    }
    for (long slot : order) {
      sink.accept(fleet.reading(world, slot));
    }
  }

  private void shuffleEachCar(long[] order) {
    var random = new SplittableRandom(firstSlot);
    for (int row = 0; row < order.length; row++) {
      int other = row - random.nextInt(row % fleet.storedTicks() + 1);
      long slot = order[row];
      order[row] = order[other];
      order[other] = slot;
    }
  }
}
