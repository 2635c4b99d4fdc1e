package io.gridfold.http.exchange;

import io.gridfold.env.Meters;
import io.gridfold.http.text.HttpError;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The front end's metrics. Any thread may record. */
public final class HttpMeters {
  public final LongConsumer writeNanos;
  public final LongConsumer aggregateNanos;
  public final LongConsumer gridNanos;
  public final LongConsumer piecesNanos;
  public final LongConsumer acceptedRows;
  public final LongConsumer skippedRows;
  public final LongConsumer missingValues;
  public final LongConsumer slowClients;
  private final LongConsumer replies;
  private final LongConsumer wrong;
  private final LongConsumer overloaded;
  private final LongConsumer unavailable;
  private final LongConsumer connections;
  private final LongConsumer watches;
  private final LongConsumer memoryBytes;

  HttpMeters(Meters meters) {
    writeNanos = meters.timer("gridfold_http_write_seconds", "Writes, from head to reply");
    aggregateNanos =
        meters.timer("gridfold_http_aggregate_seconds", "Aggregates, from head to reply");
    gridNanos = meters.timer("gridfold_http_grid_seconds", "Grids, from head to reply");
    piecesNanos =
        meters.timer("gridfold_http_pieces_seconds", "Frames of pieces, from head to reply");
    acceptedRows = meters.counter("gridfold_http_rows_accepted_total", "Rows acknowledged");
    skippedRows = meters.counter("gridfold_http_rows_skipped_total", "Bad rows skipped on request");
    missingValues =
        meters.counter(
            "gridfold_http_values_missing_total",
            "Values that rows lacked, under missing=skip or zero");
    slowClients =
        meters.counter("gridfold_http_slow_clients_total", "Connections dropped as too slow");
    replies = meters.counter("gridfold_http_replies_total", "Replies of any status");
    wrong =
        meters.counter(
            "gridfold_http_client_errors_total", "Replies of status 4xx, except for overload");
    overloaded =
        meters.counter(
            "gridfold_http_overloaded_total", "Replies of status 429, except for a token's rate");
    unavailable = meters.counter("gridfold_http_unavailable_total", "Replies of status 5xx");
    connections = meters.gauge("gridfold_http_connections", "Open client connections");
    watches = meters.gauge("gridfold_http_watches", "Open watch streams");
    memoryBytes = meters.gauge("gridfold_http_memory_bytes", "Heap held for requests in flight");
  }

  void replied(HttpError.@Nullable Code error) {
    replies.accept(1);
    if (error != null) {
      (error.status >= 500 ? unavailable : error == HttpError.Code.OVERLOADED ? overloaded : wrong)
          .accept(1);
    }
  }

  /** Brings the gauges up to date, before a scrape. */
  public void sample(ServerState shared) {
    connections.accept(shared.connections.get());
    watches.accept(shared.watches.count());
    memoryBytes.accept(shared.memory.usedBytes());
  }
}
