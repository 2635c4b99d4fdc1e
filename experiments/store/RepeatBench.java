package io.gridfold.store;

import static io.gridfold.store.StoreBench.*;

import io.gridfold.env.Work;
import io.gridfold.reading.*;
import io.gridfold.runtime.FileDisk;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.atomic.LongAdder;

/**
 * What adding a row costs one tile of twelve, with 19 minutes stored, by the way in which it comes.
 * It runs on one thread and a fake clock, and asks no queries. See README.md.
 */
public final class RepeatBench {
  static final int TILE_CARS = Integer.getInteger("tileCars", 166_667);
  static final int STORM_CARS = Integer.getInteger("stormCars", 80_000);
  static final int STEP = 20;
  static final SplittableRandom RANDOM = new SplittableRandom(SEED);
  static final long[] WORK = new long[Work.values().length];
  static final byte[] ID = "WVWZZZ00000000000".getBytes();
  static final Counters COUNTERS = new Counters();

  /** For each step, the slots of the feed that come then. */
  static final Map<Long, List<Long>> DELAYED = new HashMap<>();

  static NodeStores stores;
  static TileStore store;
  static long at;
  static long distinct;
  static long stormCar;

  public static void main(String[] args) {
    var settings = StoreSettings.standard(Long.getLong("cacheBytes", 182 << 20), Long.getLong("hotBytes", 8L << 30));
    // A tile has a twelfth of the node's filters, and the storm's few tiles a fifth each.
    settings =
        new StoreSettings(
            settings.leafRows(), settings.tailRows(), 131_072, settings.slabRows(), settings.segmentRows(),
            settings.recentMillis(), settings.cacheBytes() / Integer.getInteger("share", 1), settings.hotBytes());
    stores = new NodeStores(new FileDisk(Path.of(args[0])), timed(FOLD_NANOS), timed(SEAL_NANOS), () -> 0, COUNTERS, settings);
    store = stores.create("0", System.out::println);
    Work.counting((work, units) -> WORK[work.ordinal()] += units, () -> {
      phase("history", HISTORY - 60_000);
      phase("punctual", 60_000);
      for (String name : System.getProperty("phases", "storm").split(",")) {
        phase(name, name.equals("scrambled") ? 300_000 : 60_000);
      }
    });
  }

  static void phase(String name, long millis) {
    System.out.println("begin " + name);
    Arrays.fill(WORK, 0);
    List.of(FOLD_NANOS, SEAL_NANOS).forEach(LongAdder::reset);
    long adding = 0;
    long offered = 0;
    for (long end = at + millis; at < end; at += STEP) {
      Rows rows = rows(name);
      offered += rows.size();
      long start = THREAD.getCurrentThreadCpuTime();
      store.add(at, List.of(rows));
      adding += THREAD.getCurrentThreadCpuTime() - start;
      if (at % 15_000 == 0 || store.size().memoryBytes() > 64 << 20) {
        store.checkpoint();
      } else if (at % 180 == 0) {
        store.foldTail();
      }
      if (at % 100 == 0) {
        stores.tick();
      }
      if (at % 1_200 == 0) {
        store.scrub(new Scrub(), 1);
      }
      for (Runnable task; (task = TASKS.get().poll()) != null; ) {
        task.run();
      }
    }
    double rows = offered;
    System.out.printf(
        "%-10s %5.1f M rows: add %4.0f ns, fold %4.0f, files %4.0f; a row: %.3f filtered, %.3f sought, %.4f probed; %d files, pool %d MiB%s%n",
        name, rows / 1e6, adding / rows, FOLD_NANOS.sum() / rows, SEAL_NANOS.sum() / rows,
        WORK[Work.ROW_FILTERED.ordinal()] / rows, WORK[Work.ROW_SOUGHT.ordinal()] / rows, WORK[Work.ROW_PROBED.ordinal()] / rows,
        store.durable().files().size(), COUNTERS.get("gridfold_hot_bytes") >> 20,
        store.size().rows() == distinct ? "" : "; WRONG: " + store.size().rows() + " rows for " + distinct);
  }

  /**
   * The feed has 1% of its rows up to a minute late. "disorder" has all up to 15 s late, and "scrambled" half of them
   * up to ten minutes. "resends" brings the feed of two minutes ago again, and "stormAgain" the storm.
   */
  static Rows rows(String name) {
    var rows = new RowsBuilder(1024);
    long slots = (long) TILE_CARS * STEP / PERIOD;
    for (long slot = at / STEP * slots; slot < (at / STEP + 1) * slots; slot++) {
      long late =
          name.equals("scrambled") && RANDOM.nextBoolean() ? RANDOM.nextLong(600_000)
              : RANDOM.nextInt(100) == 0 ? RANDOM.nextLong(60_000)
              : name.equals("disorder") ? RANDOM.nextLong(15_000) : 0;
      DELAYED.computeIfAbsent((at + late) / STEP, _ -> new ArrayList<>()).add(slot);
    }
    for (long slot : Objects.requireNonNullElse(DELAYED.remove(at / STEP), List.<Long>of())) {
      add(rows, slot % TILE_CARS, slot * STEP / slots);
      distinct++;
    }
    for (long slot = (at - 120_000) / STEP * slots, i = 0; name.equals("resends") && i < slots; i++, slot++) {
      if (at >= 120_000) {
        add(rows, slot % TILE_CARS, slot * STEP / slots);
      }
    }
    for (int i = 0; name.startsWith("storm") && i < STORM_CARS * STEP / 60_000; i++) {
      boolean again = name.equals("stormAgain") || (stormCar > 0 && RANDOM.nextInt(21) == 0);
      long car = again ? RANDOM.nextLong(stormCar) : stormCar++;
      for (int tick = 0; tick < 240; tick++) {
        add(rows, TILE_CARS + car, (tick * 77 + car) % 240 * (HISTORY / 240) + car % (HISTORY / 240));
      }
      distinct += again ? 0 : 240;
    }
    return rows.build();
  }

  /** A car drives straight through a square of 30 km, at up to 12 m/s. */
  static void add(RowsBuilder rows, long car, long millis) {
    long own = mix(car);
    long noise = mix(own + millis);
    for (long i = 16, rest = car; i > 7; i--, rest /= 10) {
      ID[(int) i] = (byte) ('0' + rest % 10);
    }
    int lon = Math.floorMod((own >>> 40) + millis * (byte) own / 128 + (noise & 511), 3_000_000);
    int lat = Math.floorMod((own >>> 16 & 0xFFFFFF) + millis * (byte) (own >> 8) / 128 + (noise >> 9 & 511), 3_000_000);
    rows.add(ID, 0, ID.length, ORIGIN + millis, 480_000_000 + lat, 110_000_000 + lon, (noise >>> 54) * 100_000);
  }

  static long mix(long number) {
    long mixed = (number + SEED) * 0x9E3779B97F4A7C15L;
    mixed = (mixed ^ mixed >>> 31) * 0xD1342543DE82EF95L;
    return mixed ^ mixed >>> 29;
  }
}
