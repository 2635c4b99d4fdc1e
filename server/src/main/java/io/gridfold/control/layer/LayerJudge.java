package io.gridfold.control.layer;

import io.gridfold.control.health.LastHeartbeats;
import io.gridfold.control.placement.MovePlan;
import io.gridfold.control.placement.Placement;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.Halves;
import io.gridfold.ledger.map.Shape;
import io.gridfold.ledger.map.Tile;
import io.gridfold.reading.Box;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Says which of one dataset's tiles are too heavy, too light, full or misplaced, and have been for
 * long enough to be believed. Each question counts as one look. Owned by the main loop.
 */
final class LayerJudge {
  /** A tile with this many times its share is too heavy. */
  private static final double UNEVEN = 1.9;

  /** Tiles that have up to this many shares together may be joined. */
  private static final double JOINED = 1.4;

  private static final int TOO_FINE = 3;
  private static final int PATIENT_LOOKS = 60;

  /**
   * A tile that has been too heavy for so many looks.
   *
   * @param crowded whether it was so by itself, and not as one of a layer that is too coarse
   */
  record Heavy(Shape shape, boolean crowded, int looks) {}

  private final Context context;
  private final LastHeartbeats heartbeats;
  private Map<Shape, Heavy> lastHeavy = Map.of();
  private int looksFine;
  private int looksMisplaced;
  private long nextWaveNanos;

  LayerJudge(Context context, LastHeartbeats heartbeats) {
    this.context = context;
    this.heartbeats = heartbeats;
    nextWaveNanos = context.nowNanos();
  }

  /**
   * The heaviest first. Each division costs the queries that span it, so a tile that its nodes can
   * well carry is left alone, unless most rows go to such tiles.
   */
  List<Heavy> heavy(Feed feed, TileCounts counts) {
    double tooHeavy = UNEVEN * feed.share();
    var heavy = feed.points().keySet().stream().filter(one -> feed.weight(one) > tooHeavy).toList();
    boolean coarse = 2 * heavy.stream().mapToDouble(feed::weight).sum() > feed.weight();
    var counted = new LinkedHashMap<Shape, Heavy>();
    for (Shape shape : heavy) {
      if (lastHeavy.get(shape) instanceof Heavy before) {
        counted.put(shape, new Heavy(shape, before.crowded && !coarse, before.looks + 1));
      } else if (coarse || counts.outgrowsItsNodes(feed.tile(shape), feed.weight(shape))) {
        counted.put(shape, new Heavy(shape, !coarse, 1));
      }
    }
    lastHeavy = counted;
    return counted.values().stream()
        .filter(one -> one.looks > patience(feed, one.shape, counts))
        .filter(_ -> feed.isWellSampled())
        .sorted(Comparator.comparingDouble(one -> -feed.weight(one.shape)))
        .toList();
  }

  /** A sample is noisy, and a burst of late rows is no reason to divide a closed tile. */
  private int patience(Feed feed, Shape shape, TileCounts counts) {
    if (shape.box().untilMillis() < Box.FOREVER) {
      return PATIENT_LOOKS / 8;
    }
    if (feed.points().size() == 1 || feed.weight(shape) > 2 * UNEVEN * feed.share()) {
      return 0;
    }
    Tile tile = feed.tile(shape);
    double stored = heartbeats.activity(tile).rowsPerSecond();
    return stored > UNEVEN * feed.share() && counts.outgrowsItsNodes(tile, stored)
        ? 0
        : PATIENT_LOOKS / 8;
  }

  /** The groups of open tiles that should each become one. A lull is no reason to join them. */
  List<List<Shape>> light(Feed feed, OldLayer old, TileCounts counts) {
    int most = Math.min(TOO_FINE * feed.count(), counts.most() * 3 / 2);
    var groups =
        old.span().untilMillis() == Box.FOREVER
                && (old.shapes().size() > most || looksFine > PATIENT_LOOKS)
            ? lightSubtrees(feed, old.shapes()).toList()
            : List.<List<Shape>>of();
    looksFine = groups.isEmpty() ? 0 : looksFine + 1;
    return looksFine > PATIENT_LOOKS ? groups : List.of();
  }

  private static Stream<List<Shape>> lightSubtrees(Feed feed, List<Shape> shapes) {
    if (shapes.size() < 2) {
      return Stream.of();
    }
    if (shapes.stream().mapToDouble(feed::weight).sum() <= JOINED * feed.share()) {
      return Stream.of(shapes);
    }
    Halves halves = Halves.of(shapes);
    return Stream.concat(lightSubtrees(feed, halves.low()), lightSubtrees(feed, halves.high()));
  }

  /**
   * The tiles that should go on as new ones now. For a while a node needs the memory of both the
   * old tile and the new, so it has one of them in a wave, and saves that before the next. Those
   * that are nearly full come along, which keeps the layers few. One that is twice too full waits
   * for nothing.
   */
  List<Tile> full(List<Tile> growing, Placement placement, Predicate<Tile> canGoOn) {
    long most = context.tuning().tileMaxRows();
    var fullest =
        growing.stream()
            .filter(tile -> placement.rows(tile) > most / 4 * 3 && canGoOn.test(tile))
            .sorted(Comparator.comparingLong(tile -> -placement.rows(tile)))
            .toList();
    boolean due =
        !fullest.isEmpty()
            && placement.rows(fullest.getFirst()) > most
            && context.nowNanos() - nextWaveNanos >= 0;
    var busy = new HashSet<NodeId>();
    var wave = new ArrayList<Tile>();
    for (Tile tile : fullest) {
      if (placement.rows(tile) / 2 > most || (due && Collections.disjoint(busy, tile.replicas()))) {
        wave.add(tile);
        busy.addAll(tile.replicas());
      }
    }
    return wave;
  }

  void onWave() {
    nextWaveNanos = context.nowNanos() + context.tuning().checkpointNanos();
  }

  /**
   * Whether other nodes would share the layer's work far better. Tiles that are hardly written are
   * cheap to copy, so the {@code Balancer} moves those.
   */
  boolean isMisplaced(int dataset, List<Tile> layer, Placement placement) {
    boolean misplaced =
        context.map().nodes().size() > Placement.COPIES
            && layer.stream()
                .anyMatch(tile -> placement.heatOf(tile).writing() > MovePlan.WARM_CORES)
            && new LayerPlacer(context, placement)
                .isMisplaced(dataset, layer, LayerPlacer.of(context, heartbeats));
    looksMisplaced = Math.clamp(looksMisplaced + (misplaced ? 1 : -1), 0, PATIENT_LOOKS);
    return misplaced && looksMisplaced > PATIENT_LOOKS / 2;
  }
}
