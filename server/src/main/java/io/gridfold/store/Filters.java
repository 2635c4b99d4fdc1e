package io.gridfold.store;

import io.gridfold.cell.BloomFilter;
import io.gridfold.cell.Run;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Keeps the filters of a node's segments within a budget, by dropping the oldest: repeats of old
 * readings are rare. Any thread may call it.
 */
final class Filters {
  private final long budgetBytes;
  private final LinkedHashMap<Run, Long> held = new LinkedHashMap<>();
  private long bytes;

  Filters(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  /** Counts the filter that a run has just been given. */
  synchronized void admit(Run run) {
    BloomFilter filter = run.filter();
    if (filter != null && held.putIfAbsent(run, filter.bytes()) == null) {
      bytes += filter.bytes();
    }
    while (bytes > budgetBytes) {
      Map.Entry<Run, Long> oldest = held.pollFirstEntry();
      bytes -= oldest.getValue();
      oldest.getKey().setFilter(null);
    }
  }

  /** Stops counting a run that is no longer in use. */
  synchronized void forget(Run run) {
    Long freed = held.remove(run);
    bytes -= freed == null ? 0 : freed;
  }
}
