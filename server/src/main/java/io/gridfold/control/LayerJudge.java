package io.gridfold.control;

import io.gridfold.control.Traffic.Point;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.Shape;
import io.gridfold.ledger.Tile;
import io.gridfold.reading.Box;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Says whether a dataset's busiest {@link OldLayer} is uneven, too fine or too large, and has been
 * for long enough to be believed. Owned by the main loop.
 */
final class LayerJudge {
  /** A tile with this many times its share is too heavy. */
  static final double UNEVEN = 1.9;

  static final double HEAVY = 8;
  private static final int TOO_FINE = 3;
  private static final int PATIENT_LOOKS = 60;

  /**
   * What is wrong with an old layer.
   *
   * @param count the tiles that it should have
   * @param points its sample, weighed by queries too
   * @param heaviest the weight of its heaviest tile
   */
  record Verdict(
      int count,
      List<Point> points,
      double heaviest,
      boolean uneven,
      boolean fine,
      boolean large) {}

  private final Context context;
  private final LastHeartbeats heartbeats;
  private final TileCounts counts;
  private final Map<Integer, Integer> looksAmiss = new HashMap<>();

  LayerJudge(Context context, LastHeartbeats heartbeats, TileCounts counts) {
    this.context = context;
    this.heartbeats = heartbeats;
    this.counts = counts;
  }

  /** Null if the old layer should stay as it is. */
  @Nullable Verdict judge(int dataset, OldLayer old) {
    List<Shape> layer = old.shapes();
    int count =
        Math.min(
            Math.min(counts.most(), counts.wanted(old.weight())),
            counts.earned(layer.stream().map(this::tile).toList()));
    var weighed =
        old.points().entrySet().stream()
            .map(entry -> weighQueries(entry.getKey(), entry.getValue()))
            .toList();
    var points = weighed.stream().flatMap(List::stream).toList();
    double heaviest = weighed.stream().mapToDouble(LayerDrawing::weight).max().orElseThrow();
    double tooHeavy = UNEVEN * LayerDrawing.weight(points) / count;
    // Each layer costs every query that spans it, so a tile that one core can well carry is left
    // alone.
    boolean uneven =
        points.size() >= 8 * count
            && heaviest > tooHeavy
            && (heaviest > HEAVY * context.tuning().tileRowsPerSecond()
                || 2 * layer.size() <= count);
    boolean fine = layer.size() > TOO_FINE * count;
    int looks = fine || uneven ? looksAmiss.merge(dataset, 1, Integer::sum) : 0;
    if (looks == 0) {
      forget(dataset);
    }
    // A lull is no reason to coarsen a layer, nor a burst of late rows to redraw a closed one. And
    // a sample is noisy, so only gross unevenness is believed at once.
    fine &= looks > PATIENT_LOOKS;
    // Where a new layer would land on cold nodes, a backlog that is being caught up is waited out:
    // it makes every tile heavy alike.
    boolean wary = context.hasManySmallNodes();
    boolean gross =
        heaviest > 2 * tooHeavy * (wary ? Math.max(1, (double) count / layer.size()) : 1)
            || layer.size() == 1;
    uneven &=
        (gross && old.span().untilMillis() == Box.FOREVER)
            || looks > (wary ? 2 * PATIENT_LOOKS : PATIENT_LOOKS / 8);
    boolean large = layer.stream().anyMatch(shape -> rows(shape) > context.tuning().tileMaxRows());
    return uneven || fine || large
        ? new Verdict(count, points, heaviest, uneven, fine, large)
        : null;
  }

  /** Starts counting afresh. */
  void forget(int dataset) {
    looksAmiss.remove(dataset);
  }

  void keepOnly(Set<Integer> datasets) {
    looksAmiss.keySet().retainAll(datasets);
  }

  long rows(Shape shape) {
    return heartbeats.activity(tile(shape)).load().rows();
  }

  private Tile tile(Shape shape) {
    return Objects.requireNonNull(context.map().tile(shape.tile()));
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
