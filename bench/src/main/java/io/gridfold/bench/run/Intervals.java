package io.gridfold.bench.run;

import io.gridfold.bench.cluster.Monitor;
import io.gridfold.bench.load.Background;
import io.gridfold.bench.load.Clock;
import io.gridfold.bench.load.Tally;
import io.gridfold.bench.load.Traffic;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Measures one interval after another, by the clock. The listener gets them in order, each once the
 * nodes have given its figures.
 */
final class Intervals {
  private static final Duration LAST_LOOK = Duration.ofMinutes(1);

  /** Its tally is whole only once the requests that were due in it have ended. */
  record Interval(
      long endNanos,
      double seconds,
      Tally tally,
      Duration oldestWrite,
      Map<String, Double> cluster) {}

  private final CountDownLatch ending = new CountDownLatch(1);
  private final Background thread;

  /** With a length of zero there are none. */
  Intervals(Traffic traffic, Monitor monitor, Duration length, Consumer<Interval> listener) {
    thread = new Background("intervals", () -> run(traffic, monitor, length, listener));
  }

  private void run(Traffic traffic, Monitor monitor, Duration length, Consumer<Interval> listener)
      throws InterruptedException {
    Tally tally = traffic.openTally();
    long beginNanos = Clock.nanos();
    long dueNanos = beginNanos;
    CompletableFuture<?> told = CompletableFuture.completedFuture(0);
    try {
      for (boolean last = length.isZero(); !last; ) {
        var end = new CompletableFuture<Long>();
        CompletableFuture<Map<String, Double>> spent = monitor.until(end);
        dueNanos += length.toNanos();
        last = ending.await(dueNanos - Clock.nanos(), TimeUnit.NANOSECONDS);
        Tally ended = tally;
        tally = traffic.openTally();
        traffic.closeTally(ended);
        long endNanos = Clock.nanos();
        end.complete(endNanos);
        double seconds = (endNanos - beginNanos) / 1e9;
        Duration oldest = traffic.oldestWrite();
        told =
            told.thenAcceptBoth(
                spent,
                (_, figures) ->
                    listener.accept(new Interval(endNanos, seconds, ended, oldest, figures)));
        beginNanos = endNanos;
      }
    } finally {
      traffic.closeTally(tally);
    }
    told.join();
  }

  /** Cuts the last interval short. */
  void end() {
    ending.countDown();
  }

  /** The same, and waits until the listener has had it. */
  void finish() throws InterruptedException {
    end();
    var _ = thread.awaitEnd(LAST_LOOK);
    thread.stop();
  }
}
