package io.gridfold.chaos.nemesis;

import io.gridfold.chaos.history.Event.Owed;
import io.gridfold.chaos.load.Pause;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** One node of three is away, and another restarts with a sound, an old or an empty disk. */
final class PairFaults {
  private static final Duration GONE_AT_MOST = Duration.ofMinutes(1);
  private static final Duration SERVE_AGAIN = Duration.ofSeconds(30);

  private PairFaults() {}

  /** The restart comes once the status shows a ledger of two, or after a minute if it does not. */
  static void lateRestart(Stage stage) throws IOException {
    NodeProcess absent = stage.victim();
    List<NodeProcess> pair = stage.allBut(absent);
    NodeProcess second = stage.anyOf(pair);
    stage.oweService(stage.allBut(second));
    DiskFaults.remember(stage, second);
    stage.waitSeconds(1, 2);
    stage.oweService(pair);
    boolean runsOn = stage.random.nextBoolean();
    if (runsOn) {
      stage.note("cut off " + absent);
      stage.isolate(absent, true, true);
      stage.owe(Owed.REFUSE_ALL, List.of(absent));
    } else {
      stage.note("kill " + absent);
      absent.kill();
    }
    var _ =
        Pause.until(
            GONE_AT_MOST, () -> stage.operator.status(second.target).warns("only two members"));
    stage.waitSeconds(0, 2);
    restart(stage, second);
    holdToServing(stage, pair);
    if (runsOn) {
      stage.reconnect();
    }
  }

  /**
   * The restart comes at once. Unless its voucher proves its disk, nobody may answer, however long
   * the first stays away.
   */
  static void earlyRestart(Stage stage) throws IOException {
    NodeProcess absent = stage.victim();
    NodeProcess second = stage.anyOf(stage.allBut(absent));
    stage.oweService(stage.allBut(second));
    DiskFaults.remember(stage, second);
    stage.waitSeconds(1, 2);
    stage.oweService(List.of());
    stage.note("kill " + absent);
    absent.kill();
    if (restart(stage, second)) {
      holdToServing(stage, stage.allBut(absent));
      return;
    }
    stage.owe(Owed.REFUSE_ALL, stage.allBut(absent));
    stage.waitSeconds(LocalCluster.GIVE_UP_SECONDS + 5, LocalCluster.GIVE_UP_SECONDS + 8);
    stage.owe(Owed.REFUSE_ALL, List.of());
  }

  private static void holdToServing(Stage stage, List<NodeProcess> pair) {
    var _ =
        Pause.until(
            SERVE_AGAIN,
            () -> pair.stream().allMatch(node -> stage.operator.api().isReady(node.target)));
    stage.note(pair + " must serve again");
    stage.oweService(pair);
    stage.waitSeconds(7, 9);
  }

  /** Says whether it has kept both its disk and its voucher. */
  private static boolean restart(Stage stage, NodeProcess node) throws IOException {
    stage.oweService(List.of());
    boolean rebooted = ProcessFaults.killOrReboot(stage, node);
    int disk = stage.random.nextInt(3);
    if (disk == 1) {
      node.folder.rollBack();
    } else if (disk == 2) {
      node.folder.empty();
    }
    stage.note(
        "restart "
            + node
            + " with "
            + List.of("its own", "an old", "an empty").get(disk)
            + " disk");
    node.start();
    return disk == 0 && !rebooted;
  }
}
