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
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A run against nodes that the nemesis starts and breaks on loopback, and its options. */
final class LocalRun implements Run {
  private static final long SKEW_MS = 100;

  @Option(
      names = "--nodes",
      description = "Nodes at the start, 3 to 8. From six on, some go through relays.")
  int nodes = 3;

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

  @Option(
      names = "--founders-together",
      description = "Declare the three founders to be one machine, which lose-founders destroys.")
  boolean foundersTogether;

  @Option(names = "--zones", description = "Put the machines in three zones, for lose-zone.")
  boolean zones;

  @Option(names = "--secure", description = "Use TLS and tokens.")
  boolean secure;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Passed on to every node.")
  Map<String, String> settings = Map.of();

  @Override
  public long skewMs() {
    return SKEW_MS;
  }

  @Override
  public boolean usesTls() {
    return secure;
  }

  @Override
  public Api connect(Setting setting, History history)
      throws IOException, GeneralSecurityException {
    Path security = security(setting);
    if (security == null) {
      return new Api(history, null, null);
    }
    LocalCluster.secure(setting.launcher(), security);
    String token = Files.readString(security.resolve("admin.token")).strip();
    return new Api(history, token, security.resolve("ca.pem"));
  }

  private @Nullable Path security(Setting setting) {
    return secure ? setting.dir().resolve("security") : null;
  }

  @Override
  public void play(Setting setting, Operator operator, Targets targets, Workload workload)
      throws IOException {
    History history = operator.history();
    var plan =
        new LocalCluster.Plan(
            setting.launcher(),
            setting.dir(),
            nodes,
            foundersTogether,
            zones,
            setting.port(),
            setting.memory(),
            diskSize,
            security(setting),
            settings);
    try (var cluster = new LocalCluster(plan, targets, history)) {
      var nemesis = new Nemesis(cluster, operator, setting.out());
      if (!nemesis.form()) {
        return;
      }
      workload.start(setting.rates());
      boolean healed;
      try {
        healed = nemesis.play(faults, setting.duration());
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
