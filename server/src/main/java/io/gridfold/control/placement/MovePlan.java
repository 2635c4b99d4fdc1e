package io.gridfold.control.placement;

import static io.gridfold.control.placement.NodeLists.with;

import io.gridfold.control.placement.Placement.Measure;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.ledger.map.Tile;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One pass over the tiles: the copies that it starts, and the load that they will bring. */
public final class MovePlan {
  /** Below this many cores, a tile is placed by its size. */
  public static final double WARM_CORES = Placement.CORES_PER_TILE / 5;

  /** The same for a tile that is only read. One query on a cold disk must not get it copied. */
  private static final double WARM_READ_CORES = 10 * WARM_CORES;

  private static final int INCOMING_PER_NODE = 6;

  public final Draft draft;
  public final Placement placement;
  public final int copies;
  public final int bestSpread;

  /** The spread that tiles can have once the nodes that stay are all up and have room. */
  private final int lastingSpread;

  private final List<NodeId> nodes;
  private final int mostMachines;
  private final Map<NodeId, Integer> incoming = new HashMap<>();

  public MovePlan(Draft draft, Placement placement) {
    this.draft = draft;
    this.placement = placement;
    copies = Placement.copies(draft.map);
    var fit = draft.map.nodes().stream().filter(placement::isFit).map(NodeInfo::id).toList();
    bestSpread = placement.spread(fit);
    nodes = draft.map.nodes().stream().map(NodeInfo::id).toList();
    lastingSpread = placement.spread(nodes);
    mostMachines = Math.min(placement.machines(fit), Placement.COPIES);
    draft
        .map
        .tiles()
        .unsettled()
        .forEach(tile -> tile.incoming().forEach(node -> incoming.merge(node, 1, Integer::sum)));
  }

  public Measure measure(Tile tile) {
    boolean written = placement.activity(tile).rowsPerSecond() >= 1;
    return placement.heat(tile) > (written ? WARM_CORES : WARM_READ_CORES)
        ? Measure.HEAT
        : Measure.ROWS;
  }

  /**
   * The best node to stand beside these replicas of the tile, if it can take a copy now. A node
   * that is busy with other copies is waited for, if no other would spread the tile as well.
   *
   * @param reserves see {@link Placement#hasRoomFor}
   */
  public @Nullable NodeId candidate(Tile tile, List<NodeId> beside, int reserves) {
    Predicate<NodeId> lacksIt =
        other -> !tile.isHeldBy(other) && placement.hasRoomFor(other, tile, reserves);
    NodeId best = placement.next(beside, lacksIt, measure(tile));
    NodeId node =
        best == null || hasTurn(best)
            ? best
            : placement.next(beside, lacksIt.and(this::hasTurn), measure(tile));
    return best == null
            || node == null
            || placement.spread(with(beside, node)) < placement.spread(with(beside, best))
            || placement.machines(with(beside, node))
                < Math.min(mostMachines, placement.machines(beside) + 1)
        ? null
        : node;
  }

  /**
   * Whether a node that stays would spread these replicas further, even if it is away just now. One
   * that has no room for the tile counts for its machine, but not for its zone, even if incoming.
   */
  public boolean couldSpreadFurther(Tile tile, List<NodeId> replicas) {
    int spread = placement.spread(replicas);
    if (spread >= lastingSpread) {
      return false;
    }
    Predicate<NodeId> canHold =
        node ->
            tile.replicas().contains(node)
                || placement.hasRoomFor(node, tile, Placement.RESERVES_AFTER_REPAIR);
    return placement.machines(replicas) < Math.min(placement.machines(nodes), Placement.COPIES)
        || spread < placement.spread(nodes.stream().filter(canHold).toList());
  }

  private boolean hasTurn(NodeId node) {
    return incoming.getOrDefault(node, 0) < INCOMING_PER_NODE;
  }

  public void addIncoming(Tile tile, List<NodeId> nodes) {
    draft.place(
        tile, tile.replicas(), Stream.concat(tile.incoming().stream(), nodes.stream()).toList());
    for (NodeId node : nodes) {
      incoming.merge(node, 1, Integer::sum);
      placement.addIncoming(node, tile);
    }
  }
}
