package io.gridfold.chaos.nemesis;

import io.gridfold.chaos.history.Promise;
import io.gridfold.chaos.load.Pause;
import java.io.IOException;
import java.util.List;

/** Nodes that die, freeze, arrive and leave. */
final class ProcessFaults {
  private static final String LEDGER_CHANGE = "changing the ledger to voters";

  private ProcessFaults() {}

  static NodeProcess killOne(Stage stage) {
    NodeProcess victim = stage.victim();
    stage.oweService(stage.allBut(victim));
    stage.note("kill " + victim);
    victim.kill();
    return victim;
  }

  static void kill(Stage stage, double leastSeconds, double mostSeconds) {
    killOne(stage);
    stage.waitSeconds(leastSeconds, mostSeconds);
  }

  static void pause(Stage stage) throws IOException {
    NodeProcess victim = stage.victim();
    stage.oweService(stage.allBut(victim));
    freeze(stage, victim, LocalCluster.GIVE_UP_SECONDS + 4);
  }

  private static void freeze(Stage stage, NodeProcess node, double mostSeconds) throws IOException {
    stage.note("pause " + node);
    node.pause();
    stage.waitSeconds(0.2, mostSeconds);
    stage.note("resume " + node);
    node.resume();
  }

  static void restart(Stage stage) {
    NodeProcess victim = stage.victim();
    stage.oweService(stage.allBut(victim));
    stage.note("terminate " + victim);
    victim.terminate();
  }

  /** They die together and return one by one. */
  static void killAll(Stage stage) throws IOException {
    stage.oweService(List.of());
    stage.note("kill all");
    stage.cluster.members.parallelStream().forEach(NodeProcess::kill);
    for (NodeProcess node : stage.cluster.members) {
      stage.waitSeconds(0, 1.5);
      node.start();
    }
  }

  static void killTwo(Stage stage) {
    NodeProcess first = killOne(stage);
    stage.waitSeconds(0, 3);
    NodeProcess second = stage.anyOf(stage.allBut(first));
    stage.oweService(List.of());
    stage.note("kill " + second);
    second.kill();
    stage.waitSeconds(1, 5);
  }

  /** A node returns, perhaps with no data, and it or another fails while it catches up. */
  static void secondFault(Stage stage) throws IOException {
    NodeProcess first = killOne(stage);
    if (stage.random.nextBoolean()) {
      stage.note("empty the folder of " + first);
      first.folder.empty();
    }
    stage.waitSeconds(0, 4);
    stage.note("start " + first);
    first.start();
    stage.waitSeconds(0.8, 3);
    disturb(stage, stage.anyOf(stage.cluster.members));
  }

  private static void disturb(Stage stage, NodeProcess node) throws IOException {
    stage.oweService(List.of());
    switch (stage.random.nextInt(3)) {
      case 0 -> freeze(stage, node, 5);
      case 1 -> {
        stage.note("isolate " + node);
        stage.isolate(node, true, true);
        stage.waitSeconds(1, 5);
        stage.reconnect();
      }
      default -> {
        stage.note("kill " + node);
        node.kill();
        stage.waitSeconds(0, 3);
        node.start();
      }
    }
  }

  static void join(Stage stage) throws IOException {
    stage.oweService(stage.allBut());
    stage.note("join " + stage.cluster.join());
    if (stage.random.nextBoolean()) {
      stage.waitSeconds(2, 6);
      disturb(stage, stage.anyOf(stage.cluster.members));
    }
  }

  static void drain(Stage stage) throws IOException {
    NodeProcess leaver = stage.victim();
    boolean begun = beginDrain(stage, leaver);
    if (stage.random.nextBoolean()) {
      stage.waitSeconds(0, 2);
      disturb(stage, stage.anyOf(stage.cluster.members));
    }
    endDrain(stage, leaver, begun);
  }

  /** Drains a ledger member, and kills the leader as it logs one of the swap's four steps. */
  static void handOver(Stage stage) throws IOException {
    NodeProcess leader = stage.leader();
    NodeProcess leaver =
        stage.inLedger("member").stream().findFirst().orElse(stage.allBut(leader).getFirst());
    int step = stage.random.nextInt(1, 5);
    long awaited = leader.logged(LEDGER_CHANGE) + step;
    boolean begun = beginDrain(stage, leaver);
    stage.oweService(stage.allBut(leader));
    // The steps are about a millisecond apart, so this does not sleep.
    long endMicros = stage.history.nowMicros() + 5_000_000;
    while (leader.logged(LEDGER_CHANGE) < awaited && stage.history.nowMicros() < endMicros) {
      Thread.onSpinWait();
    }
    leader.kill();
    stage.note(
        "killed " + leader + " after step " + (leader.logged(LEDGER_CHANGE) - awaited + step));
    stage.waitSeconds(6, 12);
    leader.start();
    endDrain(stage, leaver, begun);
  }

  private static boolean beginDrain(Stage stage, NodeProcess leaver) {
    stage.oweService(stage.allBut(leaver));
    stage.note("drain " + leaver);
    stage.cluster.remove(leaver);
    return Pause.until(
        Stage.HEAL_LIMIT,
        () -> stage.operator.drain(stage.cluster.members.getLast().target, leaver.toString()));
  }

  private static void endDrain(Stage stage, NodeProcess leaver, boolean begun) throws IOException {
    String name = leaver.toString();
    if (!begun
        || !Pause.until(
            Stage.HEAL_LIMIT, () -> stage.status().named("health", "drained").contains(name))) {
      stage.history.incident(
          Promise.THE_CLUSTER_HEALS, name + " was never drained: " + stage.status().troubles());
    }
    stage.note("remove " + leaver + " and its data");
    leaver.kill();
    leaver.folder.empty();
  }
}
