package io.gridfold.chaos.nemesis;

import io.gridfold.chaos.history.Call;
import io.gridfold.chaos.history.Event.Owed;
import io.gridfold.chaos.history.Promise;
import io.gridfold.chaos.load.Pause;
import java.io.IOException;
import java.util.List;

/** An operator's mistakes that could make two clusters of one, or give two processes one name. */
final class IdentityFaults {
  private IdentityFaults() {}

  /** Every node starts before its volume is mounted, and later again on its real folder. */
  static void unmounted(Stage stage) throws IOException {
    stage.oweService(List.of());
    stage.note("kill all, and start them on empty folders");
    stage.cluster.members.forEach(NodeProcess::kill);
    for (NodeProcess node : stage.cluster.members) {
      node.folder.setAside();
      node.start();
    }
    holdToWaiting(stage, Owed.WAIT_TO_JOIN, stage.allBut());
    stage.note("give them their folders back");
    for (NodeProcess node : stage.cluster.members) {
      node.kill();
      node.folder.rollBack();
    }
  }

  /**
   * The machine of all the founders is destroyed. Its replacement first runs the same commands
   * where the cluster does not reach it, as after being forgotten. Then it is given a seed, and is
   * asked to found a cluster until it has joined.
   */
  static void loseFounders(Stage stage) throws IOException {
    List<NodeProcess> founders = stage.cluster.founders();
    List<NodeProcess> others = stage.allBut(founders.toArray(NodeProcess[]::new));
    NodeProcess seed = others.getFirst();
    stage.expect(
        Promise.THE_CLUSTER_HEALS,
        "two copies off the founders' machine",
        seed,
        status -> status.hasCopiesBesides(2, Stage.names(founders)));
    stage.oweService(others);
    stage.note("destroy " + founders);
    founders.parallelStream().forEach(NodeProcess::kill);
    for (NodeProcess founder : founders) {
      founder.folder.empty();
      for (NodeProcess other : others) {
        stage.cluster.links.block(founder.index, other.index);
        stage.cluster.links.block(other.index, founder.index);
      }
      founder.start();
    }
    holdToWaiting(stage, Owed.WAIT_TO_JOIN, founders);
    founders.forEach(NodeProcess::kill);
    stage.reconnect();
    stage.note("start them with " + seed + " as their seed");
    for (NodeProcess founder : founders) {
      founder.start(stage.cluster.commands.seed(founder.index, seed.index));
    }
    var api = stage.operator.api();
    var _ =
        Pause.until(
            Stage.HEAL_LIMIT,
            () -> {
              if (api.bootstrap(founders.getFirst().target)) {
                stage.history.incident(Promise.ONE_CLUSTER_ANSWERS, "a second bootstrap succeeded");
              }
              return api.isReady(founders.getFirst().target);
            });
  }

  /**
   * A second process runs on a copy of a node's folder. The node itself owes service throughout.
   */
  static void twin(Stage stage, boolean trial) throws IOException {
    NodeProcess original = stage.victim();
    stage.oweService(stage.allBut(original));
    stage.note("copy the folder of " + original + ", and start a second process on it");
    NodeProcess twin = stage.cluster.twin(original, trial);
    stage.oweService(stage.allBut());
    holdToWaiting(stage, Owed.WAIT_FOR_NAME, List.of(twin));
    if (!trial) {
      stage.expect(
          Promise.ONE_PROCESS_HAS_A_NAME,
          "a warning of the clone",
          stage.anyOf(stage.cluster.members),
          status -> status.warns("Two processes are named " + original));
    }
    stage.note("remove " + twin);
    stage.cluster.remove(twin);
    twin.kill();
    twin.folder.empty();
  }

  /** A process that does not listen refuses too, but that would prove nothing. */
  private static void holdToWaiting(Stage stage, Owed owed, List<NodeProcess> nodes) {
    stage.owe(owed, nodes);
    for (NodeProcess node : nodes) {
      if (!Pause.until(
          Stage.HEAL_LIMIT,
          () -> stage.operator.api().status(node.target).call().status() != Call.NO_REPLY)) {
        stage.history.incident(Promise.THE_RUN_PROVES_SOMETHING, node + " never listened");
      }
    }
    stage.waitSeconds(10, 14);
    stage.owe(owed, List.of());
  }
}
