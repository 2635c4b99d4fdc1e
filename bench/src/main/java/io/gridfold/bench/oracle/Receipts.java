package io.gridfold.bench.oracle;

import io.gridfold.bench.workload.Fleet;

/**
 * What became of one fleet's writes. Slots below {@code historySlots} were acknowledged before the
 * first query. Request r holds the r-th run of {@code slotsPerRequest} slots after them.
 *
 * @param cuts the cut that acknowledged each request, or {@link #NEVER}
 * @param earliestCuts the first cut that each may be in; lower than its acknowledged one if an
 *     earlier attempt may have carried it
 */
public record Receipts(
    Fleet fleet, long historySlots, int slotsPerRequest, long[] cuts, long[] earliestCuts) {
  public static final long NEVER = Long.MAX_VALUE;

  long sentSlots() {
    return historySlots + (long) cuts.length * slotsPerRequest;
  }

  /** The request that holds a slot, or -1 for history. */
  int request(long slot) {
    return slot < historySlots ? -1 : (int) ((slot - historySlots) / slotsPerRequest);
  }
}
