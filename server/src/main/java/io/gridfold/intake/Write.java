package io.gridfold.intake;

import io.gridfold.reading.Rows;
import java.util.concurrent.CompletableFuture;

/** One client's request, from its admission to its answer. */
record Write(String dataset, Rows rows, long deadlineNanos, CompletableFuture<Long> done) {
  /** The memory that the request holds while it waits: its rows, and their encoded copy. */
  long bytes() {
    return 2L * rows.heapBytes() + 256;
  }
}
