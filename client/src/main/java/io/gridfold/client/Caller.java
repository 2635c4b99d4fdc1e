package io.gridfold.client;

import io.gridfold.client.Transport.Body;
import io.gridfold.client.Transport.Request;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** How soon each kind of call is hedged, and how often it is tried. Thread-safe. */
final class Caller {
  private static final long FIRST_PAUSE_MILLIS = 25;
  private static final int MAX_DOUBLINGS = 6;
  private static final int LARGE_QUERY_BYTES = 16 << 10;

  /** One try at a call. */
  private interface Try<T> {
    T run(Attempts attempts) throws InterruptedException;
  }

  private final Transport transport;
  private final Nodes nodes;
  private final Duration retryWritesFor;
  private final Consumer<GridfoldException> onRetry;
  private final RetryBudget budget = new RetryBudget(System::nanoTime);
  private final Hedge queries;

  /** A second copy of a write, a download or many regions costs far more than that of a query. */
  private final Hedge bulk;

  private volatile boolean surveyed;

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
    queries = new HedgeDelay(hedgeAfter, hedgeAfter.multipliedBy(3), budget);
    bulk = new SilenceHedge(transport);
  }

  /** The second round covers a kept connection that its node has closed meanwhile. */
  Body read(Request request) {
    return repeat(
        attempts -> {
          survey();
          return round(
              request,
              (request.streamed() || request.body().length > LARGE_QUERY_BYTES) ? bulk : queries,
              attempts);
        },
        rounds -> rounds < 2 && budget.spend(),
        failure -> {});
  }

  /** A dataset is a set, so a write may reach any number of nodes, though of one cluster only. */
  WriteResult write(Request request) {
    return persist(attempts -> {
      requireCluster();
      return Json.writeResult(round(request, bulk, attempts).bytes(), attempts);
    });
  }

  /** A late second copy of an admin call could undo a later one, so it reaches one node at most. */
  Body change(Request request) {
    return repeat(
        attempts -> {
          survey();
          return round(request, null, attempts);
        },
        rounds -> false,
        failure -> {});
  }

  Optional<String> clusterId() {
    return persist(attempts -> {
      requireCluster();
      return transport.cluster().get();
    });
  }

  /** Gives a node's refusal while none is in a cluster. Only a write has to wait for that. */
  private Optional<GridfoldException> survey() throws InterruptedException {
    if (surveyed) {
      return Optional.empty();
    }
    Optional<GridfoldException> noCluster = new Survey(transport, nodes).run();
    if (noCluster.isEmpty()) {
      surveyed = true;
    }
    return noCluster;
  }

  private void requireCluster() throws InterruptedException {
    Optional<GridfoldException> noCluster = survey();
    if (noCluster.isPresent()) {
      throw noCluster.get();
    }
  }

  private Body round(Request request, @Nullable Hedge hedge, Attempts attempts)
      throws InterruptedException {
    return new Round(transport, nodes, request, hedge, budget, attempts).run();
  }

  private <T> T persist(Try<T> once) {
    long startNanos = System.nanoTime();
    IntPredicate inTime =
        rounds -> Duration.ofNanos(System.nanoTime() - startNanos).compareTo(retryWritesFor) < 0;
    return repeat(once, inTime, onRetry);
  }

  private <T> T repeat(
      Try<T> once, IntPredicate goesOnAfter, Consumer<GridfoldException> listener) {
    var attempts = new Attempts();
    budget.onCall();
    try {
      for (int rounds = 1; ; rounds++) {
        try {
          return once.run(attempts);
        } catch (GridfoldException e) {
          if (!e.isTransient() || !goesOnAfter.test(rounds)) {
            throw e;
          }
          listener.accept(e);
        }
        long pause = FIRST_PAUSE_MILLIS << Math.min(rounds - 1, MAX_DOUBLINGS);
        Thread.sleep(
            Math.max(attempts.takeRetryAfterMillis(), pause)
                + ThreadLocalRandom.current().nextLong(pause));
      }
    } catch (InterruptedException e) {
      throw GridfoldException.interrupted(e);
    }
  }
}
