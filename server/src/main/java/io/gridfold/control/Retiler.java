package io.gridfold.control;

import io.gridfold.env.NodeId;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.NodeInfo;
import io.gridfold.ledger.Shape;
import io.gridfold.ledger.Tile;
import io.gridfold.ledger.Tiling;
import io.gridfold.reading.Box;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Plans a new layer of tiles for a dataset when its busiest {@link OldLayer} is uneven, too coarse,
 * too fine or too large, or when the feed outruns the copy of a tile. The new layer takes over from
 * some time on, and history stays where it is.
 */
final class Retiler implements Policy {
  private static final Logger LOG = LoggerFactory.getLogger(Retiler.class);
  private static final double WORTHWHILE = 1.4;

  /** With fewer, pairs would be too coarse to give the voters a smaller share. */
  private static final int PAIRED_TILES = 40;

  /** Queries follow a crowd, so each replica of a piece is expected to take this much. */
  private static final double CORES_PER_PIECE = 1;

  private final Context context;
  private final LastHeartbeats heartbeats;
  private final Traffic traffic;
  private final TileCounts counts;
  private final LayerJudge judge;
  private final TakeOver takeOver;
  private final LongConsumer hotCounter;
  private final Map<Integer, Long> nextLookNanos = new HashMap<>();

  Retiler(Context context, LastHeartbeats heartbeats, Traffic traffic) {
    this.context = context;
    this.heartbeats = heartbeats;
    this.traffic = traffic;
    counts = new TileCounts(context, heartbeats);
    judge = new LayerJudge(context, heartbeats, counts);
    takeOver = new TakeOver(context, traffic);
    hotCounter =
        context.counter(
            "gridfold_hot_tiles_total", "Tiles that this node has planned to divide on their own.");
  }

  @Override
  public void plan(Draft draft) {
    nextLookNanos.values().removeIf(at -> context.nowNanos() - at >= 0);
    judge.keepOnly(traffic.datasets());
    for (int dataset : traffic.datasets()) {
      if (draft.map.dataset(dataset) != null
          && traffic.isRated(dataset)
          && !nextLookNanos.containsKey(dataset)) {
        boolean busy = look(draft, dataset);
        // While the load is still ramping up, each layer shows how much more there is to take.
        boolean ramping = draft.addedTiles() > 2 * draft.map.tiling(dataset).shapes().size();
        nextLookNanos.put(
            dataset,
            context.nowNanos() + context.tuning().retileNanos() / (busy && !ramping ? 1 : 10));
        if (busy) {
          return;
        }
      }
    }
  }

  /** Says whether it drew a layer, whether or not that was worth planning. */
  private boolean look(Draft draft, int dataset) {
    Tiling tiling = draft.map.tiling(dataset);
    if (tiling.shapes().stream()
        .anyMatch(shape -> Objects.requireNonNull(draft.map.tile(shape.tile())).isPlanned())) {
      return false;
    }
    if (closeOutrunTiles(draft, dataset)) {
      return true;
    }
    int most = counts.most();
    int sampled =
        Math.max(2_048, 128 * Math.min(most, counts.wanted(traffic.rowsPerSecond(dataset))));
    OldLayer old = OldLayer.busiest(tiling, traffic.points(dataset, sampled));
    if (old == null || !(judge.judge(dataset, old) instanceof LayerJudge.Verdict verdict)) {
      return false;
    }
    redraw(draft, dataset, old, verdict);
    return true;
  }

  /**
   * Closes the open tiles whose copies the buffer could not wait for, so that they stop growing,
   * and says whether there were any. A node that restarts, or copies a tile in time, closes none.
   */
  private boolean closeOutrunTiles(Draft draft, int dataset) {
    var byLayer = new TreeMap<Integer, Set<Shape>>();
    for (NodeInfo node : draft.map.nodes()) {
      if (node.takesWork()
          && !heartbeats.keepsCrashing(node.id())
          && heartbeats.last(node.id()) instanceof Heartbeat beat) {
        for (int id : beat.holdings().outrun()) {
          if (draft.map.tile(id) instanceof Tile tile
              && tile.shape().dataset() == dataset
              && tile.box().untilMillis() == Box.FOREVER) {
            byLayer
                .computeIfAbsent(tile.shape().layer(), _ -> new LinkedHashSet<>())
                .add(tile.shape());
          }
        }
      }
    }
    for (Set<Shape> layer : byLayer.values()) {
      long from = takeOver.aheadMillis(dataset, layer.iterator().next().box());
      if (from < Box.FOREVER) {
        goOn(draft, dataset, List.copyOf(layer), from);
      }
    }
    return draft.addedTiles() > 0;
  }

  private void redraw(Draft draft, int dataset, OldLayer old, LayerJudge.Verdict verdict) {
    Tiling tiling = draft.map.tiling(dataset);
    Box span = old.span();
    List<Shape> layer = old.shapes();
    int most = counts.most();
    int count = verdict.count();
    boolean small =
        tiling.overlapping(span).stream().mapToLong(judge::rows).sum()
            < context.tuning().tileMaxRows() / 32;
    boolean onlyUneven = !verdict.large() && !verdict.fine();
    if (onlyUneven
        && !small
        && layer.size() > Math.max(1, count / 2)
        && layer.size() < 2 * most
        && splitHotTiles(draft, dataset, count)) {
      return;
    }
    long from = onlyUneven && small ? span.fromMillis() : takeOver.millis(dataset, span);
    if (from == span.fromMillis() && verdict.large()) {
      // All the rows move, so only more tiles make them smaller.
      count = Math.max(count, Math.min(2 * layer.size(), 4 * most));
    }
    if (layer.size() == 1 && verdict.uneven() && draft.map.isLarge()) {
      // A lone tile throttles a heavy feed, so the sample understates it, and each redraw is slow.
      count = Math.max(count, Math.min(most, TileCounts.FEW_TILES));
    }
    if (from > span.fromMillis() && from < span.untilMillis() && mayGoOn(layer, verdict)) {
      goOn(draft, dataset, layer, from);
      return;
    }
    var drawing = LayerDrawing.of(span.during(from, span.untilMillis()), verdict.points(), count);
    boolean better = drawing.heaviest() * WORTHWHILE < verdict.heaviest();
    if (from < span.untilMillis() && (better || (!onlyUneven && from > span.fromMillis()))) {
      // The old layer's heat will leave it, and its nodes would then have too little to do.
      var placement = Placement.withTiles(context, heartbeats);
      layer.forEach(shape -> placement.cool(Objects.requireNonNull(draft.map.tile(shape.tile()))));
      addLayer(draft, dataset, drawing, layer, placement, Placement.CORES_PER_NEW_TILE);
    }
  }

  /**
   * Whether a layer's only fault is its size. One with few tiles is drawn afresh all the same,
   * since that is what spreads its history over all the nodes.
   */
  private boolean mayGoOn(List<Shape> layer, LayerJudge.Verdict verdict) {
    return Placement.hasSpareNodes(context.map())
        && layer.size() >= context.map().nodes().size()
        && layer.size() * WORTHWHILE > verdict.count()
        && layer.size() < verdict.count() * WORTHWHILE
        && layer.stream().allMatch(shape -> shape.layer() == layer.getFirst().layer())
        && verdict.heaviest()
            < LayerJudge.UNEVEN * LayerDrawing.weight(verdict.points()) / layer.size();
  }

  /** The same boxes on the same nodes, so that a window over both layers is still in one place. */
  private void goOn(Draft draft, int dataset, List<Shape> layer, long fromMillis) {
    LOG.info("planning {} tiles from time {} on, as the last ones lay", layer.size(), fromMillis);
    var placement = Placement.withTiles(context, heartbeats);
    Iterator<Shape> old = layer.iterator();
    judge.forget(dataset);
    draft.addLayer(
        dataset,
        Tile.Stage.PLANNED,
        layer.stream()
            .map(shape -> shape.box().during(fromMillis, shape.box().untilMillis()))
            .toList(),
        () ->
            placement.refill(Objects.requireNonNull(draft.map.tile(old.next().tile())).replicas()));
  }

  /**
   * Divides only the tiles that are far above their share, and says whether there were any. Queries
   * elsewhere then meet no more tiles than before.
   */
  private boolean splitHotTiles(Draft draft, int dataset, int count) {
    OldLayer now =
        OldLayer.busiest(draft.map.tiling(dataset), traffic.latestPoints(dataset, 128 * count));
    if (now == null) {
      return false;
    }
    var placement = Placement.withTiles(context, heartbeats);
    double share = now.weight() / count;
    double hot = Math.min(LayerJudge.UNEVEN * share, now.weight(now.heaviestShape()));
    for (Shape shape : now.shapes()) {
      double weight = now.weight(shape);
      if (weight >= hot) {
        Box box = shape.box();
        Box rest = box.during(takeOver.millis(dataset, box), box.untilMillis());
        int pieces = (int) Math.max(2, Math.round(weight / share));
        // Two for each set are even, and more would only add to the nodes that a box meets.
        pieces = draft.map.isLarge() ? Math.min(pieces, 2 * workingSets()) : pieces;
        var drawing = LayerDrawing.of(rest, now.pointsIn(shape), pieces);
        if (!rest.isEmpty() && drawing.heaviest() * WORTHWHILE < weight) {
          addLayer(draft, dataset, drawing, List.of(shape), placement, CORES_PER_PIECE);
          hotCounter.accept(1);
        }
      }
    }
    return draft.addedTiles() > 0;
  }

  private void addLayer(
      Draft draft,
      int dataset,
      LayerDrawing drawing,
      List<Shape> replaced,
      Placement placement,
      double coresEach) {
    LOG.info(
        "planning {} tiles for dataset {} from time {} on, in place of {}",
        drawing.boxes().size(),
        Objects.requireNonNull(draft.map.dataset(dataset)).name(),
        drawing.boxes().getFirst().fromMillis(),
        replaced.size());
    judge.forget(dataset);
    int count = drawing.boxes().size();
    // Where there are tiles enough, neighbours share their nodes, so that a box meets fewer nodes.
    boolean enough =
        count == 2 * workingSets() || count > Math.max(PAIRED_TILES, 5 * workingSets());
    int together = enough && draft.map.isLarge() ? 2 : 1;
    Set<NodeId> warm = warmNodes(replaced);
    var sets = new ArrayList<List<NodeId>>();
    for (int i = 0; i < count; i++) {
      sets.add(i % together == 0 ? placement.fillAround(warm) : sets.getLast());
      sets.getLast().forEach(node -> placement.addTile(node, coresEach, 0));
    }
    draft.addLayer(dataset, Tile.Stage.PLANNED, drawing.boxes(), sets.iterator()::next);
  }

  /**
   * The nodes that should hold most replicas of the next tiles. A small node that has held none has
   * compiled none of the store, and one tile with two such replicas would hold up every write. A
   * few tiles' nodes are too few to start from.
   */
  private Set<NodeId> warmNodes(List<Shape> replaced) {
    return context.hasManySmallNodes() && replaced.size() >= TileCounts.FEW_TILES
        ? replaced.stream()
            .flatMap(shape ->
                Objects.requireNonNull(context.map().tile(shape.tile())).replicas().stream())
            .collect(Collectors.toSet())
        : Set.of();
  }

  /** How many sets of replicas the nodes make, without the voters. */
  private int workingSets() {
    return Math.max(1, context.map().nodes().size() / Placement.COPIES - 1);
  }
}
