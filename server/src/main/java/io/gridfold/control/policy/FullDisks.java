package io.gridfold.control.policy;

import static io.gridfold.control.placement.NodeLists.with;
import static io.gridfold.control.placement.NodeLists.without;

import io.gridfold.control.health.LastHeartbeats;
import io.gridfold.control.placement.Draft;
import io.gridfold.control.placement.Placement;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.ledger.map.Tile;
import io.gridfold.ledger.map.Voters;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves the tiles that are being written off disks that are nearly full. Where one has nowhere to
 * go, it goes on with the replicas that have room. Writes are refused once those are no majority,
 * or, given three zones, only one of those can store them. It lives for one plan.
 */
final class FullDisks {
  private static final String ONE_ZONE =
      "a write must be stored in two zones, and only one has nodes that are up; start another zone's, or drain the nodes of a zone that is lost for good";

  private final Context context;
  private final LastHeartbeats heartbeats;
  private final Draft draft;
  private final Set<NodeId> full;

  FullDisks(Context context, LastHeartbeats heartbeats, Draft draft) {
    this.context = context;
    this.heartbeats = heartbeats;
    this.draft = draft;
    full =
        draft.map.nodes().stream()
            .filter(NodeInfo::isUp)
            .map(NodeInfo::id)
            .filter(heartbeats::isFull)
            .collect(Collectors.toSet());
  }

  /** Starts and ends the moves, and says why writes must be refused, if they must. */
  String relieve(List<Tile> written) {
    if (full.isEmpty()) {
      var working =
          draft.map.nodes().stream().filter(NodeInfo::takesWork).map(NodeInfo::id).toList();
      return draft.map.outlivesAZone(working) ? "" : ONE_ZONE;
    }
    var placement = Placement.withTiles(context, heartbeats);
    var needed = new TreeSet<>(neededForStreams(placement));
    for (Tile tile : written) {
      List<NodeId> stuck = tile.replicas().stream().filter(full::contains).toList();
      if (tile.isPlanned() && isBetterPlannedAgain(tile, placement)) {
        draft.map.plannedTiles().stream()
            .filter(other -> other.shape().layer() == tile.shape().layer())
            .map(Tile::id)
            .filter(id -> !draft.removedTiles.contains(id))
            .forEach(draft.removedTiles::add);
        continue;
      }
      // Any other plan's tiles move once they serve.
      if (!stuck.isEmpty() && !tile.isPlanned()) {
        move(tile, stuck, placement);
      }
      if (!stuck.isEmpty() && !canDoWithoutFull(tile.replicas())) {
        needed.addAll(stuck);
      }
    }
    needed.retainAll(full);
    return needed.isEmpty()
        ? ""
        : "the disk of node "
            + needed.first()
            + " is nearly full; make room, set a retention, or drain that node";
  }

  private boolean isBetterPlannedAgain(Tile tile, Placement placement) {
    return tile.replicas().stream().anyMatch(full::contains)
        && !canDoWithoutFull(tile.replicas())
        && canDoWithoutFull(placement.fill(List.of(), Placement.Measure.HEAT));
  }

  private boolean canDoWithoutFull(List<NodeId> replicas) {
    List<NodeId> roomy = withRoom(replicas);
    return draft.map.isMajority(roomy, replicas)
        && draft.map.isSpread(roomy)
        && draft.map.outlivesAZone(roomy);
  }

  /** None if enough nodes have room, since {@link Prefixes} then opens the streams on those. */
  private List<NodeId> neededForStreams(Placement placement) {
    var fit = draft.map.nodes().stream().filter(placement::isFit).map(NodeInfo::id).toList();
    if (!fit.isEmpty() && !draft.map.outlivesAZone(fit)) {
      return List.copyOf(full);
    }
    if (fit.size() >= Voters.majority(Placement.copies(draft.map)) && draft.map.isSpread(fit)) {
      return List.of();
    }
    var replicas = draft.map.openStreams().flatMap(stream -> stream.replicas().stream()).toList();
    // With every disk full no stream is open, and there may be no tile yet.
    return replicas.isEmpty() ? draft.map.header().voters().current() : replicas;
  }

  /**
   * Takes the next step of a move, if there is one to take. A full node stores no new reading, so
   * its zone is no reason to stay, unless the others are all in one.
   */
  private void move(Tile tile, List<NodeId> stuck, Placement placement) {
    if (!tile.incoming().isEmpty()) {
      return;
    }
    List<NodeId> roomy = withRoom(tile.replicas());
    int machines = Math.min(placement.machines(tile.replicas()), Placement.COPIES);
    if ((roomy.size() < Placement.COPIES || !draft.map.outlivesAZone(roomy))
        && destination(tile, roomy, placement) instanceof NodeId to
        && (roomy.isEmpty() || draft.map.outlivesAZone(with(roomy, to)))
        && placement.machines(with(roomy, to))
            >= Math.min(machines, placement.machines(roomy) + 1)) {
      draft.place(tile, tile.replicas(), List.of(to));
      placement.addIncoming(to, tile);
      return;
    }
    for (NodeId from : stuck) {
      List<NodeId> rest = without(tile.replicas(), from);
      var serving = rest.stream().filter(node -> heartbeats.serves(node, tile)).toList();
      if (serving.size() >= Placement.COPIES
          && placement.machines(serving) >= machines
          && draft.map.outlivesAZone(serving)
          && heartbeats.verify(serving, tile)) {
        draft.place(tile, rest, List.of());
        return;
      }
    }
  }

  /** A node with little room is better than none. */
  private static @Nullable NodeId destination(Tile tile, List<NodeId> beside, Placement placement) {
    return Stream.of(Placement.RESERVES_AFTER_MOVE, Placement.RESERVES_AFTER_REPAIR)
        .flatMap(reserves ->
            Stream.ofNullable(
                placement.next(
                    beside,
                    node -> placement.hasRoomFor(node, tile, reserves),
                    Placement.Measure.HEAT)))
        .max(Comparator.comparingInt(node -> placement.machines(with(beside, node))))
        .orElse(null);
  }

  private List<NodeId> withRoom(List<NodeId> nodes) {
    return nodes.stream().filter(node -> !full.contains(node)).toList();
  }
}
