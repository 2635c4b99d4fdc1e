package io.gridfold.chaos.nemesis;

import io.gridfold.chaos.history.Promise;
import io.gridfold.chaos.load.Pause;
import java.io.IOException;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Nodes that leave, and what can go wrong meanwhile. */
final class DrainFaults {
  private static final String LEDGER_CHANGE = "changing the ledger to voters";

  private DrainFaults() {}

  static void drain(Stage stage) throws IOException {
    NodeProcess leaver = stage.victim();
    beginDrain(stage, leaver);
    if (stage.random.nextBoolean()) {
      stage.waitSeconds(0, 2);
      ProcessFaults.disturb(stage, stage.anyOf(stage.cluster.members));
    }
    endDrain(stage, leaver);
  }

  /** Drains a ledger member, and kills the leader as it logs one of the swap's four steps. */
  static void handOver(Stage stage) throws IOException {
    NodeProcess leader = stage.leader();
    NodeProcess leaver =
        stage.inLedger("member").stream().findFirst().orElse(stage.allBut(leader).getFirst());
    int step = stage.random.nextInt(1, 5);
    long awaited = leader.logged(LEDGER_CHANGE) + step;
    beginDrain(stage, leaver);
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
    endDrain(stage, leaver);
  }

  /** The drain may have ended by then, and the node must come back all the same. */
  static void cancel(Stage stage) {
    NodeProcess leaver = stage.victim();
    NodeProcess asked = stage.anyOf(stage.allBut(leaver));
    stage.oweService(stage.allBut(leaver));
    insist(stage, "drain " + leaver, () -> stage.operator.drain(asked.target, leaver.toString()));
    stage.waitSeconds(0, 3);
    cancel(stage, leaver, asked);
  }

  /**
   * Another node is destroyed amid a drain. Of four, the leaver must then hold the third copies.
   */
  static void loseAnother(Stage stage) throws IOException {
    NodeProcess lost = stage.victim();
    NodeProcess leaver = stage.anyOf(stage.allBut(lost));
    NodeProcess asked = stage.anyOf(stage.allBut(lost, leaver));
    stage.oweService(stage.allBut(lost, leaver));
    insist(stage, "drain " + leaver, () -> stage.operator.drain(asked.target, leaver.toString()));
    stage.waitSeconds(0, 0.3);
    stage.note("destroy " + lost);
    lost.kill();
    lost.folder.empty();
    stage.expect(
        Promise.THE_CLUSTER_HEALS,
        "three copies without " + lost,
        asked,
        status -> status.hasCopiesBesides(3, List.of(lost.toString())));
    cancel(stage, leaver, asked);
  }

  private static void cancel(Stage stage, NodeProcess leaver, NodeProcess asked) {
    insist(
        stage,
        "cancel the drain of " + leaver,
        () -> stage.operator.cancelDrain(asked.target, leaver.toString()));
  }

  private static void insist(Stage stage, String what, BooleanSupplier request) {
    stage.note(what);
    if (!Pause.until(Stage.HEAL_LIMIT, request)) {
      stage.history.incident(Promise.THE_CLUSTER_HEALS, "could not " + what);
    }
  }

  private static void beginDrain(Stage stage, NodeProcess leaver) {
    stage.oweService(stage.allBut(leaver));
    stage.cluster.remove(leaver);
    insist(
        stage,
        "drain " + leaver,
        () -> stage.operator.drain(stage.cluster.members.getLast().target, leaver.toString()));
  }

  private static void endDrain(Stage stage, NodeProcess leaver) throws IOException {
    String name = leaver.toString();
    if (!Pause.until(
        Stage.HEAL_LIMIT, () -> stage.status().named("health", "drained").contains(name))) {
      stage.history.incident(
          Promise.THE_CLUSTER_HEALS, name + " was never drained: " + stage.status().troubles());
    }
    stage.note("remove " + leaver + " and its data");
    leaver.kill();
    leaver.folder.empty();
  }
}
