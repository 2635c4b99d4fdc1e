package io.gridfold.client;

import io.gridfold.client.Transport.Body;
import io.gridfold.client.Transport.Request;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** How soon each kind of call is hedged, and how often it is tried. Thread-safe. */
final class Caller {
  private static final long FIRST_PAUSE_MILLIS = 25;
  private static final int MAX_DOUBLINGS = 6;

  private final Transport transport;
  private final Nodes nodes;
  private final Duration retryWritesFor;
  private final Consumer<GridfoldException> onRetry;
  private final HedgeDelay queries;

  /** A second copy of a write or a download costs the cluster far more than that of a query. */
  private final HedgeDelay bulk = new HedgeDelay(Duration.ofSeconds(1), Duration.ofSeconds(6));

  Caller(
      Transport transport,
      Nodes nodes,
      Duration hedgeAfter,
      Duration retryWritesFor,
      Consumer<GridfoldException> onRetry) {
    this.transport = transport;
    this.nodes = nodes;
    this.retryWritesFor = retryWritesFor;
    this.onRetry = onRetry;
    queries = new HedgeDelay(hedgeAfter, hedgeAfter.multipliedBy(3));
  }

  /** The second round covers a kept connection that its node has closed meanwhile. */
  Body read(Request request) {
    return call(request, request.streamed() ? bulk : queries, rounds -> rounds < 2, failure -> {});
  }

  /** A dataset is a set, so a write may reach any number of nodes. */
  Body write(Request request) {
    long startNanos = System.nanoTime();
    IntPredicate inTime =
        rounds -> Duration.ofNanos(System.nanoTime() - startNanos).compareTo(retryWritesFor) < 0;
    return call(request, bulk, inTime, onRetry);
  }

  /** A late second copy of an admin call could undo a later one, so it reaches one node at most. */
  Body change(Request request) {
    return call(request, null, rounds -> false, failure -> {});
  }

  private Body call(
      Request request,
      @Nullable HedgeDelay hedge,
      IntPredicate goesOnAfter,
      Consumer<GridfoldException> listener) {
    try {
      for (int rounds = 1; ; rounds++) {
        var round = new Round(transport, nodes, request, hedge);
        try {
          return round.run();
        } catch (GridfoldException e) {
          if (!e.isTransient() || !goesOnAfter.test(rounds)) {
            throw e;
          }
          listener.accept(e);
        }
        long pause = FIRST_PAUSE_MILLIS << Math.min(rounds - 1, MAX_DOUBLINGS);
        Thread.sleep(
            Math.max(round.retryAfterMillis(), pause)
                + ThreadLocalRandom.current().nextLong(pause));
      }
    } catch (InterruptedException e) {
      throw GridfoldException.interrupted(e);
    }
  }
}
