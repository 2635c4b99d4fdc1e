package io.gridfold.control;

import io.gridfold.control.Traffic.Point;
import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.NodeInfo;
import io.gridfold.ledger.Shape;
import io.gridfold.ledger.Tile;
import io.gridfold.ledger.Tiling;
import io.gridfold.reading.Box;
import io.gridfold.reading.RowsBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Plans a new layer of tiles for a dataset when its busiest layer is uneven, too coarse, too fine
 * or too large. The new layer takes over from some time on, and history stays where it is.
 */
final class Retiler implements Policy {
  private static final Logger LOG = LoggerFactory.getLogger(Retiler.class);
  private static final double UNEVEN = 1.9;
  private static final double WORTHWHILE = 1.4;
  private static final double HEAVY = 8;
  private static final int TOO_FINE = 3;
  private static final int PATIENT_LOOKS = 60;

  private final Context context;
  private final LastHeartbeats heartbeats;
  private final Traffic traffic;
  private final Map<Integer, Long> nextLookNanos = new HashMap<>();
  private final Map<Integer, Integer> looksAmiss = new HashMap<>();

  Retiler(Context context, LastHeartbeats heartbeats, Traffic traffic) {
    this.context = context;
    this.heartbeats = heartbeats;
    this.traffic = traffic;
  }

  @Override
  public void plan(Draft draft) {
    nextLookNanos.values().removeIf(at -> context.nowNanos() - at >= 0);
    looksAmiss.keySet().retainAll(traffic.datasets());
    for (int dataset : traffic.datasets()) {
      if (draft.map.dataset(dataset) != null && !nextLookNanos.containsKey(dataset)) {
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
    int most = mostTiles();
    Map<Shape, List<Point>> byTile =
        busiestLayer(
            tiling,
            traffic.points(
                dataset,
                Math.max(
                    2_048, 128 * Math.min(most, wantedTiles(traffic.rowsPerSecond(dataset))))));
    if (byTile.isEmpty()) {
      return false;
    }
    Shape any = byTile.keySet().iterator().next();
    var layer =
        tiling.shapes().stream()
            .filter(shape -> shape.layer() == any.layer())
            .map(this::tile)
            .toList();
    var rows =
        layer.stream()
            .mapToLong(tile -> heartbeats.activity(tile).load().rows())
            .summaryStatistics();
    int count =
        Math.min(
            most, wantedTiles(byTile.values().stream().mapToDouble(LayerDrawing::weight).sum()));
    byTile.replaceAll(this::weighQueries);
    var points = byTile.values().stream().flatMap(List::stream).toList();
    double heaviest =
        byTile.values().stream().mapToDouble(LayerDrawing::weight).max().orElseThrow();
    boolean uneven =
        points.size() >= 8 * count && heaviest > UNEVEN * LayerDrawing.weight(points) / count;
    boolean large = rows.getMax() > context.tuning().tileMaxRows();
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
    uneven &= (gross && any.box().untilMillis() == Box.FOREVER) || looks > PATIENT_LOOKS / 8;
    if (!uneven && !large && !fine) {
      return false;
    }
    Box span = any.box();
    long from =
        !large && !fine && rows.getSum() < context.tuning().tileMaxRows() / 32
            ? span.fromMillis()
            : Math.max(span.fromMillis(), takeOverMillis(dataset, span));
    if (from == span.fromMillis() && large) {
      // All the rows move, so only more tiles make them smaller.
      count = Math.max(count, Math.min(2 * layer.size(), 4 * most));
    }
    var drawing = LayerDrawing.of(Box.ALL.during(from, span.untilMillis()), points, count);
    boolean better = drawing.heaviest() * WORTHWHILE < heaviest;
    if (from < span.untilMillis() && (better || ((large || fine) && from > span.fromMillis()))) {
      LOG.info(
          "planning {} tiles for dataset {} from time {} on, in place of {}",
          drawing.boxes().size(),
          Objects.requireNonNull(draft.map.dataset(dataset)).name(),
          from,
          layer.size());
      looksAmiss.remove(dataset);
      var placement = Placement.withTiles(context, heartbeats);
      draft.addLayer(
          dataset,
          Tile.Stage.PLANNED,
          drawing.boxes(),
          () -> {
            List<NodeId> replicas = placement.fill(List.of(), Placement.Measure.HEAT);
            // Counted high, since much of the heat that the old layer has now will leave it.
            replicas.forEach(node -> placement.addTile(node, 8 * Placement.CORES_PER_TILE, 0));
            return replicas;
          });
    }
    return true;
  }

  private int wantedTiles(double rowsPerSecond) {
    return (int) Math.max(1, Math.ceil(rowsPerSecond / context.tuning().tileRowsPerSecond()));
  }

  /** Enough replicas to keep every core writing. More would add messages and no speed. */
  private int mostTiles() {
    int cores =
        context.map().nodes().stream()
            .filter(NodeInfo::isUp)
            .mapToInt(node -> Math.min(node.cores(), 8))
            .sum();
    return Math.max(Math.clamp(cores, 4, 12), cores / 2);
  }

  private Tile tile(Shape shape) {
    return Objects.requireNonNull(context.map().tile(shape.tile()));
  }

  /** The points of the layer that takes the most rows, by tile. */
  private static Map<Shape, List<Point>> busiestLayer(Tiling tiling, List<Point> points) {
    var rows = new RowsBuilder(points.size(), 0);
    points.forEach(point -> rows.add("", point.timeMillis(), point.latE7(), point.lonE7(), 0));
    var byTile = new LinkedHashMap<Shape, List<Point>>();
    var byLayer = new TreeMap<Integer, Double>();
    tiling.route(
        rows.build(),
        (place, row) -> {
          Shape shape = tiling.shapes().get(place);
          byTile.computeIfAbsent(shape, _ -> new ArrayList<>()).add(points.get(row));
          byLayer.merge(shape.layer(), points.get(row).weight(), Double::sum);
        });
    int busiest =
        byLayer.entrySet().stream()
            .max(Map.Entry.comparingByValue())
            .map(Map.Entry::getKey)
            .orElse(0);
    byTile.keySet().removeIf(shape -> shape.layer() != busiest);
    return byTile;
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

  /**
   * For rows that come in time order, just ahead of them, so that few must be handed over.
   * Otherwise their median, which halves the layer.
   */
  private long takeOverMillis(int dataset, Box span) {
    long[] times =
        traffic.points(dataset, 1_024).stream()
            .mapToLong(Point::timeMillis)
            .filter(time -> time >= span.fromMillis() && time < span.untilMillis())
            .toArray();
    int count = times.length;
    if (count < 4) {
      return span.untilMillis();
    }
    boolean advancing =
        quantile(times, count * 3 / 4, count, 0.3) > quantile(times, 0, count / 4, 0.7);
    return advancing
        ? quantile(times, count * 3 / 4, count, 0.8)
            + context.tuning().retileNanos() / 5 / Tuning.MILLIS
        : quantile(times, 0, count, 0.5);
  }

  private static long quantile(long[] values, int from, int until, double share) {
    long[] sorted = Arrays.stream(values, from, until).sorted().toArray();
    return sorted[(int) (sorted.length * share)];
  }
}
