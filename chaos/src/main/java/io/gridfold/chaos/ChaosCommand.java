package io.gridfold.chaos;

import io.gridfold.chaos.history.Event;
import io.gridfold.chaos.history.History;
import io.gridfold.chaos.load.Api;
import io.gridfold.chaos.load.Operator;
import io.gridfold.chaos.load.Targets;
import io.gridfold.chaos.load.Workload;
import io.gridfold.chaos.nemesis.Fault;
import io.gridfold.chaos.nemesis.LocalCluster;
import io.gridfold.chaos.nemesis.Nemesis;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code gridfold chaos}. It exits with 1 if a promise was broken. */
@Command(
    name = "chaos",
    description = "Run real nodes through faults under load, and check every answer.",
    showDefaultValues = true,
    sortOptions = false,
    subcommands = CheckCommand.class)
@SuppressWarnings("NullAway.Init") // picocli fills the fields
public final class ChaosCommand implements Callable<Integer> {
  private static final long LOCAL_SKEW_MS = 100;

  @Spec CommandSpec spec;

  @Option(names = "--seed", description = "Fixes the readings, queries and faults.")
  long seed = ThreadLocalRandom.current().nextLong(1_000_000_000);

  @Option(names = "--seconds", description = "How long to go on starting faults.")
  int seconds = 120;

  @Option(names = "--readings", description = "Readings a second.")
  int readings = 5_000;

  @Option(names = "--queries", description = "Queries a second.")
  int queries = 100;

  @Option(names = "--backup-every", description = "Seconds between backups; 0 for none.")
  int backupSeconds = 20;

  @Option(
      names = "--dir",
      description = "A new folder for the record, logs and data; by default a temporary one.")
  @Nullable Path dir;

  @ArgGroup(exclusive = false, heading = "%nNodes that it starts itself:%n")
  Local local = new Local();

  @ArgGroup(exclusive = false, heading = "%nA running cluster, with faults from outside:%n")
  @Nullable RemoteRun remote;

  /** The options of a run on loopback. */
  static final class Local {
    @Option(names = "--nodes", description = "Nodes at the start, 3 to 6.")
    int nodes = 3;

    @Option(names = "--port", description = "The first of " + LocalCluster.PORTS + " ports.")
    int port = 9800;

    @Option(names = "--memory", description = "Each node's memory.")
    String memory = "512m";

    @Option(
        names = "--faults",
        split = ",",
        paramLabel = "FAULT",
        description = "The faults to draw from.")
    List<Fault> faults = List.of(Fault.values());

    @Option(
        names = "--disk-size",
        description = "Mount a tmpfs of this size, such as 1g, for each node to fill. Needs root.")
    @Nullable String diskSize;

    @Option(names = "--secure", description = "Use TLS and tokens.")
    boolean secure;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Passed on to every node.")
    Map<String, String> settings = Map.of();
  }

  @Override
  public Integer call() throws IOException, GeneralSecurityException {
    if (local.nodes < 3 || local.nodes > LocalCluster.MAX_NODES || readings < 1 || queries < 1) {
      throw new ParameterException(
          spec.commandLine(), "--nodes must be 3 to 6, and --readings and --queries at least 1");
    }
    Path folder = dir == null ? Files.createTempDirectory("gridfold-chaos-") : dir.toAbsolutePath();
    Path record = Files.createDirectories(folder).resolve("record.jsonl.gz");
    if (Files.exists(record)) {
      throw new ParameterException(spec.commandLine(), folder + " holds an earlier run");
    }
    PrintWriter out = spec.commandLine().getOut();
    out.printf("seed %d, recording to %s%n", seed, record);
    out.flush();
    var rates = new Workload.Rates(readings, queries, backupSeconds);
    long skewMs = remote == null ? LOCAL_SKEW_MS : remote.skewSeconds * 1_000L;
    try (var history = new History(record, seed, skewMs)) {
      if (remote == null) {
        runLocally(folder, history, rates, out);
      } else {
        remote.run(history, rates, Duration.ofSeconds(seconds));
      }
    }
    return CheckCommand.check(record, out);
  }

  private void runLocally(Path folder, History history, Workload.Rates rates, PrintWriter out)
      throws IOException, GeneralSecurityException {
    Path launcher =
        Path.of(
            Objects.requireNonNull(
                System.getProperty("gridfold.launcher"), "start this through bin/gridfold"));
    Path security = local.secure ? folder.resolve("security") : null;
    Api api;
    if (security == null) {
      api = new Api(history, null, null);
    } else {
      LocalCluster.secure(launcher, security);
      String token = Files.readString(security.resolve("admin.token")).strip();
      api = new Api(history, token, security.resolve("ca.pem"));
    }
    var plan =
        new LocalCluster.Plan(
            launcher,
            folder,
            local.nodes,
            local.port,
            local.memory,
            local.diskSize,
            security,
            local.settings);
    var targets = new Targets();
    try (var cluster = new LocalCluster(plan, targets, history)) {
      var nemesis = new Nemesis(cluster, new Operator(api, history), out);
      if (!nemesis.form()) {
        return;
      }
      var workload = new Workload(api, targets, history);
      workload.start(rates);
      boolean healed;
      try {
        healed = nemesis.play(local.faults, Duration.ofSeconds(seconds));
      } finally {
        workload.stop();
      }
      var end = new Event.End(history.nowMicros());
      if (healed && nemesis.restartAll()) {
        workload.readBack();
        history.add(end);
      }
    }
  }
}
