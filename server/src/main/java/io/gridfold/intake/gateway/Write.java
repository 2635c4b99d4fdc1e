package io.gridfold.intake.gateway;

import io.gridfold.admission.Flow;
import io.gridfold.api.Sending;
import io.gridfold.api.Service.Written;
import io.gridfold.ledger.AdminCommands;
import io.gridfold.reading.Measurements;
import io.gridfold.reading.Rows;
import io.gridfold.reading.Tags;
import java.util.concurrent.CompletableFuture;

/**
 * One client's request, from its admission to its answer.
 *
 * @param tags those that its rows were read with
 * @param measurements the text of those that its lines were read with, or that it gives a dataset
 *     which it creates. Empty for any other form
 * @param sending it is outdated once a later command deletes its dataset or lowers its horizon, or
 *     lifts an erasure that reaches the time of one of its rows
 * @param earliestCut the lowest cut at which an earlier batch may have added it
 */
public record Write(
    Flow flow,
    Tags tags,
    String measurements,
    Rows rows,
    Sending sending,
    long deadlineNanos,
    CompletableFuture<Written> done,
    long earliestCut) {
  String dataset() {
    return flow.dataset();
  }

  Write maybeAddedAt(long cut) {
    return new Write(
        flow, tags, measurements, rows, sending, deadlineNanos, done, Math.min(earliestCut, cut));
  }

  boolean isOutdated(AdminCommands commands) {
    return commands.isOutdatedWrite(dataset(), sending, rows)
        || !tags.equals(commands.tags(dataset()))
        || (!measurements.isEmpty()
            && commands.measurements(dataset()) instanceof Measurements known
            && !known.text().equals(measurements));
  }

  boolean mayBeAdded() {
    return earliestCut != Long.MAX_VALUE;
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
