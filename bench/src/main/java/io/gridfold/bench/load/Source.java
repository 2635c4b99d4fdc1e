package io.gridfold.bench.load;

import io.gridfold.bench.oracle.Receipts;
import io.gridfold.bench.workload.Batch;
import io.gridfold.bench.workload.Fleet;
import io.gridfold.bench.workload.World;

/**
 * How far one fleet of a {@link Feed} has come. A small fleet does not wait to fill a request: a
 * live one holds a period at most, and one of history twelve. The feed's sending thread owns it.
 */
final class Source {
  /** Repeats are no older than this either, so that none is past a retention. */
  private static final long RECENT_TICKS = 12;

  final Fleet fleet;
  final int rows;
  final int bulkRows;
  final Repeats repeats;
  final ReceiptBook book = new ReceiptBook();
  private final long recentSlots;
  private long nextSlot;
  private long historySlots;

  Source(Fleet fleet, Feed.Settings settings) {
    int stored = fleet.storedTicks();
    this.fleet = fleet;
    this.recentSlots = Math.max(RECENT_TICKS, stored) * fleet.cars();
    this.rows =
        stored == 0
            ? Math.min(settings.rows(), fleet.cars())
            : Math.max(1, settings.rows() / stored) * stored;
    this.bulkRows = (int) Math.min(settings.bulkRows(), recentSlots);
    this.repeats = new Repeats(settings.repeatShare(), Math.max(1, stored), recentSlots / rows);
  }

  Batch take(World world, int slots) {
    var batch =
        new Batch(world, fleet, nextSlot, slots, repeats.pick(slots, nextSlot - recentSlots));
    nextSlot += slots;
    return batch;
  }

  Batch takeHistory(World world, int slots) {
    historySlots = nextSlot + slots;
    return take(world, slots);
  }

  /** When the slot that follows the next {@code slots} is due. */
  long dueMillisAfter(int slots) {
    return fleet.dueMillis(nextSlot + slots);
  }

  /** When the last reading of the next live request is due. */
  long liveDueNanos() {
    return fleet.originMillis() * 1_000_000 + fleet.dueNanosAfterOrigin(nextSlot + rows - 1);
  }

  long storedSlots() {
    return (long) fleet.storedTicks() * fleet.cars();
  }

  long sentSlots() {
    return nextSlot;
  }

  Receipts receipts() {
    return book.receipts(fleet, historySlots, rows);
  }
}
