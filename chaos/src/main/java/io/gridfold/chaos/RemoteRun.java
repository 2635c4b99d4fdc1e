package io.gridfold.chaos;

import io.gridfold.chaos.history.Event;
import io.gridfold.chaos.history.History;
import io.gridfold.chaos.history.Promise;
import io.gridfold.chaos.load.Api;
import io.gridfold.chaos.load.Operator;
import io.gridfold.chaos.load.Pause;
import io.gridfold.chaos.load.Status;
import io.gridfold.chaos.load.Target;
import io.gridfold.chaos.load.Targets;
import io.gridfold.chaos.load.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A run against nodes that somebody else starts and breaks, and its options. */
final class RemoteRun implements Run {
  private static final Duration HEAL_LIMIT = Duration.ofMinutes(3);

  @Option(
      names = "--url",
      split = ",",
      required = true,
      description = "The nodes. The cluster must hold no dataset from an earlier run.")
  List<String> urls = List.of();

  @Option(names = "--token-file", description = "An admin token; by default $GRIDFOLD_TOKEN.")
  @Nullable Path tokenFile;

  @Option(names = "--ca-file", description = "The certificate authority of the nodes.")
  @Nullable Path caFile;

  /** Any more excuses a horizon that falls unasked. */
  @Option(names = "--skew", description = "The most seconds that a node's clock may be off.")
  double skewSeconds = 0.5;

  @Option(
      names = "--drain",
      paramLabel = "SECOND=NAME",
      description = "Drain this node so far into the run.")
  Map<Integer, String> drains = Map.of();

  @Override
  public long skewMs() {
    return Math.round(skewSeconds * 1_000);
  }

  @Override
  public boolean usesTls() {
    return urls.getFirst().startsWith("https:");
  }

  @Override
  public Api connect(Setting setting, History history)
      throws IOException, GeneralSecurityException {
    String token =
        tokenFile == null ? System.getenv("GRIDFOLD_TOKEN") : Files.readString(tokenFile).strip();
    return new Api(history, token, caFile);
  }

  @Override
  public void play(Setting setting, Operator operator, Targets targets, Workload workload)
      throws IOException {
    Api api = operator.api();
    History history = operator.history();
    urls.forEach(url -> targets.add(new Target(url.replaceFirst(".*//", ""), url)));
    if (!Pause.until(HEAL_LIMIT, () -> operator.status(targets.any()).isFresh())) {
      throw new IOException("no status from the cluster: " + api.status(targets.any()).call());
    }
    workload.requireUnusedCluster();
    long startMs = history.nowMs();
    workload.start(setting.rates());
    for (var drain : new TreeMap<>(drains).entrySet()) {
      Pause.millis(Math.max(0, startMs + drain.getKey() * 1_000L - history.nowMs()));
      if (!Pause.until(HEAL_LIMIT, () -> operator.drain(targets.any(), drain.getValue()))) {
        history.incident(Promise.THE_CLUSTER_HEALS, "could not drain " + drain.getValue());
      }
    }
    Pause.millis(Math.max(0, startMs + setting.duration().toMillis() - history.nowMs()));
    var end = new Event.End(history.nowMicros());
    workload.stop();
    if (Pause.until(HEAL_LIMIT, () -> isWhole(operator.status(targets.any())))) {
      long nowMicros = history.nowMicros();
      history.add(new Event.Healed(nowMicros, "the run", nowMicros - end.loadEndedMicros()));
    } else {
      history.incident(Promise.THE_CLUSTER_HEALS, operator.status(targets.any()).troubles());
    }
    targets.all().stream()
        .filter(node -> drains.containsValue(api.status(node).body().path("node").asString("")))
        .forEach(targets::remove);
    workload.readBack();
    history.add(end);
  }

  private boolean isWhole(Status status) {
    return status.isWhole(status.named("health", "up"))
        && status.named("health", "up").size() >= urls.size() - drains.size()
        && status.named("health", "drained").containsAll(drains.values());
  }
}
