package io.gridfold.store;

import static io.gridfold.store.StoreBench.FLEET;
import static io.gridfold.store.StoreBench.ORIGIN;
import static io.gridfold.store.StoreBench.THREAD;
import static io.gridfold.store.StoreBench.WORLD;

import io.gridfold.bench.workload.Atlas;
import io.gridfold.bench.workload.Direction;
import io.gridfold.bench.workload.Focus;
import io.gridfold.bench.workload.MapView;
import io.gridfold.bench.workload.Outline;
import io.gridfold.bench.workload.Query;
import io.gridfold.bench.workload.QueryMix;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Piece;
import io.gridfold.reading.Selection;
import io.gridfold.reading.Totals;
import io.gridfold.reading.Where;
import io.gridfold.region.Region;
import io.gridfold.region.Stroke;
import io.gridfold.runtime.FileDisk;
import io.gridfold.store.StoreBench.Tile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.locationtech.jts.shape.fractal.HilbertCode;

/**
 * The CPU time of regions and filters, beside that of the same boxes, on one thread. The history is
 * StoreBench's, and the feed goes on between the queries. See README.md.
 */
public final class RegionBench {
  static final long WINDOW = 600_000;
  static final int QUERIES_A_STEP = 20;
  static final int STEP_MILLIS = 10;
  static final int QUERIES = Integer.getInteger("queries", 20_000);
  static final List<String> LOADS =
      List.of(System.getProperty("loads", "boxes,POLYGONS,CIRCLES,CORRIDORS,MOVING,districts,roads,grids,pieces,panes").split(","));

  static NodeStores stores;
  static List<Tile> tiles;
  static long at = StoreBench.FILES.equals("read") ? StoreBench.HISTORY - StoreBench.CHECKPOINT : 0;
  static long upkeepNanos;
  static long scanned;
  static long digest;

  public static void main(String[] args) {
    var counters = new Counters();
    stores = new NodeStores(new FileDisk(Path.of(args[0])), StoreBench.timed(StoreBench.FOLD_NANOS), StoreBench.timed(StoreBench.SEAL_NANOS), () -> 0, counters, StoreSettings.standard(384 << 20, Long.getLong("hotBytes", 9L << 30)));
    var boxes = new ArrayList<Box>();
    StoreBench.divide(Box.ALL, IntStream.range(0, 20_000).mapToObj(i -> FLEET.reading(WORLD, i)).toList(), StoreBench.TILES, boxes);
    tiles = IntStream.range(0, boxes.size()).filter(i -> i % StoreBench.SAMPLE == Integer.getInteger("firstTile", 0)).mapToObj(i -> new Tile(i, boxes.get(i), stores)).toList();
    tiles.forEach(tile -> tile.next = at / StoreBench.PERIOD * tile.cars.length);
    while (at < StoreBench.HISTORY) {
      feed(100);
      // The slabs are loaded as far back as queries reach.
      ask(new Box(0, 1 << 30, 0, 1 << 30, 0, Box.FOREVER), 10, Selection.ALL);
    }
    double rows = tiles.stream().mapToLong(tile -> tile.store.size().rows()).sum();
    System.out.printf("%.0f M rows: fold %.0f ns, %.2f bytes a row in the pool%n", rows / 1e6, StoreBench.FOLD_NANOS.sum() / rows, counters.get("gridfold_hot_bytes") / rows);
    var mix = new QueryMix(WORLD, StoreBench.WORKLOAD.queries(), ORIGIN + at);
    for (String load : LOADS) {
      switch (load) {
        case "boxes" -> mix(load, mix, query -> query);
        case "districts" -> many(load, Atlas.districts(WORLD), 13, 1_000);
        case "roads" -> many(load, Atlas.roads(WORLD, 50_000), Integer.getInteger("group", Selection.MAX_REGIONS), 60_000);
        case "grids" -> maps(load, random -> List.of(grid(mix.next(ORIGIN + at, random), 4 << random.nextInt(5))));
        case "pieces" -> maps(load, random -> pieces(random, WINDOW));
        case "panes" -> maps(load, random -> pieces(random, WINDOW / 10));
        case "arcs" -> mix(load, mix, query -> query.along(new Direction(Math.floorMod(query.box().hashCode(), 360), Direction.Vehicles.ALL)));
        case "directed-polygons" -> mix(load, mix, query -> Focus.POLYGONS.of(Focus.DIRECTIONS.of(query)));
        case "moving-polygons" -> mix(load, mix, query -> Focus.POLYGONS.of(Focus.MOVING.of(query)));
        case "moving-grids" -> maps(load, random -> List.of(grid(mix.next(ORIGIN + at, random), 4 << random.nextInt(5)).selecting(new Selection(List.of(), 3_000_000, Long.MAX_VALUE))));
        case "directed-grids" -> maps(load, random -> List.of(grid(mix.next(ORIGIN + at, random), 4 << random.nextInt(5)).selecting(Selection.ALL.tagged(where(new Direction(45, Direction.Vehicles.ALL))))));
        default -> mix(load, mix, Focus.valueOf(load)::of);
      }
    }
    System.out.printf("digest of answers %x; the indexes' heap %d MiB%n", digest, stores.hotMemory.heapBytes() >> 20);
  }

  static Where where(Direction way) {
    if (way == null) {
      return Where.ALL;
    }
    var angles = new BitSet();
    IntStream.range(0, 360).filter(heading -> way.takes(heading, false) || way.takes(heading, true)).forEach(heading -> angles.set(1 + heading));
    var classes = new BitSet();
    classes.set(way.vehicles().ordinal(), way.vehicles() == Direction.Vehicles.ALL ? 3 : way.vehicles().ordinal() + 1);
    return Where.of(StoreBench.TAGS, List.of(angles, classes));
  }

  static void feed(long millis) {
    at += millis;
    for (Tile tile : tiles) {
      tile.store.add(at, List.of(tile.rowsUntil(ORIGIN + at)));
      if ((at + StoreBench.CHECKPOINT * tile.number / StoreBench.TILES) % StoreBench.CHECKPOINT < millis) {
        var _ = tile.store.checkpoint();
      }
    }
    if (at % 100 < millis) {
      stores.hotMemory.tick();
    }
    if (at % StoreBench.FOLD_MILLIS < millis) {
      tiles.forEach(tile -> tile.store.foldTail());
    }
    runTasks();
  }

  static void runTasks() {
    for (Runnable task; (task = StoreBench.TASKS.get().poll()) != null; ) {
      task.run();
    }
  }

  /** The first half warms the compiler and what is remembered. */
  static void mix(String name, QueryMix mix, UnaryOperator<Query> change) {
    var random = new Random(2);
    var queries = new Query[QUERIES];
    long[] nanos = new long[QUERIES];
    for (int i = -QUERIES; i < QUERIES; i++) {
      if (i % QUERIES_A_STEP == 0) {
        feed(STEP_MILLIS);
      }
      if (i == 0) {
        upkeepNanos = 0;
        scanned = 0;
      }
      Query query = change.apply(mix.next(ORIGIN + at, random));
      var box = query.box();
      var place = new Box(box.westE7(), box.eastE7() + 1, box.southE7(), box.northE7() + 1, 0, Box.FOREVER);
      List<Region> regions = query.outline() == null ? List.of() : List.of(region(query.outline()));
      long least = query.minValueE6() == 0 ? Long.MIN_VALUE : query.minValueE6();
      queries[Math.max(0, i)] = query;
      Selection selection = new Selection(regions, least, Long.MAX_VALUE).tagged(where(query.direction()));
      nanos[Math.max(0, i)] = i < 0 ? ask(place, query.windows(), selection) : timed(place, query.windows(), selection);
    }
    System.out.printf("%-10s mean/p99 us: all %s", name, spread(IntStream.range(0, QUERIES), nanos));
    System.out.printf(", new %s", spread(IntStream.range(0, QUERIES).filter(i -> !queries[i].saved() && !queries[i].series()), nanos));
    System.out.printf(", saved %s", spread(IntStream.range(0, QUERIES).filter(i -> queries[i].saved() && !queries[i].series()), nanos));
    System.out.printf(", series %s", spread(IntStream.range(0, QUERIES).filter(i -> queries[i].series()), nanos));
    for (Query.Size size : Query.Size.values()) {
      System.out.printf(", %s %s", size, spread(IntStream.range(0, QUERIES).filter(i -> queries[i].size() == size), nanos));
    }
    System.out.printf("; %d rows; in the background %d us%n", StoreBench.SAMPLE * scanned / QUERIES, StoreBench.SAMPLE * upkeepNanos / QUERIES / 1000);
  }

  /** Heat maps that nobody keeps. The first half warms the compiler. */
  static void maps(String name, Function<Random, List<Buckets>> draw) {
    var random = new Random(3);
    long[] nanos = new long[QUERIES / 5];
    for (int i = -nanos.length; i < nanos.length; i++) {
      if (i % QUERIES_A_STEP == 0) {
        feed(STEP_MILLIS);
      }
      nanos[Math.max(0, i)] = draw.apply(random).stream().mapToLong(RegionBench::ask).sum();
    }
    System.out.printf("%-10s mean/p99 us: all %s%n", name, spread(IntStream.range(0, nanos.length), nanos));
  }

  static Buckets grid(Query query, int side) {
    var box = query.box();
    return new Buckets(
        lines(box.westE7(), box.eastE7(), side), lines(box.southE7(), box.northE7(), side), new long[] {ORIGIN + at - WINDOW, ORIGIN + at});
  }

  static int[] lines(long first, long last, int side) {
    return IntStream.rangeClosed(0, side).map(i -> (int) (first + (last + 1 - first) * i / side)).toArray();
  }

  /** Those of a map page that meet the tiles. */
  static List<Buckets> pieces(Random random, long windowMillis) {
    MapView view = MapView.random(WORLD, ORIGIN + at, random);
    return view.pieces().stream()
        .map(piece -> new Piece(view.level(), (int) piece.x(), (int) piece.y()).during(ORIGIN + at - windowMillis, ORIGIN + at, 0))
        .filter(buckets -> tiles.stream().anyMatch(tile -> tile.box.overlaps(buckets.bounds())))
        .toList();
  }

  static String spread(IntStream chosen, long[] all) {
    long[] nanos = chosen.mapToLong(i -> all[i]).sorted().toArray();
    return "%d/%d".formatted(Arrays.stream(nanos).sum() / nanos.length / 1000, nanos[nanos.length * 99 / 100] / 1000);
  }

  static void many(String name, List<Outline> outlines, int groupSize, long periodMillis) {
    System.out.printf("%-10s ms of CPU, each time:", name);
    for (int round = 0; round < 8; round++) {
      long nanos = 0;
      var order = Comparator.<Region>comparingInt(region -> HilbertCode.encode(15, region.bounds().middleLon() >> 17, region.bounds().middleLat() >> 17));
      var wheres = new IdentityHashMap<Region, Where>();
      outlines.forEach(outline -> wheres.put(region(outline), where(WORLD.hasTags() ? outline.direction() : null)));
      for (List<Region> group : wheres.keySet().stream().sorted(order.thenComparing(region -> region.digest().low())).gather(Gatherers.windowFixed(groupSize)).toList()) {
        Selection selection = Selection.ALL.in(group, group.stream().map(wheres::get).toList());
        nanos += round < 3 ? ask(selection.bounds(), 1, selection) : timed(selection.bounds(), 1, selection);
      }
      System.out.printf(" %d", nanos / 1_000_000);
      for (long fed = 0; fed < periodMillis; fed += 100) {
        feed(100);
      }
    }
    System.out.println();
  }

  static Region region(Outline outline) {
    return Region.of(List.of(new Stroke(outline.metres() == 0 ? Stroke.Kind.SHELL : Stroke.Kind.LINE, outline.metres(), outline.cornersE7())));
  }

  /** A frame of its own, so that a profile can leave out the warming. */
  static long timed(Box place, int windows, Selection selection) {
    return ask(place, windows, selection);
  }

  static long ask(Box place, int windows, Selection selection) {
    long[] edges = new long[2 * windows];
    Arrays.setAll(edges, i -> ORIGIN + at - i / 2 * Query.STEP_MILLIS - i % 2 * WINDOW);
    Arrays.sort(edges);
    Buckets whole = Buckets.of(place);
    return ask(new Buckets(whole.lonEdgesE7(), whole.latEdgesE7(), edges).selecting(selection));
  }

  static long ask(Buckets buckets) {
    Box place = buckets.bounds();
    var totals = new Totals(buckets.count());
    long start = THREAD.getCurrentThreadCpuTime();
    for (Tile tile : tiles) {
      if (tile.box.overlaps(place)) {
        tile.store.current().aggregate(tile.box, buckets, totals);
      }
    }
    long end = THREAD.getCurrentThreadCpuTime();
    runTasks();
    upkeepNanos += THREAD.getCurrentThreadCpuTime() - end;
    scanned += totals.rowsScanned();
    for (int i = 0; i < totals.buckets(); i++) {
      digest += (i + 1) * (totals.count(i) + totals.sumE6(i).longValue() + totals.minE6(i) + totals.maxE6(i));
    }
    return StoreBench.SAMPLE * (end - start);
  }
}
