package io.gridfold.cli.local;

import static java.util.stream.Collectors.joining;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import tools.jackson.databind.json.JsonMapper;

/** The names, ports, folders and command lines of a local cluster's nodes. */
record Layout(LocalOptions options, Path dir, int nodes, Identity identity) {
  static final String HOST = "127.0.0.1";

  /**
   * What stays the same when a folder is run again, kept in {@code cluster.json}.
   *
   * @param cluster random, so that clusters that swap ports never take each other's nodes
   * @param founders how many of the first nodes started the ledger
   */
  record Identity(int format, String cluster, int founders) {}

  /** Reads the folder's identity, or gives it one. */
  static Layout open(LocalOptions options, Path dir, int nodes) throws IOException {
    Path file = dir.resolve("cluster.json");
    if (!Files.exists(file)) {
      var fresh = new Identity(1, "local-" + UUID.randomUUID(), nodes < 3 ? 1 : 3);
      Files.write(file, JsonMapper.shared().writeValueAsBytes(fresh));
    }
    var layout =
        new Layout(options, dir, nodes, JsonMapper.shared().readValue(file, Identity.class));
    if (nodes < layout.identity.founders() || Files.exists(layout.folder(nodes))) {
      throw new IllegalArgumentException(
          dir + " holds more nodes than " + nodes + ". Give them all in --nodes, or another --dir");
    }
    return layout;
  }

  static String launcher() {
    return System.getProperty("gridfold.launcher", "gridfold");
  }

  static String name(int node) {
    return "node-" + node;
  }

  String url(int node) {
    return "http://" + HOST + ":" + (options.port + node);
  }

  Path folder(int node) {
    return dir.resolve(name(node));
  }

  Path log(int node) {
    return dir.resolve(name(node) + ".log");
  }

  List<String> command(int node) {
    var command = new ArrayList<>(List.of(launcher(), "node"));
    command.addAll(List.of("--name", name(node), "--dir", folder(node).toString()));
    command.addAll(List.of("--cluster", identity.cluster(), "--memory", memory()));
    command.addAll(List.of("--port", "" + (options.port + node), "--peer-port", "" + peer(node)));
    boolean founder = node < identity.founders();
    command.add(founder ? "--founders" : "--seed");
    command.add(
        IntStream.range(0, identity.founders())
            .mapToObj(i -> (founder ? name(i) + "=" : "") + HOST + ":" + peer(i))
            .collect(joining(",")));
    if (!options.cores.isEmpty()) {
      command.addAll(List.of("--cores", options.cores.get(node % options.cores.size())));
    }
    if (options.baseMap != null) {
      command.addAll(List.of("--base-map", options.baseMap));
    }
    options.thresholds.forEach((key, value) -> command.addAll(List.of("--set", key + "=" + value)));
    return command;
  }

  private int peer(int node) {
    return options.port + nodes + node;
  }

  private String memory() {
    if (options.memory != null) {
      return options.memory;
    }
    long machineBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return Math.clamp((machineBytes >> 20) / 2 / nodes, 512, 4096) + "m";
  }
}
