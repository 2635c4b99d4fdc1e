package io.gridfold.store;

import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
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
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.LongFunction;

/**
 * A row's cost in the stores of several builds, which take turns in one thread, so that a busy
 * machine slows them alike. The cars report in another order each time. See README.md.
 */
public final class RowBench implements LongFunction<long[]> {
  static final int TILES = Integer.getInteger("tiles", 6);

  /** A prime. */
  static final int CARS = Integer.getInteger("carsATile", 666_013);

  static final int SECONDS = Integer.getInteger("seconds", 80);
  static final int UNTIMED = Integer.getInteger("untimed", 20);
  static final int CHECKPOINT = Integer.getInteger("checkpoint", 12) * 1_000;
  static final long ORIGIN = 1_800_000_012_345L;
  static final int PERIOD = 5_000;
  static final int BEAT = 20;
  static final int FOLD = 200;

  /** Rows, and the nanoseconds of adding, folding and checkpoints. */
  final long[] counts = new long[4];

  final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  final List<TileStore> tiles = new ArrayList<>();
  final SplittableRandom random = new SplittableRandom(1);
  final NodeStores stores;

  public static void main(String[] args) throws Exception {
    String[] rivals = System.getProperty("rivals").split(",");
    var benches = new ArrayList<LongFunction<long[]>>();
    for (String lib : rivals) {
      var urls = new ArrayList<URL>(List.of(RowBench.class.getProtectionDomain().getCodeSource().getLocation()));
      for (Path jar : Files.list(Path.of(lib)).toList()) {
        urls.add(jar.toUri().toURL());
      }
      var loader = new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
      Object bench = loader.loadClass(RowBench.class.getName()).getConstructor(String.class).newInstance(args[0] + benches.size());
      benches.add((LongFunction<long[]>) bench);
    }
    long[][] sums = new long[rivals.length][];
    for (long at = 0; at < SECONDS * 1_000L; at += FOLD) {
      for (int i = 0; i < rivals.length; i++) {
        sums[i] = benches.get(i).apply(at);
      }
    }
    for (int i = 0; i < rivals.length; i++) {
      double rows = sums[i][0];
      System.out.printf("%s: add %.0f ns, fold %.0f, checkpoints %.0f, all %.0f%n",
          rivals[i], sums[i][1] / rows, sums[i][2] / rows, sums[i][3] / rows, (sums[i][1] + sums[i][2] + sums[i][3]) / rows);
    }
    for (int repeats : Boolean.getBoolean("cold") ? new int[] {1, 3, 10, 100, 500} : new int[0]) {
      long[][] nanos = new long[rivals.length][15];
      for (int round = 0; round < 15; round++) {
        for (int i = 0; i < rivals.length; i++) {
          nanos[i][round] = benches.get(i).apply(-repeats)[0];
        }
      }
      System.out.println(repeats + " repeats from a cold disk, median us: "
          + Arrays.stream(nanos).map(all -> Arrays.stream(all).sorted().toArray()[7] / 1_000).toList());
    }
  }

  public RowBench(String folder) {
    StoreSettings settings = StoreSettings.standard(384 << 20, 9L << 30);
    stores = new NodeStores(new FileDisk(Path.of(folder)), timed(2), timed(3), () -> 0, new Counters(), settings);
    for (int i = 0; i < TILES; i++) {
      tiles.add(stores.create("" + i, System.out::println));
    }
  }

  Executor timed(int kind) {
    return task -> tasks.add(() -> time(kind, task));
  }

  void time(int kind, Runnable task) {
    long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    task.run();
    counts[kind] += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
  }

  @Override
  public long[] apply(long first) {
    if (first < 0) {
      return new long[] {repeatCold((int) -first)};
    }
    if (first == UNTIMED * 1_000L) {
      Arrays.fill(counts, 0);
    }
    for (long at = first; at < first + FOLD; at += BEAT) {
      for (int i = 0; i < TILES; i++) {
        TileStore tile = tiles.get(i);
        Rows rows = rows(at);
        long cut = at + 1;
        time(1, () -> tile.add(cut, List.of(rows)));
        counts[0] += rows.size();
        if ((at + FOLD * i / TILES) % FOLD < BEAT) {
          tile.foldTail();
        }
        if ((at + BEAT + (long) CHECKPOINT * i / TILES) % CHECKPOINT < BEAT) {
          var _ = tile.checkpoint();
        }
        while (tasks.poll() instanceof Runnable task) {
          task.run();
        }
      }
      if (at % 100 == 0) {
        stores.tick();
      }
    }
    return counts;
  }

  /** The time that so many repeats of saved rows take, once the files have left the page cache. */
  long repeatCold(int count) {
    var version = (Version) tiles.getFirst().current();
    version.hot().slabs().forEach(slab -> slab.rows().evict());
    version.segments().forEach(segment -> segment.run().evict());
    var rows = new RowsBuilder(count);
    while (rows.size() < count) {
      add(random.nextLong((SECONDS - 30) * 1_000L * CARS / PERIOD), rows);
    }
    long start = System.nanoTime();
    tiles.getFirst().add(SECONDS * 1_000L, List.of(rows.build()));
    return System.nanoTime() - start;
  }

  /** One row in 100 is up to a minute late, and one in 1,000 comes again within two periods. */
  Rows rows(long at) {
    long from = at * CARS / PERIOD;
    long until = (at + BEAT) * CARS / PERIOD;
    var rows = new RowsBuilder((int) (until - from) * 101 / 100);
    for (long slot = from; slot < until; slot++) {
      add(slot, rows);
      if (slot % 1_000 == 0) {
        add(Math.max(0, slot - random.nextInt(2 * CARS)), rows);
      }
    }
    return rows.build();
  }

  final byte[] id = "WKST0000000000000".getBytes();

  void add(long slot, RowsBuilder rows) {
    long tick = slot / CARS;
    long car = ((slot % CARS) * (1_000_003 + 30 * (mix(tick) >>> 44)) + tick) % CARS;
    long own = mix(car);
    long draw = mix(own + tick);
    for (long rest = car, at = id.length - 1; at > 8; rest /= 10) {
      id[(int) at--] = (byte) ('0' + rest % 10);
    }
    long time = ORIGIN + slot * PERIOD / CARS - ((draw >>> 32) % 100 == 0 ? 5_001 + (draw & 0xFFFF) % 55_000 : 0);
    int lat = (int) ((own & 0xFFFFF) + (own >>> 20 & 0x3FF) * tick);
    int lon = (int) ((own >>> 32 & 0xFFFFF) + (own >>> 54) * tick);
    rows.add(id, 0, id.length, time, lat, lon, (draw >>> 50) % 900 * 100_000);
  }

  static long mix(long number) {
    long mixed = (number + 1) * 0x9E3779B97F4A7C15L;
    mixed = (mixed ^ (mixed >>> 32)) * 0xD1342543DE82EF95L;
    return mixed ^ (mixed >>> 29);
  }
}
