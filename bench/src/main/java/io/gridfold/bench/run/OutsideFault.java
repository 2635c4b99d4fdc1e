package io.gridfold.bench.run;

import io.gridfold.bench.http.Api;
import io.gridfold.bench.load.Background;
import io.gridfold.bench.load.Balancer;
import io.gridfold.bench.load.Clock;
import io.gridfold.bench.load.Traffic;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;

/**
 * Follows a fault that somebody else injects, as a load balancer does. A node gets no requests from
 * when it is silent or unready until it is ready, and every such absence is reported. Any thread
 * may use it.
 */
final class OutsideFault {
  private static final Duration LOOK = Duration.ofMillis(100);

  /** A fault is over once every node has been ready for this long. */
  private static final Duration CALM = Duration.ofSeconds(8);

  private final Traffic traffic;
  private final Balancer balancer;
  private final Api api;
  private final int nodes;
  private final List<String> absences = new CopyOnWriteArrayList<>();

  OutsideFault(Traffic traffic, Api api) {
    this.traffic = traffic;
    this.api = api;
    balancer = traffic.balancer();
    nodes = api.access().urls().size();
  }

  /** Waits for a fault and for its end, for {@code longest} at most. */
  String await(Duration longest) throws InterruptedException {
    long endNanos = Clock.nanos() + longest.toNanos();
    balancer.takeSilentNodesAway(true);
    List<Background> watchers =
        IntStream.range(0, nodes)
            .mapToObj(node -> new Background("readiness", () -> watch(node)))
            .toList();
    int away = 0;
    for (long calmAtNanos = endNanos;
        Clock.nanos() < Math.min(calmAtNanos, endNanos) && away < nodes; ) {
      Thread.sleep(LOOK);
      away = (int) IntStream.range(0, nodes).filter(balancer::isAway).count();
      if (away > 0) {
        traffic.trouble();
        calmAtNanos = Clock.nanos() + CALM.toNanos();
      }
    }
    balancer.takeSilentNodesAway(false);
    for (Background watcher : watchers) {
      watcher.stop();
    }
    IntStream.range(0, nodes).filter(balancer::isAway).forEach(balancer::bringBack);
    if (away == nodes) {
      return "all were away; from then " + new Recovery(traffic).await(longest);
    }
    if (away > 0) {
      absences.add(away + " still away");
    }
    return absences.isEmpty() ? "no node was away" : String.join(", ", absences);
  }

  private void watch(int node) throws InterruptedException {
    while (true) {
      Thread.sleep(LOOK);
      if (balancer.isAway(node) || !isReady(node)) {
        long sinceNanos = Clock.nanos();
        balancer.takeAway(node);
        while (!isReady(node)) {
          Thread.sleep(LOOK);
        }
        balancer.bringBack(node);
        absences.add(
            "node %d away for %s s".formatted(node, Lines.number(Clock.secondsSince(sinceNanos))));
      }
    }
  }

  private boolean isReady(int node) throws InterruptedException {
    boolean ready = api.look(node, "/readyz").isPresent();
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
    return ready;
  }
}
