package io.gridfold.bench;

import io.gridfold.bench.cluster.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options for a cluster that the benchmark starts itself. */
public final class ClusterOptions {
  @Option(
      names = "--launcher",
      paramLabel = "PATH",
      description =
          "The bin/gridfold that starts the cluster, to measure another checkout or release.")
  private @Nullable Path launcher;

  @Option(names = "--nodes", paramLabel = "N", description = "How many nodes to start (3).")
  int nodes = 3;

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
      names = "--share-cores",
      arity = "0..1",
      paramLabel = "BOOLEAN",
      description = "Let every node use all of those cores (false, or as drawn).")
  private @Nullable Boolean shareCores;

  @Option(
      names = "--load-cores",
      paramLabel = "LIST",
      description = "The load generator's cores, as in 12-19.")
  public @Nullable String loadCores;

  @Option(names = "--memory", paramLabel = "SIZE", description = "Each node's memory, as in 4g.")
  private @Nullable String memory;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting for every node.")
  private List<String> settings = new ArrayList<>();

  /** A folder takes one cluster, and unpinned nodes of a second would inherit the load's cores. */
  boolean canStartSeveral() {
    return dir == null && (loadCores == null || cores != null);
  }

  /** The one range that a list of adjoining ranges makes up. */
  static String joined(String ranges) {
    if (!ranges.matches("\\d{1,4}(-\\d{1,4})?(,\\d{1,4}(-\\d{1,4})?)*")) {
      throw new IllegalArgumentException("--cores looks like 0-3,4-7,8-11, not " + ranges);
    }
    var all = new BitSet();
    for (String range : ranges.split(",", -1)) {
      String[] ends = range.split("-", -1);
      IntStream.rangeClosed(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
          .forEach(all::set);
    }
    int first = all.nextSetBit(0);
    if (all.cardinality() != all.length() - first) {
      throw new IllegalArgumentException(
          "nodes that share their cores need adjoining ones, not "
              + ranges
              + "; or give --share-cores false");
    }
    return first + "-" + (all.length() - 1);
  }

  LocalCluster start(boolean sharedByDefault, boolean fillsADisk, PrintWriter log)
      throws IOException, InterruptedException {
    var options = new ArrayList<>(List.of("--nodes", "" + nodes, "--port", "" + port));
    if (cores != null) {
      boolean shared = shareCores == null ? sharedByDefault : shareCores;
      options.addAll(List.of("--cores", shared ? joined(cores) : cores));
    }
    if (memory != null) {
      options.addAll(List.of("--memory", memory));
    }
    settings.forEach(setting -> options.addAll(List.of("--set", setting)));
    log.printf(
        "%s local %s%n", launcher == null ? "gridfold" : launcher, String.join(" ", options));
    var onOwnDisk = fillsADisk ? OptionalInt.of(nodes - 1) : OptionalInt.empty();
    if (launcher != null) {
      return new LocalCluster(launcher.toAbsolutePath(), true, dir, options, onOwnDisk);
    }
    String own = System.getProperty("gridfold.launcher");
    if (own == null) {
      throw new IllegalArgumentException(
          "run this through bin/gridfold, or give --launcher or --url");
    }
    return new LocalCluster(Path.of(own), false, dir, options, onOwnDisk);
  }
}
