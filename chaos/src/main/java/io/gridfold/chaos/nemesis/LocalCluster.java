package io.gridfold.chaos.nemesis;

import static java.util.stream.Collectors.joining;

import io.gridfold.chaos.history.History;
import io.gridfold.chaos.load.Target;
import io.gridfold.chaos.load.Targets;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Node processes on loopback, each with its own folder, talking through {@link Links}. Owned by the
 * nemesis's thread, except that it also closes itself when the JVM is told to stop.
 */
public final class LocalCluster implements Closeable {
  /** The most nodes that a run starts, those that join included. */
  public static final int MAX_NODES = 8;

  /** A run uses this many ports from its first. */
  public static final int PORTS = MAX_NODES * (MAX_NODES + 2);

  static final long RESERVE_BYTES = 64 << 20;
  static final int GIVE_UP_SECONDS = 10;

  static final String HOST = "127.0.0.1";
  private static final int FOUNDERS = 3;

  /** So small that a minute of light load splits, moves, seals, trims and snapshots. */
  private static final Map<String, String> THRESHOLDS =
      Map.ofEntries(
          Map.entry("give-up", GIVE_UP_SECONDS + "s"),
          Map.entry("checkpoint", "2s"),
          Map.entry("retile", "3s"),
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
          Map.entry("slab-rows", "4096"),
          Map.entry("segment-rows", "32768"));

  /**
   * How to start the nodes.
   *
   * @param diskSize the size of a tmpfs to mount for each node, or null for plain folders
   * @param security the folder of certificates and tokens, or null for none
   * @param settings thresholds that replace the small ones
   */
  public record Plan(
      Path launcher,
      Path dir,
      int nodes,
      int firstPort,
      String memory,
      @Nullable String diskSize,
      @Nullable Path security,
      Map<String, String> settings) {}

  final Links links = new Links();
  final Plan plan;

  /** The nodes that have joined and have not been drained, running or not. */
  final List<NodeProcess> members = new ArrayList<>();

  private final Targets targets;
  private final History history;
  private final List<NodeProcess> created = new CopyOnWriteArrayList<>();
  private final List<Folder> mounted = new CopyOnWriteArrayList<>();

  public LocalCluster(Plan plan, Targets targets, History history) {
    this.plan = plan;
    this.targets = targets;
    this.history = history;
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  /** Makes certificates and tokens for the nodes, as an operator would. */
  public static void secure(Path launcher, Path security) throws IOException {
    List<Object> command = new ArrayList<>(List.of(launcher, "init", "--dir", security));
    IntStream.range(0, MAX_NODES).forEach(index -> command.add(name(index) + "=" + HOST));
    Shell.run(command.toArray());
  }

  void start() throws IOException {
    for (int from = 0; from < MAX_NODES; from++) {
      for (int to = 0; to < MAX_NODES; to++) {
        links.add(from, to, proxyPort(from, to), peerPort(to));
      }
    }
    while (members.size() < plan.nodes()) {
      join();
    }
  }

  boolean canJoin() {
    return created.size() < MAX_NODES;
  }

  NodeProcess join() throws IOException {
    int index = created.size();
    String name = name(index);
    var folder = new Folder(plan.dir().resolve(name), plan.dir().resolve(name + ".old"));
    Files.createDirectories(folder.disk());
    if (plan.diskSize() != null) {
      folder.mount(plan.diskSize());
      mounted.add(folder);
    }
    Files.createDirectories(folder.data());
    String scheme = plan.security() == null ? "http" : "https";
    var target = new Target(name, scheme + "://" + HOST + ":" + (plan.firstPort() + index));
    Path log = plan.dir().resolve(name + ".log");
    var node = new NodeProcess(index, target, folder, command(index, folder), log, history);
    created.add(node);
    members.add(node);
    node.start();
    targets.add(target);
    return node;
  }

  void remove(NodeProcess node) {
    members.remove(node);
    targets.remove(node.target);
  }

  private List<String> command(int index, Folder folder) {
    List<String> command = new ArrayList<>(List.of(plan.launcher().toString(), "node"));
    command.add("--name=" + name(index));
    command.add("--machine=machine-" + index);
    command.add("--dir=" + folder.data());
    command.add("--bind=" + HOST);
    command.add("--advertise=" + HOST);
    command.add("--port=" + (plan.firstPort() + index));
    command.add("--peer-port=" + peerPort(index));
    command.add("--memory=" + plan.memory());
    command.add(
        index < FOUNDERS
            ? IntStream.range(0, FOUNDERS)
                .mapToObj(founder -> name(founder) + "=" + HOST + ":" + peerPort(founder))
                .collect(joining(",", "--founders=", ""))
            : "--seed=" + HOST + ":" + proxyPort(index, members.getFirst().index));
    for (int peer = 0; peer < MAX_NODES; peer++) {
      if (peer != index) {
        command.add("--peer-address=" + name(peer) + "=" + HOST + ":" + proxyPort(index, peer));
      }
    }
    if (plan.security() != null) {
      command.add("--security=" + plan.security().resolve("nodes").resolve(name(index)));
    }
    Map<String, String> settings = new LinkedHashMap<>(THRESHOLDS);
    settings.putAll(plan.settings());
    settings.forEach((key, value) -> command.add("--set=" + key + "=" + value));
    return command;
  }

  private static String name(int index) {
    return "node-" + index;
  }

  private int peerPort(int index) {
    return plan.firstPort() + MAX_NODES + index;
  }

  private int proxyPort(int from, int to) {
    return plan.firstPort() + MAX_NODES * (2 + from) + to;
  }

  @Override
  public synchronized void close() {
    created.forEach(NodeProcess::kill);
    links.close();
    try {
      while (!mounted.isEmpty()) {
        mounted.removeLast().unmount();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
