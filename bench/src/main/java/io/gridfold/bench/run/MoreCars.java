package io.gridfold.bench.run;

import io.gridfold.bench.load.Background;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Fleets that report beside the usual one for a while. What they have sent is sent again until it
 * is acknowledged, also after they have stopped. The run's thread owns it.
 */
final class MoreCars {
  private record Added(long cars, Background sender) {}

  private final Run run;
  private final Deque<Added> added = new ArrayDeque<>();
  private long cars;

  MoreCars(Run run) {
    this.run = run;
  }

  /** Brings the whole feed to a rate, or to the usual one if that is more. Every part must ask. */
  void reach(double readingsPerSecond, long nowMillis) throws InterruptedException {
    long wanted = Math.round(readingsPerSecond * Plan.PERIOD_MILLIS / 1e3) - run.plan().cars();
    while (cars > Math.max(0, wanted)) {
      cars -= added.getLast().cars();
      added.removeLast().sender().stop();
    }
    if (cars < wanted) {
      var feed = run.fleets().add(wanted - cars, Plan.PERIOD_MILLIS, nowMillis, run.plan().feed());
      added.add(new Added(wanted - cars, new Background("more feed", feed::runLive)));
      cars = wanted;
    }
  }

  void stop() throws InterruptedException {
    reach(0, 0);
  }
}
