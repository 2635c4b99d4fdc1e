package io.gridfold.bench.load;

import io.gridfold.bench.workload.Batch;
import io.gridfold.bench.workload.Query;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * A store under load. Any thread may call it, no call blocks, and every future completes normally
 * at about its time-out at the latest. It runs {@code taken} when a request has stopped waiting for
 * this machine's threads, so that any further wait is the store's doing.
 */
public interface Target extends AutoCloseable {
  int nodes();

  /** How long it holds writes back on purpose, to send them together. */
  default Duration gathering() {
    return Duration.ZERO;
  }

  /** Whether it chooses among the nodes itself, and ignores the one that a call names. */
  default boolean choosesNodes() {
    return false;
  }

  /** Names whom to tell of each refused write that the target then sends again by itself. */
  default void onRetry(Consumer<Reply.Failed> listener) {}

  /** The node that should get a query, of those that are usable, or -1 if any will do. */
  default int home(Query query, IntPredicate usable) {
    return -1;
  }

  CompletableFuture<Reply> write(int node, Batch batch, Duration timeout, Runnable taken);

  CompletableFuture<Reply> query(int node, Query query, Duration timeout, Runnable taken);

  /** The same, and runs {@code sent} once the query has a connection, if the target can tell. */
  default CompletableFuture<Reply> query(
      int node, Query query, Duration timeout, Runnable taken, Runnable sent) {
    return query(
        node,
        query,
        timeout,
        () -> {
          taken.run();
          sent.run();
        });
  }

  @Override
  default void close() {}
}
