package io.gridfold.control.placement;

import io.gridfold.control.health.LastHeartbeats;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.ClusterMap;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.ledger.map.Tile;
import java.util.List;
import java.util.NavigableMap;
import java.util.SequencedCollection;
import java.util.TreeMap;
import java.util.function.IntConsumer;

/**
 * Chooses the tiles for each turn of one policy, so that a turn's cost does not grow with history.
 * They are those that something is happening to, some of those on nodes that must lose tiles, and
 * the next of a round through all. The round finds the rest, such as tiles that a new zone could
 * spread better.
 */
public final class Agenda {
  private static final int TILES_A_TURN = 1_000;

  private final Context context;
  private final LastHeartbeats heartbeats;
  private int nextInRound;

  public Agenda(Context context, LastHeartbeats heartbeats) {
    this.context = context;
    this.heartbeats = heartbeats;
  }

  /** By id, the tiles that are unsettled, written, read, held back, or missing on some node. */
  static NavigableMap<Integer, Tile> active(Context context, LastHeartbeats heartbeats) {
    ClusterMap map = context.map();
    var tiles = new TreeMap<Integer, Tile>();
    map.tiles().unsettled().forEach(tile -> tiles.put(tile.id(), tile));
    IntConsumer add = id -> tiles.computeIfAbsent(id, map::tile);
    context.cuts().latelyTouched().forEach(add);
    map.gaps().holds().forEach(hold -> add.accept(hold.tile()));
    heartbeats.forEachActiveTile(add);
    return tiles;
  }

  /** Oldest first. */
  public SequencedCollection<Tile> next() {
    ClusterMap map = context.map();
    NavigableMap<Integer, Tile> tiles = active(context, heartbeats);
    List<Tile> round = map.tiles().from(nextInRound).limit(TILES_A_TURN).toList();
    nextInRound = round.size() < TILES_A_TURN ? 0 : round.getLast().id() + 1;
    round.forEach(tile -> tiles.put(tile.id(), tile));
    someOn(map, map.nodes().stream().filter(NodeInfo::isLeaving).map(NodeInfo::id).toList())
        .forEach(tile -> tiles.put(tile.id(), tile));
    return tiles.sequencedValues();
  }

  /** A turn's worth of the tiles of these nodes. */
  public static List<Tile> someOn(ClusterMap map, List<NodeId> nodes) {
    return map.tiles().on(nodes).limit(TILES_A_TURN).toList();
  }
}
