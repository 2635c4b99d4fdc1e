package io.gridfold.chaos.nemesis;

import java.io.IOException;
import java.util.List;

/** Nodes that die, freeze and arrive. */
final class ProcessFaults {
  private ProcessFaults() {}

  static NodeProcess killOne(Stage stage) throws IOException {
    NodeProcess victim = stage.victim();
    stage.oweService(stage.allBut(victim));
    stage.note("kill " + victim);
    killOrReboot(stage, victim);
    return victim;
  }

  /** Kills the node, and half of the time erases its voucher. Says whether it did. */
  static boolean killOrReboot(Stage stage, NodeProcess node) throws IOException {
    node.kill();
    boolean reboots = stage.random.nextBoolean();
    if (reboots) {
      stage.note("reboot " + node);
      node.folder.eraseVoucher();
    }
    return reboots;
  }

  static void kill(Stage stage, double leastSeconds, double mostSeconds) throws IOException {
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
      killOrReboot(stage, node);
      stage.waitSeconds(0, 1.5);
      node.start();
    }
  }

  static void killTwo(Stage stage) throws IOException {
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

  static void disturb(Stage stage, NodeProcess node) throws IOException {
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
        killOrReboot(stage, node);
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
}
