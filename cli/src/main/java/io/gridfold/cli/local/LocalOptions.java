package io.gridfold.cli.local;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where a local cluster lives, and what its nodes are given. */
final class LocalOptions {
  @Option(
      names = "--dir",
      description = "Holds the nodes' data and logs. Default for local: gridfold-data.")
  @Nullable Path dir;

  @Option(names = "--port", description = "Node i serves HTTP on this port plus i. Default: 8400.")
  int port = 8400;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      description =
          "For each node, as in 512m. Default: they share half the machine's, 13g at most.")
  @Nullable String memory;

  @Option(
      names = "--cores",
      split = ",",
      paramLabel = "RANGE",
      description = "Pins node i to range i, as in 0-3,4-7,8-11. A shorter list repeats.")
  List<String> cores = new ArrayList<>();

  @Option(
      names = "--warm-up",
      paramLabel = "TIME",
      description = "As for a node. With off, large nodes start sooner, but are slow at first.")
  @Nullable String warmUp;

  @Option(names = "--base-map", paramLabel = "URL", description = "Map tiles, with {z}/{x}/{y}.")
  @Nullable String baseMap;

  @Option(
      names = "--allow-origin",
      split = ",",
      paramLabel = "ORIGIN",
      description = "Lets this site's pages call the API, as in https://dispatch.example.")
  List<String> origins = new ArrayList<>();

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Changes a node's threshold.")
  Map<String, String> thresholds = new LinkedHashMap<>();
}
