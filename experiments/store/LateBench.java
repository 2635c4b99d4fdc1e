package io.gridfold.store;

import static io.gridfold.store.StoreBench.*;

import io.gridfold.bench.workload.Car;
import io.gridfold.bench.workload.Fleet;
import io.gridfold.bench.workload.Query;
import io.gridfold.bench.workload.QueryMix;
import io.gridfold.bench.workload.Reading;
import io.gridfold.bench.workload.Text;
import io.gridfold.env.Work;
import io.gridfold.reading.*;
import io.gridfold.runtime.FileDisk;
import io.gridfold.store.StoreBench.Tile;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/**
 * A few of a node's twelve tiles, given only late rows: the 1% of four times the Kestrel feed, or
 * with -Dstorm=SCALE a storm. It runs on one thread and a fake clock. See README.md.
 */
public final class LateBench {
  static final double STORM = Double.parseDouble(System.getProperty("storm", "0"));
  static final long STEP = 20;
  static final long STORM_MILLIS = (long) (60_000 * Math.max(1, STORM));
  static final long END = STORM > 0 ? STORM_MILLIS + Long.getLong("after", 90) * 1000 : 1_500_000;
  static final long LINE = STORM > 0 ? 20_000 : 300_000;
  static final int TICKS = 240;
  static final long MOST_UNSEALED_BYTES = Long.getLong("unsealedBytes", 64 << 20);

  /** Whether the tiles also get the live feed, from -Dhistory seconds before the storm on. */
  static final boolean SLABS = Boolean.getBoolean("slabs");

  static final Random RANDOM = new Random(SEED);
  static final long START = ORIGIN + (SLABS ? HISTORY : 0);
  static final Text TEXT = new Text();

  static final long[] WORK = new long[Work.values().length];
  static long searching;

  public static void main(String[] args) {
    Work.counting((work, units) -> WORK[work.ordinal()] += units, () -> feed(args));
    System.out.printf("%.1f us for each slab searched%n", searching / 1e3 / WORK[Work.STORED_PART_SEARCHED.ordinal()]);
    Arrays.stream(Work.values()).forEach(work -> System.out.printf("%s %d%n", work, WORK[work.ordinal()]));
  }

  static void feed(String[] args) {
    StoreSettings base = StoreSettings.standard(Long.getLong("cacheBytes", 384 << 20), SLABS ? 8L << 30 : 0);
    var settings =
        new StoreSettings(
            Integer.getInteger("leafRows", base.leafRows()), base.tailRows(), base.binRows(),
            Integer.getInteger("slabRows", base.slabRows()), base.segmentRows(), base.recentMillis(), base.cacheBytes(), base.hotBytes());
    var disk = new FileDisk(Path.of(args[0]));
    var counters = new Counters();
    var building = new LongAdder();
    var stores = new NodeStores(disk, timed(FOLD_NANOS), timed(building), () -> 0, counters, settings);
    var boxes = new ArrayList<Box>();
    divide(Box.ALL, IntStream.range(0, 20_000).mapToObj(i -> FLEET.reading(WORLD, i)).toList(), TILES, boxes);
    List<Tile> tiles =
        IntStream.range(0, TILES).filter(i -> i % SAMPLE == Integer.getInteger("firstTile", 0))
            .mapToObj(i -> new Tile(i, boxes.get(i), stores)).toList();
    for (long at = 0; SLABS && at < START - ORIGIN; ) {
      at += 200;
      for (Tile tile : tiles) {
        tile.store.add(0, List.of(tile.rowsUntil(ORIGIN + at)));
        if (at % 15_000 == 0) {
          tile.store.checkpoint();
        }
        for (Runnable task; (task = TASKS.get().poll()) != null; ) {
          task.run();
        }
      }
      stores.tick();
    }
    building.reset();
    FOLD_NANOS.reset();
    long rowsBefore = tiles.stream().mapToLong(tile -> tile.store.size().rows()).sum();
    var mix = new QueryMix(WORLD, WORKLOAD.queries(), START, 1, STORM > 0);
    var away = new Fleet(Car.FIRST_IN_STORM, (int) Math.max(1, 400_000 * STORM), PERIOD, START - TICKS * PERIOD, 0, 0, false);
    long queriesAStep = Math.round((STORM > 0 ? STORM : 4) * 2_000 / 3 * STEP / 1000);
    long adding = 0;
    long digest = 0;
    var took = new ArrayList<Long>();
    long[] byKind = new long[4];
    long queries = 0;
    long scanned = 0;
    for (long at = STEP, car = 0; at <= END; at += STEP) {
      var readings = new ArrayList<Reading>();
      for (int i = 0; !SLABS && i < (STORM > 0 ? STORM : 4) * 4 * STEP; i++) {
        long slot = (at + 60_000 - RANDOM.nextInt(60_000)) * CARS / PERIOD + RANDOM.nextInt(400);
        Reading one = FLEET.reading(WORLD, slot);
        readings.add(new Reading(one.sensor(), one.timeMillis() - 60_000, one.latE7(), one.lonE7(), one.valueE6(), 0));
      }
      for (; STORM > 0 && car < Math.min(away.cars(), away.cars() * at / STORM_MILLIS); car++) {
        addCar(away, (int) car, tiles, readings);
        if (car % 20 == 19) {
          addCar(away, RANDOM.nextInt((int) car), tiles, readings);
        }
      }
      for (Tile tile : tiles) {
        Rows late = within(tile.box, readings);
        List<Rows> rows = SLABS ? List.of(Rows.join(List.of(late, tile.rowsUntil(START + at)))) : List.of(late);
        long start = THREAD.getCurrentThreadCpuTime();
        tile.store.add(at, rows);
        adding += THREAD.getCurrentThreadCpuTime() - start;
        if (tile.sealing.isDone() && (at % 20_000 == 0 || tile.store.size().memoryBytes() > MOST_UNSEALED_BYTES)) {
          tile.sealing = tile.store.checkpoint();
        } else if (at % 180 == 0) {
          tile.store.foldTail();
        }
        // A few steps at a time, so that rows arrive while files are written, as on a node.
        for (int tasks = TASKS.get().size(); tasks > 0; tasks--) {
          TASKS.get().remove().run();
        }
      }
      if (at % 100 == 0) {
        stores.tick();
      }
      for (int i = 0; i < queriesAStep; i++, queries++) {
        Query query = mix.next(START + at, RANDOM);
        Buckets buckets = buckets(query, START + at);
        for (Tile tile : tiles) {
          if (tile.box.overlaps(buckets.bounds())) {
            long start = THREAD.getCurrentThreadCpuTime();
            var totals = new Totals(buckets.count());
            tile.store.current().aggregate(tile.box, buckets, totals);
            took.add(THREAD.getCurrentThreadCpuTime() - start);
            byKind[(query.saved() ? 2 : 0) + (query.series() ? 1 : 0)] += took.getLast();
            searching += took.getLast();
            scanned += totals.rowsScanned();
            digest += totals.count(0) + totals.maxE6(totals.buckets() - 1);
          }
        }
      }
      if (at % LINE == 0) {
        Collections.sort(took);
        double each = SAMPLE / 1e3 / queries;
        System.out.printf(
            "%4d s: %4.0f us a query (new %.0f + %.0f series, saved %.0f + %.0f), p99 of shares %d, %d rows scanned, %d files; so far %.1f s folding, %.1f building, %.1f searching%n",
            at / 1000, each * Arrays.stream(byKind).sum(), each * byKind[0], each * byKind[1], each * byKind[2], each * byKind[3],
            took.get(took.size() * 99 / 100) / 1000, SAMPLE * scanned / queries,
            tiles.stream().mapToInt(tile -> tile.store.durable() instanceof Checkpoint last ? last.files().size() : 0).max().orElse(0),
            FOLD_NANOS.sum() / 1e9, building.sum() / 1e9, searching / 1e9);
        took.clear();
        Arrays.fill(byKind, 0);
        queries = scanned = 0;
      }
    }
    double rows = tiles.stream().mapToLong(tile -> tile.store.size().rows()).sum() - rowsBefore;
    System.out.printf(
        "%.1f M rows: add %.0f ns, fold %.0f, build %.0f, search %.0f, built %.2f times, %.2f bytes a row, digest %x%n",
        rows / 1e6, adding / rows, FOLD_NANOS.sum() / rows, building.sum() / rows, searching / rows, counters.get("gridfold_store_built_rows_total") / rows,
        tiles.stream().mapToLong(tile -> tile.store.size().sealedBytes()).sum() / (rows + rowsBefore), digest);
  }

  static void addCar(Fleet fleet, int index, List<Tile> tiles, List<Reading> readings) {
    Car car = fleet.car(WORLD, index);
    Reading middle = fleet.reading(car, TICKS / 2, index);
    if (tiles.stream().noneMatch(tile -> tile.box.contains(middle.lonE7(), middle.latE7(), 0))) {
      return;
    }
    for (int tick = 0; tick < TICKS; tick++) {
      readings.add(fleet.reading(car, tick, index));
    }
    Collections.shuffle(readings.subList(readings.size() - TICKS, readings.size()), RANDOM);
  }

  static Rows within(Box box, List<Reading> readings) {
    var rows = new RowsBuilder(256);
    for (Reading one : readings) {
      if (box.contains(one.lonE7(), one.latE7(), one.timeMillis())) {
        TEXT.clear();
        rows.add(TEXT.id(one.sensor()).bytes().array(), 0, 17, one.timeMillis(), one.latE7(), one.lonE7(), one.valueE6());
      }
    }
    return rows.build();
  }
}
