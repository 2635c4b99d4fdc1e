package io.gridfold.bench;

import io.gridfold.bench.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options for a cluster that the benchmark starts itself. */
public final class ClusterOptions {
  @Option(
      names = "--launcher",
      paramLabel = "PATH",
      description = "The bin/gridfold that starts the cluster, to measure another checkout.")
  private @Nullable Path launcher;

  @Option(names = "--nodes", paramLabel = "N", description = "How many nodes to start (3).")
  private int nodes = 3;

  @Option(names = "--port", paramLabel = "PORT", description = "The first node's HTTP port (8400).")
  public int port = 8400;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "A new folder for the cluster, which is kept (a temporary one).")
  private @Nullable Path dir;

  @Option(
      names = "--cores",
      paramLabel = "LIST",
      description = "Each node's cores, as in 0-3,4-7,8-11.")
  public @Nullable String cores;

  @Option(
      names = "--load-cores",
      paramLabel = "LIST",
      description = "The load generator's cores, as in 12-19.")
  public @Nullable String loadCores;

  @Option(names = "--memory", paramLabel = "SIZE", description = "Each node's memory, as in 4g.")
  private @Nullable String memory;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting for every node.")
  private List<String> settings = new ArrayList<>();

  LocalCluster start() throws IOException {
    var options = new ArrayList<>(List.of("--nodes", "" + nodes, "--port", "" + port));
    if (cores != null) {
      options.addAll(List.of("--cores", cores));
    }
    if (memory != null) {
      options.addAll(List.of("--memory", memory));
    }
    settings.forEach(setting -> options.addAll(List.of("--set", setting)));
    if (launcher != null) {
      return new LocalCluster(launcher.toAbsolutePath(), true, dir, options);
    }
    String own = System.getProperty("gridfold.launcher");
    if (own == null) {
      throw new IllegalArgumentException(
          "run this through bin/gridfold, or give --launcher or --url");
    }
    return new LocalCluster(Path.of(own), false, dir, options);
  }
}
