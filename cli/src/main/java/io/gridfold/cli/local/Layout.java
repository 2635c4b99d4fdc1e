package io.gridfold.cli.local;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.sun.management.OperatingSystemMXBean;
import io.gridfold.env.AtomicFile;
import io.gridfold.runtime.FileDisk;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** The names, ports, folders and command lines of a local cluster's nodes. */
record Layout(LocalOptions options, Path dir, int nodes, Identity identity) {
  static final String HOST = "127.0.0.1";
  private static final String FILE = "cluster.json";

  /**
   * What stays the same when a folder is run again, kept in {@code cluster.json}.
   *
   * @param cluster random, so that clusters that swap ports never take each other's nodes
   * @param founders how many of the first nodes started the ledger
   * @param unfounded true until the cluster has been founded, and then left out
   */
  record Identity(
      int format,
      String cluster,
      int founders,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean unfounded) {
    @JsonIgnore
    boolean isFounded() {
      return !Boolean.TRUE.equals(unfounded);
    }

    void write(Path dir) {
      AtomicFile.write(new FileDisk(dir), FILE, JsonMapper.shared().writeValueAsBytes(this));
    }
  }

  /** Reads the folder's identity, or gives it one. */
  static Layout open(LocalOptions options, Path dir, int nodes) {
    Path file = dir.resolve(FILE);
    if (!Files.exists(file)) {
      new Identity(1, "local-" + UUID.randomUUID(), nodes < 3 ? 1 : 3, true).write(dir);
    }
    var layout =
        new Layout(options, dir, nodes, JsonMapper.shared().readValue(file, Identity.class));
    if (nodes < layout.identity.founders() || Files.exists(layout.folder(nodes))) {
      throw new IllegalArgumentException(
          dir + " holds more nodes than " + nodes + ". Give them all in --nodes, or another --dir");
    }
    return layout;
  }

  /** From now on, empty folders here mean lost disks and not a new cluster. */
  void recordFounding() {
    new Identity(identity.format(), identity.cluster(), identity.founders(), null).write(dir);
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
    if (founder && identity.founders() == 1) {
      IntStream.range(1, Math.min(3, nodes))
          .forEach(other -> command.addAll(List.of("--seed", HOST + ":" + peer(other))));
    }
    if (nodes == 1) {
      // Had this node grown into a cluster, the others' folders would lie beside its own.
      command.add("--trust-disks");
    }
    if (!options.cores.isEmpty()) {
      command.addAll(List.of("--cores", options.cores.get(node % options.cores.size())));
    }
    if (options.warmUp != null) {
      command.addAll(List.of("--warm-up", options.warmUp));
    } else if (options.cores.isEmpty() && Runtime.getRuntime().availableProcessors() < 2 * nodes) {
      // They would take every core for the whole time, and still not be warm.
      command.addAll(List.of("--warm-up", "off"));
    }
    if (options.baseMap != null) {
      command.addAll(List.of("--base-map", options.baseMap));
    }
    options.origins.forEach(origin -> command.addAll(List.of("--allow-origin", origin)));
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
    return Math.clamp((machineBytes >> 20) / 2 / nodes, 512, 13 * 1024) + "m";
  }
}
