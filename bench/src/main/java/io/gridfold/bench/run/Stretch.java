package io.gridfold.bench.run;

import io.gridfold.bench.cluster.Monitor;
import io.gridfold.bench.cluster.Processes;
import io.gridfold.bench.load.Clock;
import io.gridfold.bench.load.Tally;
import io.gridfold.bench.load.Traffic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Measures a step or a phase, from now until it ends. Neither of those waits for a node, however
 * busy. The run's thread owns it.
 */
final class Stretch {
  static final Duration MINUTE = Duration.ofMinutes(1);

  private final Traffic traffic;
  private final CompletableFuture<Long> endNanos = new CompletableFuture<>();
  private final List<Intervals.Interval> minutes = new ArrayList<>();
  private final double cpuSeconds = Processes.cpuSeconds(ProcessHandle.current());
  private final CompletableFuture<Map<String, Double>> spent;
  private final Intervals clock;
  private final long startNanos;
  private final Tally tally;
  private double usedSeconds;

  Stretch(Traffic traffic, Monitor monitor, Monitor ofMinutes) {
    this.traffic = traffic;
    spent = monitor.until(endNanos);
    clock = new Intervals(traffic, ofMinutes, MINUTE, minutes::add);
    startNanos = Clock.nanos();
    tally = traffic.openTally();
  }

  void end() {
    traffic.closeTally(tally);
    endNanos.complete(Clock.nanos());
    clock.end();
    usedSeconds = Processes.cpuSeconds(ProcessHandle.current()) - cpuSeconds;
  }

  /** Waits until the nodes have given their figures. */
  void awaitFigures() throws InterruptedException {
    spent.join();
    clock.finish();
  }

  /** Whole once the requests that were due in it have ended. */
  Run.Share share(String note) throws InterruptedException {
    awaitFigures();
    double seconds = (endNanos.join() - startNanos) / 1e9;
    return new Run.Share(
        tally.encode(), seconds, spent.join(), usedSeconds / seconds, note, Run.shares(minutes));
  }
}
