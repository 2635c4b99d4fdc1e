package io.gridfold.control;

import io.gridfold.control.health.HeartbeatPoll;
import io.gridfold.control.health.Reach;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.cut.Losses;
import io.gridfold.ledger.map.ClusterMap;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.ledger.map.Tile;
import io.gridfold.tile.replica.Tiles;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a started node unready while another machine may have the last sound copy of what this one
 * should hold. A script that took it for whole would go on to empty that machine. The same holds
 * while its files have erased readings. The node serves meanwhile. Owned by the main loop.
 */
public final class FirstCheck {
  private record Answer(long incarnation, Set<Integer> lacking, boolean checked) {}

  private final Context context;
  private final Tiles tiles;
  private final Map<NodeId, Answer> answers = new HashMap<>();

  /** The other replicas of the tiles that it has yet to check, and that no two of those hold. */
  private final Set<NodeId> fellows = new TreeSet<>();

  private boolean passed;

  public FirstCheck(Context context, Tiles tiles) {
    this.context = context;
    this.tiles = tiles;
  }

  /** Looks again and again, until every replica has been sound once. */
  public void start() {
    List<Tile> unchecked = tiles.unchecked();
    fellows.clear();
    unchecked.stream().filter(this::isThin).map(Tile::replicas).forEach(fellows::addAll);
    fellows.remove(context.self());
    fellows.stream().filter(context.map()::isUp).forEach(this::ask);
    if (!unchecked.isEmpty()) {
      context
          .loop()
          .schedule(
              Math.min(Reach.latelyNanos(context), HeartbeatPoll.ANSWER_NANOS) / 2, this::start);
    }
  }

  /** Null if there is none. Ask only when the node is ready in every other way. */
  public @Nullable String obstacle() {
    if (tiles.unerased() instanceof String dataset) {
      return "this node serves, but its files still have erased readings of %s; if its disk is full, make room"
          .formatted(dataset);
    }
    // One that has clients leaves them only to a node that can take them.
    if (passed ? fellows.stream().anyMatch(this::hasChecked) : !fellows.isEmpty()) {
      return "this node serves, but is still checking files of which no two other machines have a copy";
    }
    if (!passed && awaitsWhatItLost()) {
      return "this node serves, but has lost readings that only a node which is down may have;"
          + " start that one on its folder, or accept the loss";
    }
    passed = true;
    return null;
  }

  private boolean awaitsWhatItLost() {
    var losses = new Losses(context.view());
    return losses.mayHaveHeld(context.self()) && !losses.absentNodes().isEmpty();
  }

  private boolean isThin(Tile tile) {
    ClusterMap map = context.map();
    List<NodeId> holders =
        tile.replicas().stream()
            .filter(
                node -> answerOf(node) instanceof Answer said && !said.lacking.contains(tile.id()))
            .toList();
    return !map.gaps().lacksReadings(tile.id()) && (holders.size() < 2 || !map.isSpread(holders));
  }

  private boolean hasChecked(NodeId fellow) {
    return answerOf(fellow) instanceof Answer said && said.checked;
  }

  /** What the node's running process has last said. */
  private @Nullable Answer answerOf(NodeId node) {
    return answers.get(node) instanceof Answer said
            && context.map().node(node) instanceof NodeInfo info
            && info.isUp()
            && info.incarnation() == said.incarnation
        ? said
        : null;
  }

  private void ask(NodeId fellow) {
    new HeartbeatPoll(context)
        .ask(
            fellow,
            beat -> {
              if (beat != null) {
                Set<Integer> lacking = Set.copyOf(beat.holdings().lacking());
                boolean checked =
                    beat.ready() && lacking.isEmpty() && beat.holdings().unchecked() == 0;
                answers.put(fellow, new Answer(beat.incarnation(), lacking, checked));
              }
            });
  }
}
