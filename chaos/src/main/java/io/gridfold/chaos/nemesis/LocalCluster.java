package io.gridfold.chaos.nemesis;

import static io.gridfold.chaos.nemesis.NodeCommands.name;

import io.gridfold.chaos.history.History;
import io.gridfold.chaos.load.Target;
import io.gridfold.chaos.load.Targets;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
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

  static final int FOUNDERS = 3;

  /** A run uses this many ports from its first: the nodes', their proxies', and a twin's. */
  public static final int PORTS = MAX_NODES * (MAX_NODES + 2) + 2 + FOUNDERS;

  static final long RESERVE_BYTES = 64 << 20;
  static final int GIVE_UP_SECONDS = 10;

  static final String HOST = "127.0.0.1";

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
      boolean foundersTogether,
      boolean zones,
      int firstPort,
      String memory,
      @Nullable String diskSize,
      @Nullable Path security,
      Map<String, String> settings) {}

  final Links links = new Links();
  final Plan plan;
  final NodeCommands commands;

  /** The nodes that have joined and have not been drained, running or not. */
  final List<NodeProcess> members = new ArrayList<>();

  private final Targets targets;
  private final History history;
  private final List<NodeProcess> created = new CopyOnWriteArrayList<>();
  private final List<NodeProcess> twins = new CopyOnWriteArrayList<>();
  private final List<Folder> mounted = new CopyOnWriteArrayList<>();

  public LocalCluster(Plan plan, Targets targets, History history) {
    this.plan = plan;
    commands = new NodeCommands(plan);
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
        links.add(from, to, commands.proxyPort(from, to), commands.peerPort(to));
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
    int seed = members.isEmpty() ? index : members.getFirst().index;
    List<String> command = commands.member(index, index, folder.data(), seed);
    NodeProcess node = start(index, commands.target(name, index), folder, command);
    created.add(node);
    members.add(node);
    return node;
  }

  /**
   * Copies a node's folder and starts a second process on the copy, which clients use too. A trial
   * is given other peers, and a clone the same.
   */
  NodeProcess twin(NodeProcess original, boolean trial) throws IOException {
    String name = original + "-twin";
    var folder = new Folder(plan.dir().resolve(name), original.folder.copy());
    Files.createDirectories(folder.data());
    original.pause();
    original.folder.remember();
    original.resume();
    folder.rollBack();
    int index = original.index;
    int seed = members.get(members.getFirst().equals(original) ? 1 : 0).index;
    List<String> command =
        trial
            ? commands.trial(index, folder.data())
            : commands.member(index, NodeCommands.TWIN, folder.data(), seed);
    NodeProcess twin = start(index, commands.target(name, NodeCommands.TWIN), folder, command);
    twins.add(twin);
    return twin;
  }

  private NodeProcess start(int index, Target target, Folder folder, List<String> command)
      throws IOException {
    Path log = plan.dir().resolve(target.name() + ".log");
    var node = new NodeProcess(index, target, folder, command, log, history);
    node.start();
    targets.add(target);
    return node;
  }

  long machines() {
    return members.stream().map(node -> commands.machine(node.index)).distinct().count();
  }

  List<NodeProcess> founders() {
    return members.stream().filter(node -> node.index < FOUNDERS).toList();
  }

  void remove(NodeProcess node) {
    members.remove(node);
    targets.remove(node.target);
  }

  @Override
  public synchronized void close() {
    created.forEach(NodeProcess::kill);
    twins.forEach(NodeProcess::kill);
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
