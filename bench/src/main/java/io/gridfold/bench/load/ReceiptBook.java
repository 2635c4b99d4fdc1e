package io.gridfold.bench.load;

import io.gridfold.bench.oracle.Receipts;
import io.gridfold.bench.workload.Fleet;
import java.util.Arrays;

/** Collects a fleet's {@link Receipts}, at 16 bytes a request. Any thread may use it. */
final class ReceiptBook {
  private long[] cuts = new long[1 << 10];
  private long[] earliestCuts = new long[1 << 10];
  private int requests;

  /** Notes a request before it is sent, and gives its number. */
  synchronized int sent(long floorCut) {
    if (requests == cuts.length) {
      cuts = Arrays.copyOf(cuts, 2 * requests);
      earliestCuts = Arrays.copyOf(earliestCuts, 2 * requests);
    }
    cuts[requests] = Receipts.NEVER;
    earliestCuts[requests] = floorCut + 1;
    return requests++;
  }

  synchronized void acknowledged(int request, Write.Acknowledgement acknowledgement) {
    cuts[request] = acknowledgement.cut();
    earliestCuts[request] = Math.max(earliestCuts[request], acknowledgement.earliestCut());
  }

  synchronized Receipts receipts(Fleet fleet, long historySlots, int slotsPerRequest) {
    return new Receipts(
        fleet,
        historySlots,
        slotsPerRequest,
        Arrays.copyOf(cuts, requests),
        Arrays.copyOf(earliestCuts, requests));
  }
}
