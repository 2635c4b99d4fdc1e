package io.gridfold.bench.run;

import io.gridfold.bench.cluster.LocalCluster;
import io.gridfold.bench.cluster.Probe;
import io.gridfold.bench.http.Api;
import io.gridfold.bench.load.Clock;
import io.gridfold.bench.load.Tally;
import io.gridfold.bench.load.Traffic;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.function.BooleanSupplier;
import tools.jackson.databind.JsonNode;

/**
 * Takes nodes of a local cluster away and brings them back. From the fault until it is ready again,
 * a node gets no requests, and those that it had count for nothing but the write stall.
 */
record Faults(LocalCluster cluster, Traffic traffic, Api api, Drills.Settings settings) {
  private static final Duration CALM = Duration.ofSeconds(2);
  private static final Duration STUTTER = Duration.ofMillis(100);
  private static final int RECOVERY_SECONDS = 600;

  String kill(int node, boolean emptied) throws IOException, InterruptedException {
    takeAway(node);
    cluster.kill(node);
    if (emptied) {
      cluster.empty(node);
    }
    Thread.sleep(settings.downTime());
    cluster.restart(node);
    return recover(node);
  }

  String pause(int node) throws IOException, InterruptedException {
    takeAway(node);
    cluster.pause(node);
    Thread.sleep(settings.downTime());
    cluster.resume(node);
    return recover(node);
  }

  /** Stops each node in turn as an operator would, and waits only for {@code /readyz}. */
  String rollingRestart() throws IOException, InterruptedException {
    Thread.sleep(CALM);
    var readySeconds = new ArrayList<String>();
    for (int node = 0; node < cluster.size(); node++) {
      traffic.balancer().takeAway(node);
      cluster.stop(node);
      cluster.restart(node);
      readySeconds.add(Lines.number(awaitReady(node)));
    }
    Thread.sleep(settings.time());
    return "ready after " + String.join(", ", readySeconds) + " s";
  }

  /** Kills each node in turn and starts it again. The next follows as soon as it is ready. */
  String crashEach() throws IOException, InterruptedException {
    var readySeconds = new DoubleSummaryStatistics();
    for (int node = 0; node < cluster.size(); node++) {
      traffic.trouble();
      traffic.balancer().takeAway(node);
      cluster.kill(node);
      cluster.restart(node);
      readySeconds.accept(awaitReady(node));
    }
    Thread.sleep(CALM);
    return "%d crashes, each ready after %s to %s s"
        .formatted(
            readySeconds.getCount(),
            Lines.number(readySeconds.getMin()),
            Lines.number(readySeconds.getMax()));
  }

  /** Lets a node run and stand still by turns. */
  String slow(int node) throws IOException, InterruptedException {
    takeAway(node);
    long endNanos = Clock.nanos() + settings.time().toNanos();
    while (Clock.nanos() < endNanos) {
      cluster.pause(node);
      Thread.sleep(STUTTER);
      cluster.resume(node);
      Thread.sleep(STUTTER.dividedBy(4));
    }
    return recover(node);
  }

  /** Leaves the last node's disk less room than a node keeps in reserve, for a while. */
  String fullDisk() throws IOException, InterruptedException {
    int node = cluster.size() - 1;
    takeAway(node);
    Tally tally = traffic.openTally();
    cluster.lastDisk().fill();
    Thread.sleep(settings.time());
    traffic.closeTally(tally);
    cluster.lastDisk().makeRoom();
    String recovery = recover(node);
    return "while full: %s; then %s".formatted(Lines.stretch(tally, settings.seconds()), recovery);
  }

  /** Restarts a second node while the first has long been gone. */
  String secondRestart(int gone, int second) throws IOException, InterruptedException {
    takeAway(gone);
    cluster.kill(gone);
    Thread.sleep(settings.goneTime());
    traffic.balancer().takeAway(second);
    cluster.kill(second);
    cluster.restart(second);
    String recovery = new Recovery(traffic).await(settings.recoveryTime());
    cluster.restart(gone);
    awaitReady(second);
    return "after the second restart %s; the first %s".formatted(recovery, recover(gone));
  }

  /** Kills every node at once. Requests go on to all of them. */
  String powerLoss() throws IOException, InterruptedException {
    Thread.sleep(CALM);
    for (int node = 0; node < cluster.size(); node++) {
      cluster.pause(node);
    }
    for (int node = 0; node < cluster.size(); node++) {
      cluster.kill(node);
    }
    Thread.sleep(settings.downTime());
    for (int node = 0; node < cluster.size(); node++) {
      cluster.restart(node);
    }
    return "after the restart " + new Recovery(traffic).await(settings.recoveryTime());
  }

  private double awaitReady(int node) throws IOException, InterruptedException {
    traffic.trouble();
    double seconds = await(node, Clock.nanos(), () -> api.look(node, "/readyz").isPresent());
    traffic.balancer().bringBack(node);
    traffic.trouble();
    return seconds;
  }

  private void takeAway(int node) throws InterruptedException {
    Thread.sleep(CALM);
    traffic.trouble();
    traffic.balancer().takeAway(node);
  }

  private String recover(int node) throws IOException, InterruptedException {
    long startNanos = Clock.nanos();
    double ready = awaitReady(node);
    var probe = new Probe(api, traffic.balancer(), cluster);
    double up = await(node, startNanos, () -> probe.status().filter(s -> up(s, node)).isPresent());
    traffic.trouble();
    Thread.sleep(settings.backTime());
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
      if (Clock.secondsSince(startNanos) > RECOVERY_SECONDS) {
        throw new IOException(
            "node-%d did not come back; see the logs in %s".formatted(node, cluster.keepLogs()));
      }
      Thread.sleep(100);
    }
    return Clock.secondsSince(startNanos);
  }
}
