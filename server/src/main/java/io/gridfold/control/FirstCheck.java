package io.gridfold.control;

import io.gridfold.control.ControlMessage.AskBeat;
import io.gridfold.control.ControlMessage.TellBeat;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.ClusterMap;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.Tile;
import io.gridfold.peer.Peers;
import io.gridfold.tile.Tiles;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Keeps a started node unready while a tile that it has yet to check or mend runs on only one other
 * machine. A script that took it for whole would go on to that machine, which may have the last
 * sound copy. The node serves meanwhile. It waits only while such a fellow can take its clients, so
 * of two that are both checking, the one that started first is ready. Owned by the main loop.
 */
public final class FirstCheck {
  private final Context context;
  private final Tiles tiles;
  private final Map<NodeId, Heartbeat> answers = new HashMap<>();
  private Set<NodeId> fellows = Set.of();

  public FirstCheck(Context context, Tiles tiles) {
    this.context = context;
    this.tiles = tiles;
  }

  /** Looks again and again, until every replica has been sound once. */
  public void start() {
    List<Tile> unchecked = tiles.unchecked();
    fellows = lastOtherHolders(unchecked);
    answers.keySet().retainAll(fellows);
    fellows.forEach(this::ask);
    if (!unchecked.isEmpty()) {
      context.loop().schedule(Reach.latelyNanos(context) / 2, this::start);
    }
  }

  public boolean holdsBack() {
    var caughtUp = answers.values().stream().filter(Heartbeat::ready).toList();
    return answers.isEmpty()
        ? !fellows.isEmpty()
        : !caughtUp.isEmpty() && caughtUp.stream().noneMatch(this::mayWaitForThisNode);
  }

  private boolean mayWaitForThisNode(Heartbeat fellow) {
    int order = Long.compare(fellow.incarnation(), context.view().incarnation());
    return (fellow.holdings().unchecked() > 0 || !fellow.holdings().lacking().isEmpty())
        && (order != 0 ? order : fellow.node().compareTo(context.self())) > 0;
  }

  private Set<NodeId> lastOtherHolders(List<Tile> unchecked) {
    ClusterMap map = context.map();
    var holders = new TreeSet<NodeId>();
    unchecked.stream()
        .filter(tile -> !map.gaps().lacksReadings(tile.id()))
        .map(Tile::replicas)
        .distinct()
        .map(all -> NodeLists.without(all, context.self()).stream().filter(map::isUp).toList())
        .filter(others -> others.size() < 2 || !map.isSpread(others))
        .forEach(holders::addAll);
    return holders;
  }

  private void ask(NodeId fellow) {
    context
        .peers()
        .call(
            fellow,
            AskBeat::new,
            TellBeat.class,
            StopCheck.ANSWER_NANOS,
            Peers.GiveUp.AT_TIMEOUT,
            answer -> {
              if (answer != null && fellows.contains(fellow)) {
                answers.put(fellow, answer.beat());
              }
            });
  }
}
