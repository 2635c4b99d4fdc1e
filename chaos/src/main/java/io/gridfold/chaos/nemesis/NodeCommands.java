package io.gridfold.chaos.nemesis;

import static io.gridfold.chaos.nemesis.LocalCluster.FOUNDERS;
import static io.gridfold.chaos.nemesis.LocalCluster.GIVE_UP_SECONDS;
import static io.gridfold.chaos.nemesis.LocalCluster.HOST;
import static io.gridfold.chaos.nemesis.LocalCluster.MAX_NODES;
import static io.gridfold.chaos.nemesis.LocalCluster.RESERVE_BYTES;
import static java.util.stream.Collectors.joining;

import io.gridfold.chaos.load.Target;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * The ports and command lines of a local cluster's nodes. A node has the ports of its index, and a
 * second process of its name those of {@link #TWIN}.
 */
record NodeCommands(LocalCluster.Plan plan) {
  static final int TWIN = MAX_NODES;

  /** So small that a minute of light load splits, moves, seals, trims and snapshots. */
  private static final Map<String, String> THRESHOLDS =
      Map.ofEntries(
          Map.entry("give-up", GIVE_UP_SECONDS + "s"),
          Map.entry("drop-voter", "5s"),
          Map.entry("checkpoint", "2s"),
          Map.entry("retile", "3s"),
          Map.entry("scrub", "5s"),
          Map.entry("recent", "10s"),
          Map.entry("snapshot-every", "300"),
          Map.entry("tile-rows-per-second", "200"),
          Map.entry("fan-out", "3"),
          Map.entry("tile-max-rows", "50000"),
          Map.entry("prefix-rows-per-second", "2000"),
          Map.entry("buffer-bytes", Integer.toString(64 << 20)),
          Map.entry("log-file-bytes", Integer.toString(1 << 20)),
          Map.entry("reserve-bytes", Long.toString(RESERVE_BYTES)),
          Map.entry("page-bytes", Integer.toString(64 << 10)),
          Map.entry("leaf-rows", "64"),
          Map.entry("tail-rows", "256"),
          Map.entry("bin-rows", "32"),
          Map.entry("slab-rows", "4096"),
          Map.entry("segment-rows", "32768"));

  static String name(int index) {
    return "node-" + index;
  }

  String machine(int index) {
    return "machine-" + machineNumber(index);
  }

  String zone(int index) {
    return "zone-" + machineNumber(index) % 3;
  }

  private int machineNumber(int index) {
    return plan.foundersTogether() && index < FOUNDERS ? 0 : index;
  }

  Target target(String name, int slot) {
    String scheme = plan.security() == null ? "http" : "https";
    return new Target(name, scheme + "://" + HOST + ":" + httpPort(slot));
  }

  /** A node that reaches its peers through the proxies, and joins by {@code seed} if no founder. */
  List<String> member(int index, int slot, Path dir, int seed) {
    List<String> command = common(index, slot, dir);
    command.add(index < FOUNDERS ? founders(this::peerPort) : seed(index, seed));
    for (int peer = 0; peer < MAX_NODES; peer++) {
      if (peer != index) {
        command.add("--peer-address=" + name(peer) + "=" + HOST + ":" + proxyPort(index, peer));
      }
    }
    return command;
  }

  /** A node for a trial on a copied folder. Nothing listens at the peers that it is given. */
  List<String> trial(int index, Path dir) {
    List<String> command = common(index, TWIN, dir);
    command.add(
        index < FOUNDERS
            ? founders(founder -> founder == index ? peerPort(TWIN) : peerPort(TWIN) + 1 + founder)
            : "--seed=" + HOST + ":" + (peerPort(TWIN) + 1));
    return command;
  }

  String seed(int from, int to) {
    return "--seed=" + HOST + ":" + proxyPort(from, to);
  }

  private static String founders(IntUnaryOperator port) {
    return IntStream.range(0, FOUNDERS)
        .mapToObj(founder -> name(founder) + "=" + HOST + ":" + port.applyAsInt(founder))
        .collect(joining(",", "--founders=", ""));
  }

  private List<String> common(int index, int slot, Path dir) {
    List<String> command = new ArrayList<>(List.of(plan.launcher().toString(), "node"));
    command.add("--name=" + name(index));
    command.add("--machine=" + machine(index));
    if (plan.zones()) {
      command.add("--zone=" + zone(index));
    }
    command.add("--dir=" + dir);
    command.add("--bind=" + HOST);
    command.add("--advertise=" + HOST);
    command.add("--port=" + httpPort(slot));
    command.add("--peer-port=" + peerPort(slot));
    command.add("--memory=" + plan.memory());
    if (plan.security() != null) {
      command.add("--security=" + plan.security().resolve("nodes").resolve(name(index)));
    }
    Map<String, String> settings = new LinkedHashMap<>(THRESHOLDS);
    settings.putAll(plan.settings());
    settings.forEach((key, value) -> command.add("--set=" + key + "=" + value));
    return command;
  }

  private int httpPort(int slot) {
    return slot == TWIN ? proxyPort(MAX_NODES, 0) : plan.firstPort() + slot;
  }

  int peerPort(int slot) {
    return httpPort(slot) + (slot == TWIN ? 1 : MAX_NODES);
  }

  int proxyPort(int from, int to) {
    return plan.firstPort() + MAX_NODES * (2 + from) + to;
  }
}
