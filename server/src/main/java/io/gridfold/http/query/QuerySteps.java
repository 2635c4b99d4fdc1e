package io.gridfold.http.query;

import io.gridfold.admission.LargeReads;
import io.gridfold.api.Service;
import io.gridfold.env.Tuning;
import io.gridfold.http.client.MemoryBudget;
import io.gridfold.http.exchange.Exchange;
import io.gridfold.http.text.HttpError;
import io.gridfold.reading.Breakdown;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Totals;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The steps of one query: questions to the cluster, and then adding up their tallies. A failure
 * ends the whole, and the end of the whole cancels the step. One thread uses it at a time.
 */
final class QuerySteps<T> {
  /** From a request's arrival. It leaves time to print within the promised 5 seconds. */
  static final long MOST_NANOS = 4_500 * Tuning.MILLIS;

  /** Adding up a window's tallies takes so many times their size, at most. */
  private static final int COPIES = 4;

  private static final long TURN_NANOS = 5 * Tuning.MILLIS;

  final CompletableFuture<T> whole = new CompletableFuture<>();

  private final Service service;
  private final Exchange exchange;
  private final String dataset;
  private final long arrivedAtNanos;

  /** Null unless it tallies rows. */
  private @Nullable LargeReads line;

  private boolean isAddingUp;

  QuerySteps(Service service, Exchange exchange, String dataset, long waitedNanos) {
    this.service = service;
    this.exchange = exchange;
    this.dataset = dataset;
    arrivedAtNanos = System.nanoTime() - waitedNanos;
  }

  /**
   * Takes a place among the requests that tally, or ends the whole with a 429. It keeps that place
   * through all its steps, so a flood of them is refused before any work, and not between steps.
   */
  boolean admitToTally() {
    LargeReads tallying = exchange.tallying();
    if (!tallying.admit()) {
      whole.completeExceptionally(
          HttpError.overloaded(
              "queries of sensors and percentiles are arriving faster than this node can answer them"));
      return false;
    }
    line = tallying;
    var _ = whole.whenComplete((_, failure) -> tallying.release(failure == null));
    return true;
  }

  void ask(List<Buckets> parts, Consumer<Service.Answer> next) {
    CompletableFuture<Service.Answer> step =
        service.aggregate(
            dataset, parts, exchange.client.tokenName(), System.nanoTime() - arrivedAtNanos);
    var _ = whole.handle((_, _) -> step.cancel(false));
    var _ =
        step.handle((answer, failure) -> {
          if (failure != null) {
            return whole.completeExceptionally(failure);
          }
          try {
            if (line != null) {
              line.charge(answer.totals().stream().mapToLong(Totals::searchNanos).sum());
            }
            next.accept(answer);
            return true;
          } catch (RuntimeException thrown) {
            return whole.completeExceptionally(thrown);
          }
        });
  }

  /** A breakdown whose tallies this node has the memory to add up. */
  Breakdown fitting(Breakdown wanted) {
    return wanted.within(exchange.lease.mostBytes() / (1 + COPIES) / Long.BYTES);
  }

  /** The heap for an answer's tallies while they are added up, all at once or part by part. */
  static long addingUpBytes(Service.Answer answer, boolean byPart) {
    var ofParts =
        answer.tallies().stream()
            .mapToLong(
                one -> one.stream().mapToLong(words -> (long) Long.BYTES * words.length).sum())
            .summaryStatistics();
    return ofParts.getSum() + COPIES * (byPart ? ofParts.getMax() : ofParts.getSum());
  }

  /**
   * Repeats a step until it gives the whole's result. That can take seconds, so it goes in short
   * turns, and ends with its request or its deadline. Throws a 429 if the heap cannot be leased.
   */
  void addUp(long heapBytes, Supplier<@Nullable T> step) {
    MemoryBudget.Lease lease = exchange.lease.lasting();
    lease.resize(heapBytes);
    long deadlineNanos = arrivedAtNanos + MOST_NANOS;
    // Work that began just before its deadline would only make the next one late too.
    long beginByNanos = deadlineNanos - (deadlineNanos - System.nanoTime()) / 2;
    exchange.computeInTurns(() -> {
      T result = null;
      try {
        result = takeTurn(isAddingUp ? deadlineNanos : beginByNanos, step);
      } catch (RuntimeException failure) {
        whole.completeExceptionally(failure);
      }
      if (result == null && !whole.isDone()) {
        return true;
      }
      lease.resize(0);
      if (result != null) {
        whole.complete(result);
      }
      return false;
    });
  }

  private @Nullable T takeTurn(long deadlineNanos, Supplier<@Nullable T> step) {
    long startNanos = System.nanoTime();
    if (startNanos - deadlineNanos > 0) {
      throw HttpError.overloaded("the node is too busy to add up this query's windows in time");
    }
    isAddingUp = true;
    T result = null;
    while (result == null && !whole.isDone() && System.nanoTime() - startNanos < TURN_NANOS) {
      result = step.get();
    }
    if (line != null) {
      line.charge(System.nanoTime() - startNanos);
    }
    return result;
  }
}
