package io.gridfold.store;

import io.gridfold.bench.workload.Car;
import io.gridfold.bench.workload.Fleet;
import io.gridfold.bench.workload.Query;
import io.gridfold.bench.workload.QueryMix;
import io.gridfold.bench.workload.Reading;
import io.gridfold.bench.workload.Text;
import io.gridfold.bench.workload.Windows;
import io.gridfold.bench.workload.Workload;
import io.gridfold.bench.workload.World;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Tag;
import io.gridfold.reading.Tags;
import io.gridfold.reading.Totals;
import io.gridfold.runtime.FileDisk;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * One node's stores under the Kestrel workload, on a fake clock and real files. Each of four threads
 * adds, folds, seals and queries its own tiles in turn, and times each. See README.md.
 */
public final class StoreBench {
  static final long ORIGIN = 1_800_000_012_345L;
  static final int THREADS = Integer.getInteger("threads", 4);
  static final int CARS = Integer.getInteger("cars", 2_000_000);
  static final int PERIOD = Integer.getInteger("period", 5_000);
  static final int TILES = Integer.getInteger("tiles", 12);
  static final int SAMPLE = Integer.getInteger("sample", 1);
  static final int FIRST = Integer.getInteger("first", 0);
  static final long HISTORY = Integer.getInteger("history", 1140) * 1000L;
  static final long LIVE = Integer.getInteger("live", 30) * 1000L;
  static final long WINDOW = Integer.getInteger("window", 600) * 1000L;
  static final long CHECKPOINT = Integer.getInteger("checkpoint", 30) * 1000L;

  /** A small node with no hot index has a checkpoint at so many rows, such as 150,000. */
  static final long UNSAVED_ROWS = Long.getLong("unsavedRows", Long.MAX_VALUE);

  static final long FOLD_MILLIS = Integer.getInteger("foldMillis", 250);
  static final long HISTORY_STEP = Integer.getInteger("stepMillis", PERIOD / 100);

  /** With one thread, the rows of the first so many seconds only warm the JIT. */
  static final long UNTIMED = Integer.getInteger("untimed", 0) * 1000L;

  static final int WARM_STEPS = Integer.getInteger("warmSteps", 12_000);
  static final int QUERIES_PER_STEP = Integer.getInteger("qps", 6000) / 200;
  static final int REPEAT_EVERY = Integer.getInteger("repeatEvery", 1000);

  /** So many requests in 100 come up to a minute late, and so many more come both on time and then. */
  static final int RETRIED = Integer.getInteger("retried", 0);

  static final int TWICE = Integer.getInteger("twice", 0);

  /** After so many seconds all tiles end, and successors take over. */
  static final long RETILE = Integer.getInteger("retile", -1) * 1000L;

  /** "write" stops after the history and keeps its files; "read" starts from such files. */
  static final String FILES = System.getProperty("files", "");

  static final long SEED = Long.getLong("seed", 1);
  static final Workload WORKLOAD = Boolean.getBoolean("draw") ? Workload.drawn(SEED) : Workload.kestrel(SEED);
  static final World WORLD =
      new World(Boolean.getBoolean("crowd") ? WORKLOAD.world().withCrowd() : WORKLOAD.world(), Boolean.getBoolean("tags"), 0);
  static final Tags TAGS = Tags.of(List.of(Tag.angle("heading"), new Tag("class", List.of("car", "truck"))));
  static final ThreadMXBean THREAD = ManagementFactory.getThreadMXBean();
  static final Fleet FLEET = new Fleet(0, CARS, PERIOD, ORIGIN, 0, 0, false);
  static final ThreadLocal<ArrayDeque<Runnable>> TASKS = ThreadLocal.withInitial(ArrayDeque::new);
  static final LongAdder[] ROWS = {new LongAdder(), new LongAdder()};
  static final LongAdder[] ADD_NANOS = {new LongAdder(), new LongAdder()};
  static final LongAdder FOLD_NANOS = new LongAdder();
  static final LongAdder SEAL_NANOS = new LongAdder();
  static final long SPELL_MILLIS = 2 * FOLD_MILLIS;
  static final AtomicLongArray SPELL_NANOS = new AtomicLongArray((int) ((HISTORY + LIVE) / SPELL_MILLIS) + 2);
  static final LongAdder SCANNED = new LongAdder();
  static final LongAdder DIGEST = new LongAdder();
  static final List<Query> SAVED = new ArrayList<>();
  static final List<Query> QUERIES = new ArrayList<>();
  static final AtomicLongArray QUERY_NANOS = new AtomicLongArray((int) (LIVE / 5) * QUERIES_PER_STEP);

  public static void main(String[] args) throws Exception {
    StoreSettings base = StoreSettings.standard(Long.getLong("cacheBytes", 384 << 20), Long.getLong("hotBytes", 9L << 30));
    var settings =
        new StoreSettings(
            Integer.getInteger("leafRows", base.leafRows()),
            Integer.getInteger("tailRows", base.tailRows()),
            Integer.getInteger("binRows", base.binRows()),
            Integer.getInteger("slabRows", base.slabRows()),
            Integer.getInteger("segmentRows", base.segmentRows()),
            Long.getLong("recentMillis", base.recentMillis()),
            base.cacheBytes(),
            base.hotBytes());
    var disk = new FileDisk(Path.of(args[0]));
    var counters = new Counters();
    var stores = new NodeStores(disk, timed(FOLD_NANOS), timed(SEAL_NANOS), () -> 0, counters, settings);
    List<Double> sizes =
        Arrays.stream(System.getProperty("sizes", "50,35,14,1").split(",")).map(Double::valueOf).toList();
    double saved = Integer.getInteger("savedPercent", (int) (100 * WORKLOAD.queries().savedShare())) / 100.0;
    QueryMix.Settings drawn = WORKLOAD.queries();
    Windows windows = Integer.getInteger("window") == null ? drawn.windows() : Windows.trailing(WINDOW);
    var mix =
        new QueryMix(
            WORLD,
            new QueryMix.Settings(sizes, drawn.shapes(), windows, saved, drawn.seriesShare(), drawn.heatMapShare()),
            ORIGIN + HISTORY);
    SAVED.addAll(saved > 0 ? mix.saved() : List.of());
    var random = new Random(2);
    while (QUERIES.size() < QUERY_NANOS.length()) {
      QUERIES.add(mix.next(ORIGIN + HISTORY, random));
    }
    var boxes = new ArrayList<Box>();
    divide(Box.ALL, IntStream.range(0, 20_000).mapToObj(i -> FLEET.reading(WORLD, i)).toList(), TILES, boxes);
    List<Tile> tiles =
        IntStream.range(0, TILES).filter(i -> i % SAMPLE == FIRST).parallel().mapToObj(i -> new Tile(i, boxes.get(i), stores)).toList();
    var threads = new ArrayList<Thread>();
    for (int i = 0; i < THREADS; i++) {
      int thread = i;
      threads.add(Thread.ofPlatform().start(() -> run(stores, tiles.stream().filter(t -> t.number / SAMPLE % THREADS == thread).toList())));
    }
    for (Thread thread : threads) {
      thread.join();
    }
    report(settings, tiles, counters);
    System.out.printf("side rows %.2f%%, the indexes' heap %d MiB of %d%n",
        100.0 * counters.get("gridfold_side_rows_total") / tiles.stream().mapToLong(tile -> tile.store.size().rows()).sum(),
        stores.hotMemory.heapBytes() >> 20, settings.hotHeapBytes() >> 20);
    long[] spells = IntStream.range((int) (UNTIMED / SPELL_MILLIS), SPELL_NANOS.length()).mapToLong(SPELL_NANOS::get).toArray();
    System.out.println("ms of CPU in each " + SPELL_MILLIS + " ms: " + Arrays.toString(Arrays.stream(spells).map(nanos -> nanos / 1_000_000).toArray()));
    System.out.println("slabs " + tiles.stream().map(tile -> ((Version) tile.store.current()).hot().slabs().size()).toList());
    System.out.printf("pool %d MiB, %d slabs of runs built%n", counters.get("gridfold_hot_bytes") >> 20, counters.get("gridfold_run_slabs_total"));
    System.gc();
    System.out.printf("heap %d MiB, the feed's cars included%n", ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20);
    long start = System.nanoTime();
    tiles.forEach(tile -> new NodeStores(disk, _ -> {}, counters, settings).open("" + tile.number, _ -> {}));
    System.out.printf("open %.2f s%n", (System.nanoTime() - start) / 1e9);
    if (!FILES.equals("write")) {
      tiles.forEach(tile -> disk.delete("" + tile.number));
    }
  }

  static java.util.concurrent.Executor timed(LongAdder nanos) {
    return task -> TASKS.get().add(() -> {
      long start = THREAD.getCurrentThreadCpuTime();
      task.run();
      nanos.add(THREAD.getCurrentThreadCpuTime() - start);
    });
  }

  static void divide(Box box, List<Reading> sample, int tiles, List<Box> out) {
    if (tiles == 1) {
      out.add(box);
      return;
    }
    var lons = sample.stream().mapToInt(Reading::lonE7).summaryStatistics();
    var lats = sample.stream().mapToInt(Reading::latE7).summaryStatistics();
    boolean byLon = 0.6 * (lons.getMax() - lons.getMin()) > lats.getMax() - lats.getMin();
    var sorted = sample.stream().sorted(Comparator.comparingInt(r -> byLon ? r.lonE7() : r.latE7())).toList();
    int middle = sample.size() * (tiles / 2) / tiles;
    int at = byLon ? sorted.get(middle).lonE7() : sorted.get(middle).latE7();
    int big = Integer.MAX_VALUE;
    var low = new Box(-big, byLon ? at : big, -big, byLon ? big : at, 0, Box.FOREVER);
    var high = new Box(byLon ? at : -big, big, byLon ? -big : at, big, 0, Box.FOREVER);
    divide(box.intersect(low), sorted.subList(0, middle), tiles / 2, out);
    divide(box.intersect(high), sorted.subList(middle, sample.size()), tiles - tiles / 2, out);
  }

  static void run(NodeStores stores, List<Tile> tiles) {
    int query = 0;
    long first = FILES.equals("read") ? HISTORY - CHECKPOINT : 0;
    long last = FILES.equals("write") ? HISTORY - CHECKPOINT : HISTORY + LIVE;
    tiles.forEach(tile -> tile.next = first / PERIOD * tile.cars.length);
    for (long at = first; at < last; ) {
      int phase = at < HISTORY ? 0 : 1;
      long step = phase == 0 ? HISTORY_STEP : 5;
      at += step;
      if (at == UNTIMED) {
        List.of(ROWS[0], ADD_NANOS[0], FOLD_NANOS, SEAL_NANOS).forEach(LongAdder::reset);
      }
      for (Tile tile : tiles) {
        tile.retile(at);
        Rows rows = tile.arrivalsUntil(ORIGIN + at);
        long start = THREAD.getCurrentThreadCpuTime();
        tile.store.add(at, List.of(rows));
        long added = THREAD.getCurrentThreadCpuTime();
        if ((at + CHECKPOINT * tile.number / TILES) % CHECKPOINT < step
            || at == last
            || stores.needsCheckpoint()
            || tile.store.size().rows() - tile.store.size().sealedRows() > UNSAVED_ROWS) {
          // A job that waited for memory runs on the thread that freed it, and may fall behind.
          while (!tile.sealing.isDone()) {
            LockSupport.parkNanos(100_000);
          }
          tile.sealing = tile.checkpoint();
        }
        if (at % FOLD_MILLIS < step) {
          tile.store.foldTail();
        }
        if (tile.number == FIRST && at % 100 < step) {
          stores.hotMemory.tick();
        }
        for (Runnable task; (task = TASKS.get().poll()) != null; ) {
          task.run();
        }
        ADD_NANOS[phase].add(added - start);
        SPELL_NANOS.addAndGet((int) (at / SPELL_MILLIS), THREAD.getCurrentThreadCpuTime() - start);
        ROWS[phase].add(rows.size());
      }
      if (phase == 0 && at > HISTORY - Math.min(WINDOW, WARM_STEPS * step) && LIVE > 0) {
        ask(QUERIES.get((int) (at / step % QUERIES.size())), -1, ORIGIN + at, tiles);
      }
      for (int i = 0; at == HISTORY && LIVE > 0 && i < 12 * SAVED.size(); i++) {
        Query saved = SAVED.get(i / 12);
        ask(new Query(saved.box(), saved.size(), true, saved.windowMillis(), 10, 0, false), -1, ORIGIN + at + i % 2 * 30_000, tiles);
      }
      for (int i = 0; i < phase * QUERIES_PER_STEP; i++, query++) {
        ask(QUERIES.get(query), query, ORIGIN + at, tiles);
      }
    }
  }

  static Buckets buckets(Query query, long now) {
    var box = query.box();
    long[] edges = new long[2 * query.windows()];
    for (int i = 0; i < query.windows(); i++) {
      edges[2 * i] = now - query.endsAgoMillis() - i * Query.STEP_MILLIS;
      edges[2 * i + 1] = edges[2 * i] - query.windowMillis();
    }
    Arrays.sort(edges);
    return new Buckets(lines(box.westE7(), box.eastE7(), query), lines(box.southE7(), box.northE7(), query), edges);
  }

  /** A query with no number only warms the JIT, the mappings and the caches. */
  static void ask(Query query, int number, long now, List<Tile> tiles) {
    Buckets buckets = buckets(query, now);
    for (Tile tile : tiles) {
      if (tile.box.overlaps(buckets.bounds())) {
        long start = THREAD.getCurrentThreadCpuTime();
        var totals = new Totals(buckets.count());
        tile.store.current().aggregate(tile.box, buckets, totals);
        if (number < 0) {
          continue;
        }
        QUERY_NANOS.addAndGet(number, SAMPLE * (THREAD.getCurrentThreadCpuTime() - start));
        SCANNED.add(SAMPLE * totals.rowsScanned());
        for (int i = 0; i < totals.buckets(); i++) {
          DIGEST.add((i + 1) * (totals.count(i) + totals.sumE6(i).longValue() + totals.minE6(i) + totals.maxE6(i)));
        }
      }
    }
  }

  static int[] lines(long first, long last, Query query) {
    int cells = query.heatMap() ? Query.GRID_SIDE : 1;
    return IntStream.rangeClosed(0, cells).map(i -> (int) (first + (last + 1 - first) * i / cells)).toArray();
  }

  static void report(StoreSettings settings, List<Tile> tiles, Counters counters) {
    double rows = ROWS[0].sum() + ROWS[1].sum();
    System.out.println(settings + "\n" + WORKLOAD);
    System.out.printf(
        "%.0f M rows: add %.0f ns (live %.0f), fold %.0f ns, seal %.0f ns, built %.2f times, %.2f bytes a row%n",
        rows / 1e6,
        ADD_NANOS[0].doubleValue() / ROWS[0].sum(),
        ADD_NANOS[1].doubleValue() / ROWS[1].sum(),
        FOLD_NANOS.sum() / rows,
        SEAL_NANOS.sum() / rows,
        counters.get("gridfold_store_built_rows_total") / tiles.stream().mapToDouble(t -> t.store.size().rows()).sum(),
        tiles.stream().mapToDouble(t -> t.store.size().sealedBytes()).sum()
            / tiles.stream().mapToDouble(t -> t.store.size().sealedRows()).sum());
    System.out.printf("%d rows scanned a query, digest of answers %x%n", SCANNED.sum() / Math.max(1, QUERIES.size()), DIGEST.sum());
    System.out.printf("%-9s%14s%14s%14s%14s%14s%14s   (mean/p99 us)%n", "", "all", "new", "new plain", "new series", "saved plain", "saved series");
    line("mix", _ -> true);
    line("heat maps", i -> QUERIES.get(i).heatMap());
    for (Query.Size size : Query.Size.values()) {
      line(size.name(), i -> QUERIES.get(i).size() == size && !QUERIES.get(i).heatMap());
    }
  }

  /** Leaves out the first fifth of the queries. */
  static void line(String name, IntPredicate chosen) {
    System.out.printf("%-9s", name);
    IntPredicate saved = i -> QUERIES.get(i).saved();
    IntPredicate series = i -> QUERIES.get(i).series();
    for (IntPredicate kind :
        List.of(saved.or(saved.negate()), saved.negate(), saved.or(series).negate(), saved.negate().and(series), saved.and(series.negate()), saved.and(series))) {
      long[] nanos = IntStream.range(QUERIES.size() / 5, QUERIES.size()).filter(chosen.and(kind)).mapToLong(QUERY_NANOS::get).sorted().toArray();
      double mean = Arrays.stream(nanos).average().orElse(0);
      System.out.printf("%14s", nanos.length == 0 ? "-" : "%.0f/%d".formatted(mean / 1000, nanos[nanos.length * 99 / 100] / 1000));
    }
    System.out.println();
  }

  static final class Tile {
    final int number;
    final Box box;
    final Stores stores;
    TileStore store;
    TileStore ended;
    final int[] indexes;
    final Car[] cars;
    final Text text = new Text();
    final Random random = new Random(3);
    Future<?> sealing = CompletableFuture.completedFuture(null);
    final PriorityQueue<Map.Entry<Long, Rows>> requests = new PriorityQueue<>(Map.Entry.comparingByKey());
    long sentMillis;
    long next;

    Tile(int number, Box box, Stores stores) {
      this.number = number;
      this.box = box;
      this.stores = stores;
      store =
          FILES.equals("read")
              ? stores.open("" + number, System.out::println)
              : stores.create("" + number, System.out::println);
      var area = new io.gridfold.bench.workload.Box(box.lonFromE7(), box.latFromE7(), box.lonUntilE7(), box.latUntilE7());
      indexes = IntStream.range(0, CARS).filter(i -> FLEET.car(WORLD, i).reach().getLast().overlaps(area)).toArray();
      cars = Arrays.stream(indexes).mapToObj(i -> FLEET.car(WORLD, i)).toArray(Car[]::new);
    }

    /** The ended tile gets no late rows, and no queries. */
    void retile(long at) {
      if (at == RETILE - 5_000) {
        store.retain(box.during(0, ORIGIN + RETILE));
      } else if (at == RETILE) {
        ended = store;
        store = stores.create(number + "-next", System.out::println);
      }
    }

    Future<?> checkpoint() {
      return ended == null ? store.checkpoint() : CompletableFuture.allOf(store.checkpoint(), ended.checkpoint());
    }

    /** The same in the tile's shares of requests, which overtake each other by a beat. */
    Rows arrivalsUntil(long millis) {
      Rows due = rowsUntil(millis);
      for (int from = 0; from < due.size(); from += 1_000 / TILES) {
        var request = new RowsBuilder(0);
        request.add(due, from, Math.min(due.size(), from + 1_000 / TILES));
        long sent = sentMillis + (millis - sentMillis) * from / due.size() - random.nextInt(20);
        int luck = random.nextInt(100);
        if (luck >= RETRIED) {
          requests.add(Map.entry(sent, request.build()));
        }
        if (luck < RETRIED + TWICE) {
          requests.add(Map.entry(millis + random.nextInt(60_000), request.build()));
        }
      }
      sentMillis = millis;
      var rows = new RowsBuilder(due.size());
      while (!requests.isEmpty() && requests.peek().getKey() <= millis) {
        Rows request = requests.remove().getValue();
        rows.add(request, 0, request.size());
      }
      return rows.build();
    }

    /** The readings that are due, and repeats of some from the last two periods. */
    Rows rowsUntil(long millis) {
      var rows = new RowsBuilder(256);
      for (; FLEET.dueMillis(FLEET.slot(next / cars.length, indexes[(int) (next % cars.length)])) < millis; next++) {
        add(next, rows);
        if (next % REPEAT_EVERY == 0) {
          add(Math.max(0, next - random.nextInt(2 * cars.length)), rows);
        }
      }
      return rows.build();
    }

    void add(long report, RowsBuilder rows) {
      int car = (int) (report % cars.length);
      Reading reading = FLEET.reading(cars[car], report / cars.length, indexes[car]);
      if (box.contains(reading.lonE7(), reading.latE7(), reading.timeMillis())) {
        text.clear();
        byte[] id = text.id(reading.sensor()).bytes().array();
        rows.add(id, 0, 17, reading.timeMillis(), reading.latE7(), reading.lonE7(), reading.valueE6());
        if (WORLD.hasTags()) {
          rows.tagLast(TAGS.code(new int[] {1 + reading.heading(), reading.isTruck() ? 2 : 1}));
        }
      }
    }
  }
}
