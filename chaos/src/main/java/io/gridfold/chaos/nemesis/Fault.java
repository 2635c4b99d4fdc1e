package io.gridfold.chaos.nemesis;

import java.io.IOException;
import java.util.Locale;

/** Every fault that the nemesis can play. Each begins on a whole cluster. */
public enum Fault {
  KILL,
  PAUSE,
  RESTART,
  GIVE_UP,
  KILL_ALL,
  KILL_TWO,
  LOSE_TWO,
  LOSE_ZONE,
  SECOND_FAULT,
  ISOLATE,
  MUTE,
  DEAFEN,
  BRIDGE,
  FLAP,
  EMPTY,
  ROLL_BACK,
  FLIP_BITS,
  LOSE_FILES,
  TEAR_FILES,
  SPOIL_RUNNING,
  WIPE_RUNNING,
  HARD_CASE,
  LATE_RESTART,
  EARLY_RESTART,
  FULL_DISKS,
  BRIMMING_DISK,
  JOIN,
  HAND_OVER,
  DRAIN,
  CANCEL_DRAIN,
  LOSS_AMID_DRAIN,
  UNMOUNTED,
  LOSE_FOUNDERS,
  COPY,
  CLONE;

  boolean isPossibleOn(LocalCluster cluster) {
    return switch (this) {
      case FULL_DISKS, BRIMMING_DISK -> cluster.plan.diskSize() != null;
      case LATE_RESTART, EARLY_RESTART -> cluster.members.size() == LocalCluster.FOUNDERS;
      case LOSE_TWO -> cluster.machines() >= 5;
      case LOSE_ZONE ->
          cluster.plan.zones()
              && cluster.members.stream()
                      .map(node -> cluster.commands.zone(node.index))
                      .distinct()
                      .count()
                  == 3;
      case JOIN -> cluster.canJoin();
      case DRAIN, HAND_OVER, CANCEL_DRAIN, LOSS_AMID_DRAIN -> cluster.machines() > 3;
      case LOSE_FOUNDERS ->
          cluster.plan.foundersTogether()
              && cluster.machines() >= 3
              && cluster.founders().size() == LocalCluster.FOUNDERS;
      default -> true;
    };
  }

  /** Leaves the network open and no node paused. The caller starts the nodes that are down. */
  void play(Stage stage) throws IOException {
    switch (this) {
      case KILL -> ProcessFaults.kill(stage, 0.2, 5);
      case GIVE_UP ->
          ProcessFaults.kill(
              stage, LocalCluster.GIVE_UP_SECONDS + 1, LocalCluster.GIVE_UP_SECONDS + 8);
      case PAUSE -> ProcessFaults.pause(stage);
      case RESTART -> ProcessFaults.restart(stage);
      case KILL_ALL -> ProcessFaults.killAll(stage);
      case KILL_TWO -> ProcessFaults.killTwo(stage);
      case LOSE_TWO -> JointFaults.loseTwo(stage);
      case LOSE_ZONE -> JointFaults.loseZone(stage);
      case SECOND_FAULT -> ProcessFaults.secondFault(stage);
      case JOIN -> ProcessFaults.join(stage);
      case DRAIN -> DrainFaults.drain(stage);
      case HAND_OVER -> DrainFaults.handOver(stage);
      case CANCEL_DRAIN -> DrainFaults.cancel(stage);
      case LOSS_AMID_DRAIN -> DrainFaults.loseAnother(stage);
      case UNMOUNTED -> IdentityFaults.unmounted(stage);
      case LOSE_FOUNDERS -> IdentityFaults.loseFounders(stage);
      case COPY -> IdentityFaults.twin(stage, true);
      case CLONE -> IdentityFaults.twin(stage, false);
      case ISOLATE -> NetworkFaults.cutOff(stage, true, true);
      case MUTE -> NetworkFaults.cutOff(stage, true, false);
      case DEAFEN -> NetworkFaults.cutOff(stage, false, true);
      case BRIDGE -> NetworkFaults.bridge(stage);
      case FLAP -> NetworkFaults.flap(stage);
      case EMPTY -> DiskFaults.empty(stage);
      case ROLL_BACK -> DiskFaults.rollBack(stage);
      case FLIP_BITS -> DiskFaults.damage(stage, Folder::flipBits);
      case LOSE_FILES -> DiskFaults.damage(stage, Folder::loseFiles);
      case TEAR_FILES -> DiskFaults.damage(stage, Folder::tearFiles);
      case SPOIL_RUNNING -> DiskFaults.spoilRunning(stage);
      case WIPE_RUNNING -> DiskFaults.wipeRunning(stage);
      case HARD_CASE -> DiskFaults.hardCase(stage);
      case LATE_RESTART -> PairFaults.lateRestart(stage);
      case EARLY_RESTART -> PairFaults.earlyRestart(stage);
      case FULL_DISKS -> DiskFaults.fillAll(stage);
      case BRIMMING_DISK -> DiskFaults.fillOneToTheBrim(stage);
    }
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
