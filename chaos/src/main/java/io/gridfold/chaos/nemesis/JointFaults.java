package io.gridfold.chaos.nemesis;

import io.gridfold.chaos.history.Promise;
import io.gridfold.chaos.load.Status;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;

/** Several machines die at once, and the others must go on without them. */
final class JointFaults {
  private static final String LOSS = "gridfold accept-loss";

  private JointFaults() {}

  /** Both run members, and one the leader. */
  static void loseTwo(Stage stage) throws IOException {
    List<NodeProcess> followers = stage.inLedger("member");
    if (followers.size() < 4) {
      stage.note("skipped, as the ledger does not have five members");
      return;
    }
    NodeCommands commands = stage.cluster.commands;
    var machines =
        List.of(
            commands.machine(stage.leader().index), commands.machine(stage.anyOf(followers).index));
    lose(stage, node -> machines.contains(commands.machine(node.index)));
  }

  static void loseZone(Stage stage) throws IOException {
    String zone = stage.cluster.commands.zone(stage.victim().index);
    lose(stage, node -> stage.cluster.commands.zone(node.index).equals(zone));
  }

  /** Their disks go too, unless the status says that only they have some write. */
  private static void lose(Stage stage, Predicate<NodeProcess> isLost) throws IOException {
    List<NodeProcess> lost = stage.cluster.members.stream().filter(isLost).toList();
    List<NodeProcess> left = stage.cluster.members.stream().filter(isLost.negate()).toList();
    stage.oweService(List.of());
    stage.note("kill " + lost);
    lost.parallelStream().forEach(NodeProcess::kill);
    int copies =
        (int)
            left.stream()
                .map(node -> stage.cluster.commands.machine(node.index))
                .distinct()
                .limit(3)
                .count();
    Predicate<Status> isMended = status -> status.hasCopiesBesides(copies, Stage.names(lost));
    stage.expect(
        Promise.THE_CLUSTER_HEALS,
        copies + " copies without " + lost + ", or a named loss",
        left.getFirst(),
        isMended.or(status -> status.warns(LOSS)));
    if (stage.operator.status(left.getFirst().target).warns(LOSS)) {
      stage.note("some write is only on " + lost);
      stage.waitSeconds(5, 7);
      return;
    }
    stage.note(left + " must serve");
    stage.oweService(left);
    stage.waitSeconds(7, 9);
    if (copies == 3) {
      stage.note("empty the folders of " + lost);
      for (NodeProcess node : lost) {
        node.folder.empty();
      }
    }
  }
}
