package io.gridfold.chaos.nemesis;

import io.gridfold.chaos.history.Event;
import io.gridfold.chaos.history.Event.Owed;
import io.gridfold.chaos.history.History;
import io.gridfold.chaos.history.Promise;
import io.gridfold.chaos.load.Operator;
import io.gridfold.chaos.load.Pause;
import io.gridfold.chaos.load.Status;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;

/**
 * What a fault is played on: it picks victims, tells the record what the nodes owe meanwhile, and
 * waits for the cluster to heal. Owned by the nemesis's thread.
 */
final class Stage {
  static final Duration HEAL_LIMIT = Duration.ofMinutes(2);

  private record Owing(List<String> nodes, long fromMicros, String fault) {}

  final LocalCluster cluster;
  final Operator operator;
  final History history;
  private final PrintWriter out;
  private final Map<Owed, Owing> duties = new EnumMap<>(Owed.class);
  private String scene = "start";

  /** New for each fault, so that one fault's draws do not shift the next one's. */
  SplittableRandom random = new SplittableRandom(0);

  Stage(LocalCluster cluster, Operator operator, PrintWriter out) {
    this.cluster = cluster;
    this.operator = operator;
    this.out = out;
    history = operator.history();
  }

  void begin(String name, SplittableRandom draws) {
    scene = name;
    random = draws;
  }

  void note(String text) {
    long micros = history.nowMicros();
    history.add(new Event.Fault(micros, scene + ": " + text));
    out.printf(
        "%6.1f s  %s  %s: %s%n", micros / 1e6, Instant.ofEpochMilli(history.nowMs()), scene, text);
    out.flush();
  }

  void waitSeconds(double least, double most) {
    Pause.millis((long) (1_000 * random.nextDouble(least, most)));
  }

  List<NodeProcess> allBut(NodeProcess... victims) {
    List<NodeProcess> others = new ArrayList<>(cluster.members);
    others.removeAll(List.of(victims));
    return others;
  }

  NodeProcess anyOf(List<NodeProcess> nodes) {
    return nodes.get(random.nextInt(nodes.size()));
  }

  /** The ledger's leader half of the time, since that is where a fault hurts most. */
  NodeProcess victim() {
    NodeProcess any = anyOf(cluster.members);
    return random.nextBoolean() ? leader() : any;
  }

  NodeProcess leader() {
    return inLedger("leader").stream().findFirst().orElse(cluster.members.getFirst());
  }

  List<NodeProcess> inLedger(String role) {
    List<String> names = status().named("ledger", role);
    return cluster.members.stream().filter(node -> names.contains(node.toString())).toList();
  }

  Status status() {
    return operator.status(cluster.members.getFirst().target);
  }

  /** Waits until this node's status passes the test, and records it if that never happens. */
  void expect(Promise promise, String what, NodeProcess asked, Predicate<Status> test) {
    if (!Pause.until(HEAL_LIMIT, () -> test.test(operator.status(asked.target)))) {
      history.incident(
          promise, scene + ": expected " + what + "; " + operator.status(asked.target).troubles());
    }
  }

  /** From now on exactly these nodes owe this, whoever owed it before. */
  void owe(Owed owed, List<NodeProcess> nodes) {
    long nowMicros = history.nowMicros();
    Owing ended = duties.remove(owed);
    if (ended != null) {
      history.add(new Event.Duty(owed, ended.nodes, ended.fromMicros, nowMicros, ended.fault));
    }
    if (!nodes.isEmpty()) {
      duties.put(owed, new Owing(names(nodes), nowMicros, scene));
    }
  }

  void oweService(List<NodeProcess> nodes) {
    owe(Owed.ANSWER_QUERIES, nodes);
    owe(Owed.TAKE_WRITES, nodes);
  }

  void isolate(NodeProcess node, boolean outward, boolean inward) {
    for (NodeProcess other : allBut(node)) {
      if (outward) {
        cluster.links.block(node.index, other.index);
      }
      if (inward) {
        cluster.links.block(other.index, node.index);
      }
    }
  }

  void reconnect() {
    boolean drop = random.nextBoolean();
    owe(Owed.REFUSE_ALL, List.of());
    note(drop ? "heal the network, dropping what it held" : "heal the network");
    cluster.links.heal(drop);
  }

  /** Starts every node that is down, and says whether the cluster became whole in time. */
  boolean heal() throws IOException {
    long startMicros = history.nowMicros();
    for (NodeProcess node : cluster.members) {
      if (node.died()) {
        oweService(List.of());
      }
      node.start();
    }
    boolean ended =
        Pause.until(
            HEAL_LIMIT, () -> cluster.members.stream().anyMatch(NodeProcess::died) || isWhole());
    if (!ended || !Pause.until(Duration.ofSeconds(10), this::isWhole)) {
      note("NOT HEALED");
      List<NodeProcess> unready =
          cluster.members.stream().filter(node -> !operator.api().isReady(node.target)).toList();
      history.incident(
          Promise.THE_CLUSTER_HEALS,
          "after " + scene + ", " + unready + " not ready; " + status().troubles());
      return false;
    }
    long nowMicros = history.nowMicros();
    history.add(new Event.Healed(nowMicros, scene, nowMicros - startMicros));
    note("whole");
    return true;
  }

  private boolean isWhole() {
    return cluster.members.stream().allMatch(node -> operator.api().isReady(node.target))
        && status().isWhole(names(cluster.members));
  }

  static List<String> names(List<NodeProcess> nodes) {
    return nodes.stream().map(NodeProcess::toString).toList();
  }
}
