package io.gridfold.bench.run;

import io.gridfold.bench.cluster.LocalCluster;
import io.gridfold.bench.cluster.Probe;
import io.gridfold.bench.http.Api;
import io.gridfold.bench.load.Clock;
import io.gridfold.bench.load.Traffic;
import java.io.IOException;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import tools.jackson.databind.JsonNode;

/**
 * Takes one node of a local cluster away and brings it back. From the fault until it is ready
 * again, the node gets no requests, and those that it had count for nothing but the write stall.
 */
record Faults(LocalCluster cluster, Traffic traffic, Api api, Duration downTime) {
  private static final Duration CALM = Duration.ofSeconds(2);
  private static final int RECOVERY_SECONDS = 600;

  String kill(int node, boolean emptied) throws IOException, InterruptedException {
    takeAway(node);
    cluster.kill(node);
    if (emptied) {
      cluster.empty(node);
    }
    Thread.sleep(downTime);
    cluster.restart(node);
    return recover(node);
  }

  String pause(int node) throws IOException, InterruptedException {
    takeAway(node);
    cluster.pause(node);
    Thread.sleep(downTime);
    cluster.resume(node);
    return recover(node);
  }

  private void takeAway(int node) throws InterruptedException {
    Thread.sleep(CALM);
    traffic.trouble();
    traffic.balancer().takeAway(node);
  }

  private String recover(int node) throws IOException, InterruptedException {
    long startNanos = Clock.nanos();
    traffic.trouble();
    double ready = await(node, startNanos, () -> api.look(node, "/readyz").isPresent());
    traffic.balancer().bringBack(node);
    traffic.trouble();
    var probe = new Probe(api, traffic.balancer());
    double up = await(node, startNanos, () -> probe.status().filter(s -> up(s, node)).isPresent());
    traffic.trouble();
    Thread.sleep(CALM);
    return "ready %s s, up %s s".formatted(Lines.number(ready), Lines.number(up));
  }

  private static boolean up(JsonNode status, int node) {
    return status.path("fresh").asBoolean(false)
        && status
            .path("nodes")
            .valueStream()
            .filter(each -> each.path("name").asString("").equals("node-" + node))
            .anyMatch(each -> each.path("health").asString("").equals("up"));
  }

  private double await(int node, long startNanos, BooleanSupplier condition)
      throws IOException, InterruptedException {
    while (!condition.getAsBoolean()) {
      if (!cluster.alive(node) || Clock.secondsSince(startNanos) > RECOVERY_SECONDS) {
        throw new IOException(
            "node-%d did not come back; see the logs in %s"
                .formatted(node, cluster.log().getParent()));
      }
      Thread.sleep(100);
    }
    return Clock.secondsSince(startNanos);
  }
}
