package io.gridfold.control.layer;

import io.gridfold.control.health.Heartbeat;
import io.gridfold.control.health.LastHeartbeats;
import io.gridfold.control.health.Traffic;
import io.gridfold.control.placement.Draft;
import io.gridfold.control.placement.Placement;
import io.gridfold.control.placement.Policy;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.Halves;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.ledger.map.Shape;
import io.gridfold.ledger.map.Tile;
import io.gridfold.reading.Box;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongConsumer;

/**
 * Makes a dataset's tiles follow its load. It divides heavy tiles, joins light ones and gives
 * misplaced ones other nodes, a tenth of a layer at a time. A tile that is full goes on with the
 * same place and nodes, as does one whose copy the feed outruns. New tiles take over from some time
 * on, and history stays where it is.
 */
public final class Retiler implements Policy {
  /** A division must make the heaviest piece this many times lighter than its tile. */
  private static final double WORTHWHILE = 1.4;

  /** A step changes one in so many of a layer's tiles, so that few nodes begin new work at once. */
  private static final int TILES_FOR_A_CHANGE = 10;

  /** So many may go elsewhere in any step, or nodes that join a small cluster would wait long. */
  private static final int FEW_MOVES = 6;

  private static final int POINTS_A_TILE = 128;

  private final Context context;
  private final LastHeartbeats heartbeats;
  private final Traffic traffic;
  private final TakeOver takeOver;
  private final LongConsumer hotCounter;
  private final Map<Integer, LayerJudge> judges = new HashMap<>();
  private final Map<Integer, Long> nextLookNanos = new HashMap<>();

  public Retiler(Context context, LastHeartbeats heartbeats, Traffic traffic) {
    this.context = context;
    this.heartbeats = heartbeats;
    this.traffic = traffic;
    takeOver = new TakeOver(context, traffic);
    hotCounter =
        context.counter(
            "gridfold_hot_tiles_total", "Tiles that this node has planned to divide on their own.");
  }

  @Override
  public void plan(Draft draft) {
    nextLookNanos.values().removeIf(at -> context.nowNanos() - at >= 0);
    judges.keySet().retainAll(traffic.datasets());
    var due =
        traffic.datasets().stream()
            .filter(dataset -> draft.map.dataset(dataset) != null && traffic.isRated(dataset))
            .filter(dataset -> !nextLookNanos.containsKey(dataset))
            .toList();
    if (due.isEmpty()) {
      return;
    }
    var placement = Placement.withTiles(context, heartbeats);
    var counts = new TileCounts(context, placement);
    for (int dataset : due) {
      long pauseNanos = new Look(draft, dataset, placement, counts).take();
      nextLookNanos.put(dataset, context.nowNanos() + pauseNanos);
      if (draft.addedTiles() > 0) {
        return;
      }
    }
  }

  /** One look at one dataset. Only a look that plans tiles changes the placement. */
  private final class Look {
    private final Draft draft;
    private final int dataset;
    private final Placement placement;
    private final TileCounts counts;
    private final NewTiles planned;
    private final Map<Box, Long> takeOverByTimes = new HashMap<>();

    Look(Draft draft, int dataset, Placement placement, TileCounts counts) {
      this.draft = draft;
      this.dataset = dataset;
      this.placement = placement;
      this.counts = counts;
      planned = new NewTiles(context, draft, dataset, placement);
    }

    /** Returns the time until the next. */
    long take() {
      long retileNanos = context.tuning().retileNanos();
      if (draft.map.plannedTiles().stream().anyMatch(tile -> tile.shape().dataset() == dataset)) {
        return retileNanos / 10;
      }
      if (closeOutrunTiles()) {
        return retileNanos;
      }
      int points =
          Math.max(2_048, POINTS_A_TILE * counts.wanted(traffic.rowsPerSecond(dataset), 0));
      Feed feed = feed(traffic.points(dataset, points));
      if (!(OldLayer.busiest(draft.map.tiling(dataset), feed.points()) instanceof OldLayer old)) {
        return retileNanos / 10;
      }
      LayerJudge judge = judges.computeIfAbsent(dataset, _ -> new LayerJudge(context, heartbeats));
      int changes = Math.ceilDiv(old.shapes().size(), TILES_FOR_A_CHANGE);
      List<LayerJudge.Heavy> heavy = judge.heavy(feed, counts);
      if ((!heavy.isEmpty()
              && divide(feed(traffic.latestPoints(dataset, points)), heavy, changes, isSmall(old)))
          || join(feed, old, judge.light(feed, old, counts), changes)) {
        return takeOver.leadNanos();
      }
      List<Tile> layer = Halves.inOrder(old.shapes()).stream().map(feed::tile).toList();
      if (judge.isMisplaced(dataset, layer, placement)
          && move(layer, Math.max(changes, FEW_MOVES))) {
        return retileNanos;
      }
      // A tile is still full once it has been closed, and a few late rows must not halve it.
      List<Tile> growing =
          feed.points().keySet().stream()
              .filter(shape ->
                  shape.box().untilMillis() == Box.FOREVER
                      || shape.box().untilMillis() == old.span().untilMillis())
              .map(feed::tile)
              .toList();
      List<Tile> full = judge.full(growing, placement, this::canGoOn);
      if (!full.isEmpty()) {
        planned.repeat(full, this::takeOverMillis);
        judge.onWave();
        return retileNanos;
      }
      if (divideTimeless(feed, growing)) {
        return retileNanos;
      }
      return retileNanos / 10;
    }

    private Feed feed(List<Traffic.Point> sample) {
      return Feed.of(draft.map, dataset, sample, placement, counts);
    }

    /**
     * Closes the open tiles whose copies the buffer could not wait for, so that they stop growing,
     * and says whether there were any. A node that restarts, or copies a tile in time, closes none.
     */
    private boolean closeOutrunTiles() {
      var byLayer = new TreeMap<Integer, Set<Tile>>();
      for (NodeInfo node : draft.map.nodes()) {
        if (node.takesWork()
            && !heartbeats.keepsCrashing(node.id())
            && heartbeats.last(node.id()) instanceof Heartbeat beat) {
          for (int id : beat.holdings().outrun()) {
            if (draft.map.tile(id) instanceof Tile tile
                && tile.shape().dataset() == dataset
                && tile.box().untilMillis() == Box.FOREVER) {
              byLayer.computeIfAbsent(tile.shape().layer(), _ -> new LinkedHashSet<>()).add(tile);
            }
          }
        }
      }
      for (Set<Tile> layer : byLayer.values()) {
        long from = takeOver.aheadMillis(dataset, layer.iterator().next().box());
        if (from < Box.FOREVER) {
          planned.repeat(List.copyOf(layer), _ -> from);
        }
      }
      return draft.addedTiles() > 0;
    }

    /** Divides the first few that can be divided, by where their latest rows lie. */
    private boolean divide(Feed latest, List<LayerJudge.Heavy> heavy, int most, boolean whole) {
      var changes = new ArrayList<NewTiles.Change>();
      for (LayerJudge.Heavy one : heavy) {
        if (changes.size() < most) {
          Tile tile = latest.tile(one.shape());
          long from = whole ? tile.box().fromMillis() : takeOverMillis(tile);
          addDivision(changes, latest, tile, from, counts.pieces(latest, tile, one.crowded()));
        }
      }
      hotCounter.accept(changes.size());
      return planned.add(changes);
    }

    private void addDivision(
        List<NewTiles.Change> changes, Feed feed, Tile tile, long fromMillis, int pieces) {
      Box rest = tile.box().during(fromMillis, tile.box().untilMillis());
      var drawing = LayerDrawing.of(rest, feed.pointsIn(tile.shape()), pieces);
      if (!rest.isEmpty() && drawing.heaviest() * WORTHWHILE < feed.weight(tile.shape())) {
        changes.add(new NewTiles.Change(List.of(tile), drawing));
      }
    }

    private boolean join(Feed feed, OldLayer old, List<List<Shape>> groups, int most) {
      if (groups.isEmpty()) {
        return false;
      }
      // No tile of the layer may begin later, or the tiles of some time would not be a k-d tree.
      long from =
          old.shapes().stream()
              .mapToLong(shape -> shape.box().fromMillis())
              .reduce(takeOver.aheadMillis(dataset, old.span()), Math::max);
      var changes = new ArrayList<NewTiles.Change>();
      for (List<Shape> group : groups.subList(0, Math.min(most, groups.size()))) {
        Box both = group.stream().map(Shape::box).reduce(Box::union).orElseThrow();
        var points = group.stream().flatMap(shape -> feed.pointsIn(shape).stream()).toList();
        changes.add(
            new NewTiles.Change(
                group.stream().map(feed::tile).toList(),
                LayerDrawing.of(both.during(from, Box.FOREVER), points, 1)));
      }
      return from < Box.FOREVER && planned.add(changes);
    }

    private boolean move(List<Tile> layer, int most) {
      var moves =
          LayerPlacer.of(context, heartbeats)
              .moves(dataset, layer, LayerPlacer.of(context, heartbeats), this::canGoOn, most);
      if (!moves.isEmpty()) {
        planned.repeat(
            List.copyOf(moves.keySet()), this::takeOverMillis, List.copyOf(moves.values()));
      }
      return !moves.isEmpty();
    }

    private long takeOverMillis(Tile tile) {
      return takeOverByTimes.computeIfAbsent(
          Box.ALL.during(tile.box().fromMillis(), tile.box().untilMillis()),
          times -> takeOver.millis(dataset, times));
    }

    private boolean canGoOn(Tile tile) {
      long from = takeOverMillis(tile);
      return from > tile.box().fromMillis() && from < tile.box().untilMillis();
    }

    /** Where a full tile's rows are all of its first moment, only more tiles make it smaller. */
    private boolean divideTimeless(Feed feed, List<Tile> growing) {
      var changes = new ArrayList<NewTiles.Change>();
      for (Tile tile : growing) {
        if (placement.rows(tile) > context.tuning().tileMaxRows()
            && feed.points().size() + changes.size() < 4 * counts.most()
            && takeOverMillis(tile) == tile.box().fromMillis()) {
          addDivision(changes, feed, tile, tile.box().fromMillis(), 2);
        }
      }
      return planned.add(changes);
    }

    /** Such a layer hands over all its rows, so no query pays for its tiles afterwards. */
    private boolean isSmall(OldLayer old) {
      return draft.map.tiling(dataset).overlapping(old.span()).stream()
              .mapToLong(
                  shape -> placement.rows(Objects.requireNonNull(draft.map.tile(shape.tile()))))
              .sum()
          < Math.min(
              context.tuning().tileMaxRows() / 32, 100L * context.tuning().tileRowsPerSecond());
    }
  }
}
