package io.gridfold.chaos;

import io.gridfold.chaos.history.History;
import io.gridfold.chaos.load.Api;
import io.gridfold.chaos.load.Backups;
import io.gridfold.chaos.load.Operator;
import io.gridfold.chaos.load.Targets;
import io.gridfold.chaos.load.Workload;
import io.gridfold.chaos.nemesis.ClientWarmUp;
import io.gridfold.chaos.nemesis.LocalCluster;
import io.gridfold.chaos.nemesis.RestoreDrill;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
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
  @Spec CommandSpec spec;

  @Option(names = "--seed", description = "Fixes the readings, queries and faults.")
  long seed = ThreadLocalRandom.current().nextLong(1_000_000_000);

  @Option(names = "--seconds", description = "How long to go on starting faults.")
  int seconds = 120;

  @Option(names = "--readings", description = "Readings a second.")
  int readings = 5_000;

  @Option(names = "--queries", description = "Queries a second.")
  int queries = 100;

  @Option(
      names = "--crowd-every",
      description = "Seconds between the moves of a crowd of readings and queries; 0 for none.")
  int crowdSeconds = 15;

  @Option(names = "--backup-every", description = "Seconds between backups; 0 for none.")
  int backupSeconds = 20;

  @Option(
      names = "--erasures",
      description = "Also erase drivers, and lift some of those erasures.")
  boolean erases;

  @Option(
      names = "--dir",
      description = "A new folder for the record, logs and data; by default a temporary one.")
  @Nullable Path dir;

  @Option(
      names = "--restores",
      description = "How many of the newest backups to restore and check.")
  int restores = 2;

  @Option(
      names = "--port",
      description = "The first of " + LocalCluster.PORTS + " ports for the nodes that it starts.")
  int port = 9800;

  @Option(names = "--memory", description = "The memory of each node that it starts.")
  String memory = "512m";

  @ArgGroup(exclusive = false, heading = "%nNodes that it starts itself:%n")
  LocalRun local = new LocalRun();

  @ArgGroup(exclusive = false, heading = "%nA running cluster, with faults from outside:%n")
  @Nullable RemoteRun remote;

  @Override
  public Integer call() throws IOException, GeneralSecurityException {
    if (local.nodes < 3 || local.nodes > LocalCluster.MAX_NODES || readings < 1 || queries < 1) {
      throw new ParameterException(
          spec.commandLine(), "--nodes must be 3 to 8, and --readings and --queries at least 1");
    }
    if (crowdSeconds < 0) {
      throw new ParameterException(spec.commandLine(), "--crowd-every must be 0 or more");
    }
    Path folder = dir == null ? Files.createTempDirectory("gridfold-chaos-") : dir.toAbsolutePath();
    Path record = Files.createDirectories(folder).resolve("record.jsonl.gz");
    if (Files.exists(record)) {
      throw new ParameterException(spec.commandLine(), folder + " holds an earlier run");
    }
    PrintWriter out = spec.commandLine().getOut();
    out.printf("seed %d, recording to %s%n", seed, record);
    out.flush();
    var rates = new Workload.Rates(readings, queries, crowdSeconds, backupSeconds, erases);
    String launcher = Objects.requireNonNull(System.getProperty("gridfold.launcher"));
    var setting =
        new Run.Setting(
            Path.of(launcher), folder, port, memory, rates, Duration.ofSeconds(seconds), out);
    Run run = remote == null ? local : remote;
    var warmUp = new ClientWarmUp(setting.launcher(), port, rates);
    if (run.usesTls() || warmUp.isHeavy()) {
      warmUp.run(folder);
    }
    try (var history = new History(record, seed, run.skewMs())) {
      Api api = run.connect(setting, history);
      var targets = new Targets();
      var backups = new Backups(api, history, folder, restores);
      var workload = new Workload(api, targets, history, backups);
      run.play(setting, new Operator(api, history), targets, workload);
      for (Backups.Saved backup : backups.saved()) {
        new RestoreDrill(setting.launcher(), port, memory, api, history).run(backup, workload);
      }
    }
    return CheckCommand.check(record, out);
  }
}
