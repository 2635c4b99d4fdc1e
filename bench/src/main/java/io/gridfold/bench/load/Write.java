package io.gridfold.bench.load;

import io.gridfold.bench.workload.Batch;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** One request, sent to node after node until it is acknowledged. One attempt owns it at a time. */
final class Write {
  private static final long LONGEST_PAUSE_MILLIS = 250;

  /**
   * How a request ended.
   *
   * @param earliestCut the lowest cut that may hold it
   */
  record Acknowledgement(long cut, long earliestCut) {}

  private final Traffic traffic;
  private final Batch batch;
  private final Duration timeout;

  /** Whether it is of a backlog, which a store may slow by refusing it. */
  private final boolean late;

  private final BooleanSupplier abandoned;
  private final List<Tally> tallies;
  private final long floorCut;
  private final long sentNanos = Clock.nanos();
  private final CompletableFuture<Acknowledgement> outcome = new CompletableFuture<>();
  private int failures;

  /** The lowest cut in which an attempt that failed may have put the rows. */
  private long inDoubtFromCut = Long.MAX_VALUE;

  private volatile boolean metDrill;

  Write(Traffic traffic, Batch batch, Duration timeout, boolean late, BooleanSupplier abandoned) {
    this.late = late;
    this.traffic = traffic;
    this.batch = batch;
    this.timeout = timeout;
    this.abandoned = abandoned;
    this.tallies = traffic.tallies();
    this.floorCut = traffic.highestCut();
  }

  Batch batch() {
    return batch;
  }

  /** A cut that existed before the first attempt, and so cannot hold this request. */
  long floorCut() {
    return floorCut;
  }

  /** Fails if the store says that the request itself is wrong, or if it is abandoned. */
  CompletableFuture<Acknowledgement> send(long dueNanos) {
    traffic.unfinished().add(this);
    attempt(() -> Tally.timeSince(dueNanos, Tally.WRITE_DELAYS, tallies));
    return outcome.whenComplete((_, _) -> traffic.unfinished().remove(this));
  }

  long sentNanos() {
    return sentNanos;
  }

  /** Counts the time until now, unless part of it was spent on a node that a drill had hit. */
  void timeSince(long dueNanos) {
    if (!metDrill) {
      Tally.timeSince(dueNanos, Tally.ACKS, tallies);
    }
  }

  private void attempt(Runnable taken) {
    if (abandoned.getAsBoolean()) {
      outcome.completeExceptionally(new IllegalStateException("a write was given up"));
      return;
    }
    int node = traffic.balancer().pick();
    long attemptNanos = Clock.nanos();
    long cutBefore = traffic.highestCut();
    var _ =
        traffic
            .target()
            .write(node, batch, timeout, taken)
            .thenAccept(reply -> ended(node, attemptNanos, cutBefore, reply));
  }

  private void ended(int node, long attemptNanos, long cutBefore, Reply reply) {
    if (reply instanceof Reply.Failed failed && !traffic.putsOff(failed)) {
      traffic.failed(node, failed);
    }
    metDrill |= !traffic.counts(node, sentNanos);
    switch (reply) {
      case Reply.Done done -> {
        traffic.sawCut("a write", node, floorCut, done.cut());
        traffic.acknowledged(batch.slots());
        var took = Duration.ofNanos(Clock.nanos() - sentNanos);
        boolean slow =
            traffic.patience().slowWrite().filter(limit -> took.compareTo(limit) >= 0).isPresent();
        outcome.complete(
            new Acknowledgement(
                done.cut(), slow ? floorCut + 1 : Math.min(inDoubtFromCut, done.earliestCut())));
      }
      case Reply.Failed failed when failed.permanent() ->
          outcome.completeExceptionally(
              new IllegalStateException("a write was refused: " + failed.cause()));
      case Reply.Failed failed when traffic.putsOff(failed) -> {
        traffic.retried(false);
        retryAfter(1_000L * failed.retryAfterSeconds());
      }
      case Reply.Failed failed -> {
        boolean counts =
            traffic.counts(node, attemptNanos)
                && !(late && failed.overloaded() && failed.retryAfterSeconds() > 0);
        traffic.retried(counts);
        if (counts && failed.overloaded()) {
          Tally.timeSince(attemptNanos, Tally.WRITE_REFUSALS, traffic.tallies());
        }
        long pauseMillis =
            Math.min(LONGEST_PAUSE_MILLIS, 25L * (failed.overloaded() ? failures + 1 : failures));
        failures++;
        if (!failed.overloaded()) {
          inDoubtFromCut = Math.min(inDoubtFromCut, cutBefore + 1);
        }
        retryAfter(pauseMillis);
      }
    }
  }

  private void retryAfter(long millis) {
    CompletableFuture.delayedExecutor(millis, TimeUnit.MILLISECONDS)
        .execute(() -> attempt(() -> {}));
  }
}
