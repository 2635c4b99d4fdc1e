package io.gridfold.intake;

import io.gridfold.api.Service.Written;
import io.gridfold.reading.Rows;
import java.util.concurrent.CompletableFuture;

/**
 * One client's request, from its admission to its answer.
 *
 * @param earliestCut the lowest cut at which an earlier batch may have added it
 */
record Write(
    String dataset,
    Rows rows,
    long deadlineNanos,
    CompletableFuture<Written> done,
    long earliestCut) {
  Write(String dataset, Rows rows, long deadlineNanos, CompletableFuture<Written> done) {
    this(dataset, rows, deadlineNanos, done, Long.MAX_VALUE);
  }

  Write maybeAddedAt(long cut) {
    return new Write(dataset, rows, deadlineNanos, done, Math.min(earliestCut, cut));
  }

  int rowsBefore(long horizonMillis) {
    int count = 0;
    for (int row = 0; horizonMillis > 0 && row < rows.size(); row++) {
      count += rows.timeMillis()[row] < horizonMillis ? 1 : 0;
    }
    return count;
  }

  /** The memory that the request holds while it waits: its rows, and their encoded copy. */
  long bytes() {
    return 2L * rows.heapBytes() + 256;
  }
}
