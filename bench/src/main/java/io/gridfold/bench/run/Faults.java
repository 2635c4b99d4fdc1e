package io.gridfold.bench.run;

import io.gridfold.bench.cluster.LocalCluster;
import io.gridfold.bench.cluster.Probe;
import io.gridfold.bench.http.Api;
import io.gridfold.bench.load.Clock;
import io.gridfold.bench.load.Tally;
import io.gridfold.bench.load.Traffic;
import io.gridfold.bench.run.Comeback.Stage;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * Takes nodes of a local cluster away and brings them back. From the fault until it is back, a node
 * gets no requests, and those that it had count for nothing but the write stall.
 */
record Faults(
    LocalCluster cluster, Traffic traffic, Api api, Drills.Settings settings, String smallQuery) {
  private static final Duration CALM = Duration.ofSeconds(2);
  private static final Duration STUTTER = Duration.ofMillis(100);
  private static final int RECOVERY_SECONDS = 600;

  void kill(int node) {
    takeAway(node);
    cluster.kill(node);
  }

  void stop(int node) {
    takeAway(node);
    cluster.stop(node);
  }

  void pause(int node) throws IOException, InterruptedException {
    takeAway(node);
    cluster.pause(node);
  }

  /** Kills them all in one instant, and takes their files out of memory. Requests go on to them. */
  void powerOff(List<Integer> nodes) throws IOException, InterruptedException {
    for (int node : nodes) {
      cluster.pause(node);
    }
    nodes.forEach(cluster::kill);
    cluster.dropPageCache();
  }

  Comeback start(int node) throws IOException {
    cluster.restart(node);
    return comeback(node);
  }

  Comeback resume(int node) throws IOException, InterruptedException {
    cluster.resume(node);
    return comeback(node);
  }

  private Comeback comeback(int node) {
    return new Comeback(node, traffic, api, smallQuery, settings.backAt());
  }

  private void takeAway(int node) {
    traffic.trouble();
    traffic.balancer().takeAway(node);
  }

  String killAndRestart(int node, boolean emptied) throws IOException, InterruptedException {
    Thread.sleep(CALM);
    kill(node);
    if (emptied) {
      cluster.empty(node);
    }
    Thread.sleep(settings.downTime());
    return recover(start(node));
  }

  String pauseAndResume(int node) throws IOException, InterruptedException {
    Thread.sleep(CALM);
    pause(node);
    Thread.sleep(settings.downTime());
    return recover(resume(node));
  }

  /** Stops each node in turn as an operator would, and waits only for {@code /readyz}. */
  String rollingRestart() throws IOException, InterruptedException {
    Thread.sleep(CALM);
    var readySeconds = new ArrayList<String>();
    for (int node = 0; node < cluster.size(); node++) {
      stop(node);
      readySeconds.add(Lines.number(finish(start(node))));
    }
    Thread.sleep(settings.time());
    return "ready after " + String.join(", ", readySeconds) + " s";
  }

  /** Kills each node in turn and starts it again. The next follows as soon as it is ready. */
  String crashEach() throws IOException, InterruptedException {
    var readySeconds = new DoubleSummaryStatistics();
    for (int node = 0; node < cluster.size(); node++) {
      kill(node);
      readySeconds.accept(finish(start(node)));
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
    Thread.sleep(CALM);
    takeAway(node);
    long endNanos = Clock.nanos() + settings.time().toNanos();
    while (Clock.nanos() < endNanos) {
      cluster.pause(node);
      Thread.sleep(STUTTER);
      cluster.resume(node);
      Thread.sleep(STUTTER.dividedBy(4));
    }
    return recover(comeback(node));
  }

  /** Leaves the last node's disk less room than a node keeps in reserve, for a while. */
  String fullDisk() throws IOException, InterruptedException {
    int node = cluster.size() - 1;
    Thread.sleep(CALM);
    takeAway(node);
    Tally tally = traffic.openTally();
    cluster.lastDisk().fill();
    Thread.sleep(settings.time());
    traffic.closeTally(tally);
    cluster.lastDisk().makeRoom();
    String recovery = recover(comeback(node));
    return "while full: %s; then %s".formatted(Lines.stretch(tally, settings.seconds()), recovery);
  }

  /** Restarts a second node while the first has long been gone. */
  String secondRestart(int gone, int second) throws IOException, InterruptedException {
    Thread.sleep(CALM);
    kill(gone);
    Thread.sleep(settings.goneTime());
    kill(second);
    cluster.restart(second);
    String recovery = new Recovery(traffic).await(settings.recoveryTime());
    cluster.restart(gone);
    finish(comeback(second));
    return "after the second restart %s; the first %s".formatted(recovery, recover(comeback(gone)));
  }

  String powerLoss() throws IOException, InterruptedException {
    Thread.sleep(CALM);
    powerOff(IntStream.range(0, cluster.size()).boxed().toList());
    Thread.sleep(settings.downTime());
    for (int node = 0; node < cluster.size(); node++) {
      cluster.restart(node);
    }
    return "after the restart " + new Recovery(traffic).await(settings.recoveryTime());
  }

  /** Gives the seconds until the node was ready. */
  private double finish(Comeback comeback) throws IOException, InterruptedException {
    awaitReady(comeback);
    comeback.stop();
    return comeback.secondsUntil(Stage.READY).orElseThrow();
  }

  private void awaitReady(Comeback comeback) throws IOException, InterruptedException {
    await(comeback.node(), Clock.nanos(), () -> comeback.secondsUntil(Stage.READY).isPresent());
  }

  private String recover(Comeback comeback) throws IOException, InterruptedException {
    long startNanos = Clock.nanos();
    int node = comeback.node();
    awaitReady(comeback);
    var probe = new Probe(api, traffic.balancer(), cluster);
    double up = await(node, startNanos, () -> probe.status().filter(s -> up(s, node)).isPresent());
    traffic.trouble();
    Thread.sleep(settings.backTime());
    comeback.stop();
    return "%s, up %s s".formatted(comeback, Lines.number(up));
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
