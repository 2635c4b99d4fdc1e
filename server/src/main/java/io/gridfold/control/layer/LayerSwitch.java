package io.gridfold.control.layer;

import io.gridfold.control.health.GapFinder;
import io.gridfold.control.health.Heartbeat;
import io.gridfold.control.health.LastHeartbeats;
import io.gridfold.control.placement.Draft;
import io.gridfold.control.placement.Policy;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.Shape;
import io.gridfold.ledger.map.Tile;
import io.gridfold.ledger.map.Tiling;
import io.gridfold.reading.Box;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Puts a planned layer into service, in one entry, once each of its tiles is durable on a majority
 * of its replicas. It abandons a plan whose nodes have failed, or whose time is up.
 */
public final class LayerSwitch implements Policy {
  /** A plan's time, in looks at the tiling. It doubles each time that it proves too short. */
  private static final int DEADLINE_RETILES = 12;

  private static final Logger LOG = LoggerFactory.getLogger(LayerSwitch.class);

  private final Context context;
  private final LastHeartbeats heartbeats;
  private final LongConsumer splitsCounter;
  private final Map<Integer, Long> seenAtNanos = new HashMap<>();
  private long deadlineNanos;

  public LayerSwitch(Context context, LastHeartbeats heartbeats) {
    this.context = context;
    this.heartbeats = heartbeats;
    deadlineNanos = DEADLINE_RETILES * context.tuning().retileNanos();
    splitsCounter =
        context.counter(
            "gridfold_tile_splits_total",
            "New layers of tiles that this node has proposed to put into service.");
  }

  @Override
  public void plan(Draft draft) {
    var layers =
        draft.map.plannedTiles().stream()
            .collect(
                Collectors.groupingBy(
                    tile -> tile.shape().layer(), TreeMap::new, Collectors.toList()));
    seenAtNanos.keySet().retainAll(layers.keySet());
    layers.forEach((layer, tiles) -> {
      long ageNanos =
          context.nowNanos() - seenAtNanos.computeIfAbsent(layer, _ -> context.nowNanos());
      boolean overdue = ageNanos > context.tuning().retileNanos();
      if (!tiles.stream().allMatch(tile -> hasMajority(tile, draft.map::isUp))) {
        tiles.forEach(tile -> draft.removedTiles.add(tile.id()));
      } else if (tiles.stream().allMatch(tile -> isReady(tile, overdue)) && lackNoChunk(tiles)) {
        takeOver(draft, tiles);
      } else if (ageNanos > deadlineNanos) {
        LOG.warn(
            "{} planned tiles of dataset {} are abandoned, since they were not filled in time",
            tiles.size(),
            draft.map.datasetOf(tiles.getFirst()).name());
        tiles.forEach(tile -> draft.removedTiles.add(tile.id()));
        deadlineNanos *= 2;
      }
    });
  }

  /** At first it waits for every replica that is up, so that no query has to. */
  private boolean isReady(Tile tile, boolean overdue) {
    return hasMajority(tile, node -> heartbeats.holds(node, tile))
        && (overdue
            || tile.replicas().stream()
                .allMatch(node -> !context.map().isUp(node) || heartbeats.serves(node, tile)));
  }

  /**
   * The tiles that these replace may have the only rows of a missing chunk, and would drop them.
   */
  private boolean lackNoChunk(List<Tile> planned) {
    var finder = new GapFinder(context, heartbeats);
    return planned.stream()
        .allMatch(tile ->
            hasMajority(
                tile,
                node ->
                    heartbeats.holds(node, tile)
                        && heartbeats.last(node) instanceof Heartbeat beat
                        && beat.holdings().durableThrough(tile.id()) >= finder.lastNeed(tile)));
  }

  private boolean hasMajority(Tile tile, Predicate<NodeId> test) {
    List<NodeId> passing = tile.replicas().stream().filter(test).toList();
    return context.map().isMajority(passing, tile.replicas())
        && context.map().isSpread(passing)
        && context.map().outlivesAZone(passing);
  }

  private void takeOver(Draft draft, List<Tile> planned) {
    Box span = planned.getFirst().box();
    Tiling tiling = draft.map.tiling(planned.getFirst().shape().dataset());
    var met = planned.stream().flatMap(tile -> tiling.overlapping(tile.box()).stream()).distinct();
    for (Shape shape : met.toList()) {
      Tile tile = Objects.requireNonNull(draft.map.tile(shape.tile()));
      Box left = tile.box().during(tile.box().fromMillis(), span.fromMillis());
      if (tile.isPlanned()) {
        draft.reshape(tile, Tile.Stage.SUCCESSOR, tile.box());
      } else if (left.isEmpty()) {
        draft.removedTiles.add(tile.id());
      } else {
        draft.reshape(tile, tile.stage(), left);
      }
    }
    splitsCounter.accept(1);
  }
}
