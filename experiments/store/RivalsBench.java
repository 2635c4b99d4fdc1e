package io.gridfold.store;

import io.gridfold.bench.workload.Query;
import io.gridfold.bench.workload.QueryMix;
import io.gridfold.bench.workload.Windows;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Totals;
import io.gridfold.runtime.FileDisk;
import java.lang.management.ManagementFactory;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Asks several builds the same questions in turn, each over its own copy of the same readings and
 * under its own class loader. {@code -Drivals} names folders that {@code run} has left, with their
 * {@code classes} and {@code tiles}, and a link {@code lib} to that build's jars. With {@code
 * -Dage=true} each build first ages its tiles as it would in a day.
 */
public final class RivalsBench {
  static final long HOUR = 3_600_000;
  static final long FROM = 1_800_000_012_345L / HOUR * HOUR;
  static final long MINUTE = 60_000;

  /** Uses only what 0.3.1 has too. A question is a box, a grid's side or 0 for an export, and edges in time. */
  public static final class Build implements ToLongFunction<long[]> {
    final List<TileStore> tiles;

    public Build(String folder) throws Exception {
      var standard = Arrays.stream(StoreSettings.class.getMethods()).filter(one -> one.getName().equals("standard")).findAny().get();
      var settings = (StoreSettings) standard.invoke(null, Arrays.copyOf(new Object[] {384L << 20, 0L}, standard.getParameterCount()));
      var tasks = new ArrayDeque<Runnable>();
      var disk = new FileDisk(Path.of(folder, "tiles"));
      var node = new NodeStores(disk, tasks::add, new Counters(), settings);
      tiles = disk.list("").stream().filter(name -> name.matches("\\d+")).map(name -> node.open(name, System.out::println)).toList();
      long start = cpuNanos();
      if (Boolean.getBoolean("age")) {
        var present = new RowsBuilder(0);
        IntStream.range(0, settings.slabRows()).forEach(row -> present.add("car", FROM + 48 * HOUR, row, row, 0));
        TileStore live = node.create("live", System.out::println);
        live.add(1, List.of(present.build()));
        var _ = live.checkpoint();
        for (TileStore tile : tiles) {
          settle(tasks);
          tile.retain(Box.ALL.during(0, FROM + HOUR));
          settle(tasks);
        }
      }
      double rows = tiles.stream().mapToLong(tile -> tile.size().rows()).sum();
      System.out.printf(
          "%s: %.0f M rows in %d segments, %.2f bytes a row, %.0f ns a row to age%n",
          folder,
          rows / 1e6,
          tiles.stream().mapToInt(tile -> tile.durable().files().size()).sum(),
          tiles.stream().mapToLong(tile -> tile.size().sealedBytes()).sum() / rows,
          (cpuNanos() - start) / rows);
    }

    static void settle(ArrayDeque<Runnable> tasks) {
      for (Runnable task; (task = tasks.poll()) != null; ) {
        task.run();
      }
    }

    static long cpuNanos() {
      return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    static int[] lines(long from, long until, long cells) {
      return LongStream.rangeClosed(0, cells).mapToInt(i -> (int) (from + (until - from) * i / cells)).toArray();
    }

    static long export(TileVersion version, Box box) {
      try {
        var scan = Arrays.stream(TileVersion.class.getMethods()).filter(one -> one.getName().equals("scan")).findAny().get();
        Object[] arguments = scan.getParameterCount() == 1 ? new Object[] {box} : new Object[] {box, scan.getParameterTypes()[1].getField("ALL").get(null)};
        var cursor = (TileVersion.Cursor) scan.invoke(version, arguments);
        long digest = 0;
        for (var page = cursor.next(10_000); page != null; page = cursor.next(10_000)) {
          for (int row = 0; row < page.size(); row++) {
            digest += page.timeMillis()[row] * page.sensorBytes()[page.sensorOffsets()[row + 1] - 2];
          }
        }
        return digest;
      } catch (ReflectiveOperationException e) {
        throw new AssertionError(e);
      }
    }

    @Override
    public long applyAsLong(long[] q) {
      if (q[4] == 0) {
        return tiles.stream().mapToLong(tile -> export(tile.current(), new Box((int) q[0], (int) q[1], (int) q[2], (int) q[3], q[5], q[6]))).sum();
      }
      var buckets = new Buckets(lines(q[0], q[1], q[4]), lines(q[2], q[3], q[4]), Arrays.copyOfRange(q, 5, q.length));
      var totals = new Totals(buckets.count());
      tiles.forEach(tile -> tile.current().aggregate(Box.ALL, buckets, totals));
      long digest = 0;
      for (int i = 0; i < totals.buckets(); i++) {
        digest += totals.count(i) == 0 ? 0 : (i + 1) * (totals.count(i) + totals.sumE6(i).longValue() + 3 * totals.minE6(i) + 7 * totals.maxE6(i));
      }
      return digest;
    }
  }

  record Kind(String name, int side, boolean saved, LongFunction<long[]> times) {}

  static final List<ToLongFunction<long[]>> BUILDS = new ArrayList<>();
  static final Random RANDOM = new Random(Long.getLong("boxes", 2));

  @SuppressWarnings("unchecked")
  public static void main(String[] args) throws Exception {
    for (String folder : System.getProperty("rivals").split(",")) {
      var urls = new ArrayList<URL>(List.of(Path.of(folder, "classes").toUri().toURL()));
      for (Path jar : Files.list(Path.of(folder, "lib")).toList()) {
        urls.add(jar.toUri().toURL());
      }
      urls.add(RivalsBench.class.getProtectionDomain().getCodeSource().getLocation());
      var loader = new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
      BUILDS.add((ToLongFunction<long[]>) loader.loadClass(Build.class.getName()).getConstructor(String.class).newInstance(folder));
    }
    if (Boolean.getBoolean("age")) {
      return;
    }
    LongFunction<long[]> ten = end -> new long[] {end - 10 * MINUTE, end};
    var kinds =
        List.of(
            new Kind("ten minutes", 1, false, ten),
            new Kind("ten minutes, saved", 1, true, ten),
            new Kind("one minute", 1, false, end -> new long[] {end - MINUTE, end}),
            new Kind("ten windows", 1, false, end -> LongStream.range(0, 20).map(i -> end - (19 - i) * MINUTE).toArray()),
            new Kind("heat map", 64, false, ten),
            new Kind("export", 0, false, ten),
            new Kind("whole hour", 1, false, _ -> new long[] {FROM, FROM + HOUR}));
    System.out.println("mean/p99 us of CPU, for each build");
    for (Query.Size size : List.of(Query.Size.STREET, Query.Size.DISTRICT, Query.Size.CITY)) {
      List<long[]> boxes = boxes(size, size == Query.Size.CITY ? 200 : 2_000);
      for (Kind kind : kinds) {
        if (kind.side == 1 || size == (kind.side == 0 ? Query.Size.STREET : Query.Size.CITY)) {
          time(size, kind, kind.side == 1 ? boxes : boxes.subList(0, 40));
        }
      }
    }
  }

  static List<long[]> boxes(Query.Size size, int count) {
    var shares = Arrays.stream(Query.Size.values()).map(one -> one == size ? 100.0 : 0).toList();
    var settings = new QueryMix.Settings(shares, StoreBench.WORKLOAD.queries().shapes(), Windows.trailing(HOUR), 0, 0, 0);
    var mix = new QueryMix(StoreBench.WORLD, settings, FROM + HOUR);
    var boxes = new ArrayList<long[]>();
    while (boxes.size() < count) {
      var place = mix.next(FROM + HOUR, RANDOM).box();
      long[] box = {place.westE7(), place.eastE7(), place.southE7(), place.northE7(), 1, 0, Box.FOREVER};
      if (BUILDS.getLast().applyAsLong(box) != 0) {
        boxes.add(box);
      }
    }
    return boxes;
  }

  /** Only the last of four rounds counts. A new box moves its edge in each. */
  static void time(Query.Size size, Kind kind, List<long[]> boxes) {
    long[][] nanos = new long[BUILDS.size()][boxes.size()];
    long[] ends = RANDOM.longs(boxes.size(), FROM + 20 * MINUTE, FROM + 50 * MINUTE).toArray();
    for (int round = 0; round < 4; round++) {
      for (int first = 0; first < boxes.size(); first += 20) {
        long[][] questions = new long[20][];
        for (int i = 0; i < 20; i++) {
          long[] box = boxes.get(first + i);
          box[1] += kind.saved ? 0 : 1;
          box[4] = kind.side;
          questions[i] = LongStream.concat(Arrays.stream(box, 0, 5), Arrays.stream(kind.times.apply(ends[first + i] + 5_000 * round))).toArray();
        }
        long[] digests = new long[BUILDS.size()];
        for (int build = 0; build < BUILDS.size(); build++) {
          for (int i = 0; i < 20; i++) {
            long start = Build.cpuNanos();
            digests[build] += BUILDS.get(build).applyAsLong(questions[i]);
            nanos[build][first + i] = Build.cpuNanos() - start;
          }
        }
        if (Arrays.stream(digests).distinct().count() > 1) {
          throw new AssertionError("the builds answer differently: " + kind.name);
        }
      }
    }
    System.out.printf("%-9s%-19s", size, kind.name);
    Arrays.stream(nanos).forEach(own -> System.out.printf("%16s", DaysBench.meanAndP99(own, 1_000)));
    System.out.println();
  }
}
