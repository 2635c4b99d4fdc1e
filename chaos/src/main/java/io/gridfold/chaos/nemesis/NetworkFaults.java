package io.gridfold.chaos.nemesis;

import io.gridfold.chaos.history.Event.Owed;
import java.util.List;

/** Partitions. Clients still reach every node. */
final class NetworkFaults {
  private NetworkFaults() {}

  /** Either direction alone is enough to deny a node the round trip that proves it fresh. */
  static void cutOff(Stage stage, boolean outward, boolean inward) {
    NodeProcess victim = stage.victim();
    stage.oweService(stage.allBut(victim));
    stage.note("cut off " + victim);
    stage.isolate(victim, outward, inward);
    stage.owe(Owed.REFUSE_ALL, List.of(victim));
    stage.waitSeconds(7, LocalCluster.GIVE_UP_SECONDS + 3);
    stage.reconnect();
  }

  /** Two nodes lose each other, and everyone else still reaches both. */
  static void bridge(Stage stage) {
    NodeProcess one = stage.victim();
    NodeProcess other = stage.anyOf(stage.allBut(one));
    stage.oweService(stage.allBut(one, other));
    stage.note("cut " + one + " from " + other);
    stage.cluster.links.block(one.index, other.index);
    stage.cluster.links.block(other.index, one.index);
    stage.waitSeconds(4, LocalCluster.GIVE_UP_SECONDS + 3);
    stage.reconnect();
  }

  /** Random directions come and go faster than the cluster can settle. */
  static void flap(Stage stage) {
    stage.oweService(List.of());
    for (int round = 0; round < 8; round++) {
      for (NodeProcess from : stage.cluster.members) {
        for (NodeProcess to : stage.allBut(from)) {
          if (stage.random.nextInt(3) == 0) {
            stage.cluster.links.block(from.index, to.index);
          }
        }
      }
      stage.waitSeconds(0.2, 1.5);
      stage.reconnect();
    }
  }
}
