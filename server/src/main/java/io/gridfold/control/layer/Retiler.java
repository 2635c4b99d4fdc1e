package io.gridfold.control.layer;

import io.gridfold.control.health.Heartbeat;
import io.gridfold.control.health.LastHeartbeats;
import io.gridfold.control.health.Traffic;
import io.gridfold.control.placement.Draft;
import io.gridfold.control.placement.Placement;
import io.gridfold.control.placement.Policy;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.ledger.map.Shape;
import io.gridfold.ledger.map.Tile;
import io.gridfold.ledger.map.Tiling;
import io.gridfold.reading.Box;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Plans a new layer of tiles for a dataset when its busiest {@link OldLayer} is uneven, too coarse,
 * too fine, too large or misplaced, or when the feed outruns the copy of a tile. The new layer
 * takes over from some time on, and history stays where it is.
 */
public final class Retiler implements Policy {
  private static final Logger LOG = LoggerFactory.getLogger(Retiler.class);
  private static final double WORTHWHILE = 1.4;

  private final Context context;
  private final LastHeartbeats heartbeats;
  private final Traffic traffic;
  private final TileCounts counts;
  private final LayerJudge judge;
  private final TakeOver takeOver;
  private final LongConsumer hotCounter;
  private final Map<Integer, Long> nextLookNanos = new HashMap<>();

  public Retiler(Context context, LastHeartbeats heartbeats, Traffic traffic) {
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
        boolean ramping =
            draft.addedTiles()
                > 2 * draft.map.tiling(dataset).shapes().limit(draft.addedTiles()).count();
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
    if (draft.map.plannedTiles().stream().anyMatch(tile -> tile.shape().dataset() == dataset)) {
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
        goOn(draft, dataset, List.copyOf(layer), from, false);
      }
    }
    return draft.addedTiles() > 0;
  }

  private void redraw(Draft draft, int dataset, OldLayer old, LayerJudge.Verdict verdict) {
    Box span = old.span();
    List<Shape> layer = old.shapes();
    int count = verdict.count();
    boolean small =
        draft.map.tiling(dataset).overlapping(span).stream().mapToLong(judge::rows).sum()
            < context.tuning().tileMaxRows() / 32;
    boolean onlyUneven = !verdict.large() && !verdict.fine() && !verdict.misplaced();
    if (onlyUneven
        && !small
        && layer.size() > Math.max(1, count / 2)
        && layer.size() < 2 * counts.most()
        && divideHotTiles(draft, dataset, count)) {
      return;
    }
    long from = onlyUneven && small ? span.fromMillis() : takeOver.millis(dataset, span);
    if (from >= span.untilMillis()) {
      return;
    }
    boolean movesAll = from == span.fromMillis();
    if (movesAll && verdict.large()) {
      // Only more tiles make them smaller.
      count = Math.max(count, Math.min(2 * layer.size(), 4 * counts.most()));
    }
    if (layer.size() == 1 && verdict.uneven() && draft.map.isLarge()) {
      // A lone tile throttles a heavy feed, so the sample understates it, and each redraw is slow.
      count = Math.max(count, Math.min(counts.most(), TileCounts.FEW_TILES));
    }
    if (!movesAll && mayGoOn(old, count)) {
      goOn(draft, dataset, layer, from, verdict.misplaced());
      return;
    }
    var drawing =
        LayerDrawing.of(span.during(from, span.untilMillis()), judge.searchedPoints(old), count);
    if (drawing.heaviest() * WORTHWHILE < old.heaviest() || (!onlyUneven && !movesAll)) {
      addLayers(draft, dataset, List.of(drawing), layer);
    }
  }

  /**
   * Whether a layer may go on as it is. A few tiles are drawn and placed afresh all the same, which
   * spreads their history with no copying, unless the other nodes would be cold.
   */
  private boolean mayGoOn(OldLayer old, int count) {
    List<Shape> layer = old.shapes();
    return Placement.hasSpareNodes(context.map())
        && (layer.size() >= TileCounts.FEW_TILES || context.hasManySmallNodes())
        && layer.size() * WORTHWHILE > count
        && layer.size() < count * WORTHWHILE
        && layer.stream().allMatch(shape -> shape.layer() == layer.getFirst().layer())
        && old.heaviest() < LayerJudge.UNEVEN * old.weight() / layer.size();
  }

  /**
   * Divides only the tiles that are far above their share, and says whether there were any. Queries
   * elsewhere then meet no more nodes than before.
   */
  private boolean divideHotTiles(Draft draft, int dataset, int count) {
    OldLayer now =
        OldLayer.busiest(draft.map.tiling(dataset), traffic.latestPoints(dataset, 128 * count));
    if (now == null) {
      return false;
    }
    double share = now.weight() / count;
    var drawings = new LinkedHashMap<Shape, LayerDrawing>();
    for (Shape shape : now.shapes()) {
      double weight = now.weight(shape);
      if (weight >= Math.min(LayerJudge.UNEVEN * share, now.heaviest())) {
        Box rest =
            shape.box().during(takeOver.millis(dataset, shape.box()), shape.box().untilMillis());
        int pieces =
            (int)
                Math.max(2, Math.round(weight / Math.max(share, counts.leastPieceRowsPerSecond())));
        var drawing = LayerDrawing.of(rest, judge.searchedPoints(now.only(shape)), pieces);
        if (!rest.isEmpty() && drawing.heaviest() * WORTHWHILE < weight) {
          drawings.put(shape, drawing);
        }
      }
    }
    hotCounter.accept(drawings.size());
    addLayers(draft, dataset, List.copyOf(drawings.values()), List.copyOf(drawings.keySet()));
    return !drawings.isEmpty();
  }

  /** Each drawing is a layer, but they are placed as one. */
  private void addLayers(
      Draft draft, int dataset, List<LayerDrawing> drawings, List<Shape> replaced) {
    var heats = drawings.stream().flatMap(one -> one.heats(context.tuning()).stream()).toList();
    var sets =
        LayerPlacer.of(context, heartbeats).place(dataset, judge.tiles(replaced), heats).iterator();
    drawings.forEach(
        one -> addLayer(draft, dataset, one.boxes(), sets, replaced.size() / drawings.size()));
  }

  /** Plans the same boxes again. */
  private void goOn(
      Draft draft, int dataset, List<Shape> layer, long fromMillis, boolean elsewhere) {
    List<Tile> old = judge.tiles(layer);
    var placer = LayerPlacer.of(context, heartbeats);
    addLayer(
        draft,
        dataset,
        layer.stream()
            .map(shape -> shape.box().during(fromMillis, shape.box().untilMillis()))
            .toList(),
        (elsewhere ? placer.place(dataset, old, placer.heats(old)) : placer.keep(old)).iterator(),
        layer.size());
  }

  private void addLayer(
      Draft draft, int dataset, List<Box> boxes, Iterator<List<NodeId>> sets, int replaced) {
    LOG.info(
        "planning {} tiles for dataset {} from time {} on, in place of {}",
        boxes.size(),
        Objects.requireNonNull(draft.map.dataset(dataset)).name(),
        boxes.getFirst().fromMillis(),
        replaced);
    judge.forget(dataset);
    draft.addLayer(dataset, Tile.Stage.PLANNED, boxes, sets::next);
  }
}
