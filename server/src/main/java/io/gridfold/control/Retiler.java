package io.gridfold.control;

import io.gridfold.control.Traffic.Point;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.Shape;
import io.gridfold.ledger.Tile;
import io.gridfold.ledger.Tiling;
import io.gridfold.reading.Box;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Plans a new layer of tiles for a dataset when its busiest {@link Sheet} is uneven, too coarse,
 * too fine or too large. The new layer takes over from some time on, and history stays where it is.
 */
final class Retiler implements Policy {
  private static final Logger LOG = LoggerFactory.getLogger(Retiler.class);
  private static final double UNEVEN = 1.9;
  private static final double WORTHWHILE = 1.4;
  private static final double HEAVY = 8;

  /** Queries follow a crowd, so each replica of a piece is expected to take this much. */
  private static final double CORES_PER_PIECE = 1;

  private static final int TOO_FINE = 3;
  private static final int PATIENT_LOOKS = 60;

  private final Context context;
  private final LastHeartbeats heartbeats;
  private final Traffic traffic;
  private final TileCounts counts;
  private final TakeOver takeOver;
  private final LongConsumer hotCounter;
  private final Map<Integer, Long> nextLookNanos = new HashMap<>();
  private final Map<Integer, Integer> looksAmiss = new HashMap<>();

  Retiler(Context context, LastHeartbeats heartbeats, Traffic traffic) {
    this.context = context;
    this.heartbeats = heartbeats;
    this.traffic = traffic;
    counts = new TileCounts(context, heartbeats);
    takeOver = new TakeOver(context, traffic);
    hotCounter =
        context.counter(
            "gridfold_hot_tiles_total", "Tiles that this node has planned to divide on their own.");
  }

  @Override
  public void plan(Draft draft) {
    nextLookNanos.values().removeIf(at -> context.nowNanos() - at >= 0);
    looksAmiss.keySet().retainAll(traffic.datasets());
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
    if (tiling.shapes().stream().anyMatch(shape -> tile(shape).isPlanned())) {
      return false;
    }
    int most = counts.most();
    int sampled =
        Math.max(2_048, 128 * Math.min(most, counts.wanted(traffic.rowsPerSecond(dataset))));
    Sheet sheet = Sheet.busiest(tiling, traffic.points(dataset, sampled));
    if (sheet == null) {
      return false;
    }
    Box span = sheet.span();
    List<Shape> layer = sheet.shapes();
    int count =
        Math.min(
            Math.min(most, counts.wanted(sheet.weight())),
            counts.earned(layer.stream().map(this::tile).toList()));
    var weighed =
        sheet.points().entrySet().stream()
            .map(entry -> weighQueries(entry.getKey(), entry.getValue()))
            .toList();
    var points = weighed.stream().flatMap(List::stream).toList();
    double heaviest = weighed.stream().mapToDouble(LayerDrawing::weight).max().orElseThrow();
    boolean uneven =
        points.size() >= 8 * count && heaviest > UNEVEN * LayerDrawing.weight(points) / count;
    boolean large = layer.stream().anyMatch(shape -> rows(shape) > context.tuning().tileMaxRows());
    // Each layer costs every query that spans it, so a tile that one core can well carry is left
    // alone.
    uneven &= heaviest > HEAVY * context.tuning().tileRowsPerSecond() || 2 * layer.size() <= count;
    // A lull is no reason to coarsen a layer, nor a burst of late rows to redraw a closed one.
    boolean fine = layer.size() > TOO_FINE * count;
    int looks = fine || uneven ? looksAmiss.merge(dataset, 1, Integer::sum) : 0;
    if (looks == 0) {
      looksAmiss.remove(dataset);
    }
    fine &= looks > PATIENT_LOOKS;
    // A sample is noisy, so only gross unevenness is believed at once.
    boolean gross =
        heaviest > 2 * UNEVEN * LayerDrawing.weight(points) / count || layer.size() == 1;
    // Where a new layer would land on cold nodes, a backlog that is being caught up is waited out.
    int patience =
        context.tuning().isSmall() && draft.map.isLarge() ? 2 * PATIENT_LOOKS : PATIENT_LOOKS / 8;
    uneven &= (gross && span.untilMillis() == Box.FOREVER) || looks > patience;
    if (!uneven && !large && !fine) {
      return false;
    }
    boolean small =
        tiling.overlapping(span).stream().mapToLong(this::rows).sum()
            < context.tuning().tileMaxRows() / 32;
    boolean onlyUneven = !large && !fine;
    if (onlyUneven
        && !small
        && layer.size() > Math.max(1, count / 2)
        && layer.size() < 2 * most
        && splitHotTiles(draft, dataset, count)) {
      return true;
    }
    long from = onlyUneven && small ? span.fromMillis() : takeOver.millis(dataset, span);
    if (from == span.fromMillis() && large) {
      // All the rows move, so only more tiles make them smaller.
      count = Math.max(count, Math.min(2 * layer.size(), 4 * most));
    }
    if (layer.size() == 1 && uneven && draft.map.isLarge()) {
      // A lone tile throttles a heavy feed, so the sample understates it, and each redraw is slow.
      count = Math.max(count, Math.min(most, TileCounts.FEW_TILES));
    }
    var drawing = LayerDrawing.of(span.during(from, span.untilMillis()), points, count);
    boolean better = drawing.heaviest() * WORTHWHILE < heaviest;
    if (from < span.untilMillis() && (better || ((large || fine) && from > span.fromMillis()))) {
      // Counted high, since much of the heat that the old layer has now will leave it.
      addLayer(
          draft,
          dataset,
          drawing,
          layer.size(),
          Placement.withTiles(context, heartbeats),
          8 * Placement.CORES_PER_TILE);
    }
    return true;
  }

  /**
   * Divides only the tiles that are far above their share, and says whether there were any. Queries
   * elsewhere then meet no more tiles than before.
   */
  private boolean splitHotTiles(Draft draft, int dataset, int count) {
    Sheet now =
        Sheet.busiest(draft.map.tiling(dataset), traffic.latestPoints(dataset, 128 * count));
    if (now == null) {
      return false;
    }
    var placement = Placement.withTiles(context, heartbeats);
    double share = now.weight() / count;
    double hot = Math.min(UNEVEN * share, now.weight(now.heaviestShape()));
    for (Shape shape : now.shapes()) {
      double weight = now.weight(shape);
      if (weight >= hot) {
        Box box = shape.box();
        Box rest = box.during(takeOver.millis(dataset, box), box.untilMillis());
        int pieces = (int) Math.max(2, Math.round(weight / share));
        var drawing = LayerDrawing.of(rest, now.pointsIn(shape), pieces);
        if (!rest.isEmpty() && drawing.heaviest() * WORTHWHILE < weight) {
          addLayer(draft, dataset, drawing, 1, placement, CORES_PER_PIECE);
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
      int replaced,
      Placement placement,
      double coresEach) {
    LOG.info(
        "planning {} tiles for dataset {} from time {} on, in place of {}",
        drawing.boxes().size(),
        Objects.requireNonNull(draft.map.dataset(dataset)).name(),
        drawing.boxes().getFirst().fromMillis(),
        replaced);
    looksAmiss.remove(dataset);
    draft.addLayer(
        dataset,
        Tile.Stage.PLANNED,
        drawing.boxes(),
        () -> {
          List<NodeId> replicas = placement.fill(List.of(), Placement.Measure.HEAT);
          replicas.forEach(node -> placement.addTile(node, coresEach, 0));
          return replicas;
        });
  }

  private Tile tile(Shape shape) {
    return Objects.requireNonNull(context.map().tile(shape.tile()));
  }

  private long rows(Shape shape) {
    return heartbeats.activity(tile(shape)).load().rows();
  }

  /** Makes a tile's points heavier by the time that its queries take, by up to half. */
  private List<Point> weighQueries(Shape shape, List<Point> points) {
    double writeCores =
        LayerDrawing.weight(points)
            / context.tuning().tileRowsPerSecond()
            * Placement.CORES_PER_TILE
            * Placement.COPIES;
    double factor =
        1 + Math.min(0.5, heartbeats.activity(tile(shape)).queryCores() / writeCores / 8);
    return points.stream()
        .map(point ->
            new Point(point.lonE7(), point.latE7(), point.timeMillis(), point.weight() * factor))
        .toList();
  }
}
