package io.gridfold.control.layer;

import io.gridfold.control.health.LastHeartbeats;
import io.gridfold.control.health.Traffic.Point;
import io.gridfold.control.placement.MovePlan;
import io.gridfold.control.placement.Placement;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.Shape;
import io.gridfold.ledger.map.Tile;
import io.gridfold.reading.Box;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Says whether a dataset's busiest {@link OldLayer} is uneven, too fine, too large or misplaced,
 * and has been for long enough to be believed. Owned by the main loop.
 */
public final class LayerJudge {
  /** A tile with this many times its share is too heavy. */
  static final double UNEVEN = 1.9;

  public static final double HEAVY = 8;
  private static final int TOO_FINE = 3;
  private static final int PATIENT_LOOKS = 60;

  /**
   * What is wrong with an old layer.
   *
   * @param count the tiles that it should have
   * @param misplaced whether other nodes would share its work far better
   */
  record Verdict(int count, boolean uneven, boolean fine, boolean large, boolean misplaced) {}

  private final Context context;
  private final LastHeartbeats heartbeats;
  private final TileCounts counts;
  private final Map<Integer, Integer> looksAmiss = new HashMap<>();
  private final Map<Integer, Integer> looksMisplaced = new HashMap<>();

  LayerJudge(Context context, LastHeartbeats heartbeats, TileCounts counts) {
    this.context = context;
    this.heartbeats = heartbeats;
    this.counts = counts;
  }

  /** Null if the old layer should stay as it is. */
  @Nullable Verdict judge(int dataset, OldLayer old) {
    List<Shape> layer = old.shapes();
    List<Tile> tiles = tiles(layer);
    int count =
        Math.min(Math.min(counts.most(), counts.wanted(old.weight())), counts.earned(tiles));
    double heaviest = old.heaviest();
    double tooHeavy = UNEVEN * old.weight() / count;
    // Each layer costs every query that spans it, so a tile that one core can well carry is left
    // alone.
    boolean uneven =
        old.points().values().stream().mapToInt(List::size).sum() >= 8 * count
            && heaviest > tooHeavy
            && (heaviest > HEAVY * context.tuning().tileRowsPerSecond()
                || 2 * layer.size() <= count);
    boolean fine = layer.size() > TOO_FINE * count;
    int looks = fine || uneven ? looksAmiss.merge(dataset, 1, Integer::sum) : 0;
    if (looks == 0) {
      looksAmiss.remove(dataset);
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
    if (isMisplaced(dataset, tiles)) {
      looksMisplaced.merge(dataset, 1, Integer::sum);
    } else {
      looksMisplaced.computeIfPresent(dataset, (_, before) -> before > 1 ? before - 1 : null);
    }
    boolean misplaced = looksMisplaced.getOrDefault(dataset, 0) > PATIENT_LOOKS / 2;
    return uneven || fine || large || misplaced
        ? new Verdict(count, uneven, fine, large, misplaced)
        : null;
  }

  /** Tiles that are hardly written are cheap to copy, so the {@code Balancer} moves those. */
  private boolean isMisplaced(int dataset, List<Tile> tiles) {
    double most =
        tiles.stream()
            .mapToDouble(tile -> heartbeats.activity(tile).rowsPerSecond())
            .max()
            .orElseThrow();
    return context.map().nodes().size() > Placement.COPIES
        && Placement.Heat.of(most, 0, context.tuning()).writing() > MovePlan.WARM_CORES
        && LayerPlacer.of(context, heartbeats)
            .isMisplaced(dataset, tiles, LayerPlacer.of(context, heartbeats));
  }

  /** Starts counting afresh. */
  void forget(int dataset) {
    looksAmiss.remove(dataset);
    looksMisplaced.remove(dataset);
  }

  void keepOnly(Set<Integer> datasets) {
    looksAmiss.keySet().retainAll(datasets);
    looksMisplaced.keySet().retainAll(datasets);
  }

  long rows(Shape shape) {
    return heartbeats.activity(tile(shape)).load().rows();
  }

  private Tile tile(Shape shape) {
    return Objects.requireNonNull(context.map().tile(shape.tile()));
  }

  List<Tile> tiles(List<Shape> shapes) {
    return shapes.stream().map(this::tile).toList();
  }

  /** The layer's sample, with each tile's searches shared among its points. */
  List<Point> searchedPoints(OldLayer old) {
    var searched = new ArrayList<Point>();
    old.points()
        .forEach((shape, points) -> {
          double each = heartbeats.activity(tile(shape)).queryCores() / points.size();
          points.forEach(point -> searched.add(point.searchedBy(each)));
        });
    return searched;
  }
}
