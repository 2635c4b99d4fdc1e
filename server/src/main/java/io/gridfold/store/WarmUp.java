package io.gridfold.store;

import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import io.gridfold.env.DiskFullException;
import io.gridfold.env.Meters;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Totals;
import java.util.ArrayDeque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Exercises a store of its own. Vector code is a hundred times slower until it is fully compiled,
 * and falls back whenever it takes a branch for the first time, so the rows and the questions are
 * as varied as real ones. One thread uses it.
 */
final class WarmUp {
  private static final int STEPS = 600;
  private static final int QUESTIONS_PER_STEP = 20;
  private static final int STEP_MILLIS = 100;
  private static final long START_MILLIS = 1L << 40;
  private static final int SPREAD_E7 = 1_000_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final TileStore store;

  private WarmUp(Disk disk, String folder, int leafRows) {
    var small = new StoreSettings(leafRows, 2048, 2048, 1 << 15, 1 << 17, 30_000, 1 << 22, 1 << 24);
    store = new NodeStores(disk, tasks::add, Meters.NONE, small).create(folder, _ -> {});
  }

  static void run(Disk disk, String folder, StoreSettings settings) {
    try {
      var warmUp = new WarmUp(disk, folder, settings.leafRows());
      for (int step = 0; step < STEPS; step++) {
        warmUp.step(step);
      }
    } catch (DiskFullException | DamagedFileException ignored) {
      // Real work then warms what is left.
    } finally {
      disk.delete(folder);
    }
  }

  private void step(int step) {
    long now = START_MILLIS + (long) step * STEP_MILLIS;
    Rows rows = rows(now, step % 40 < 4 ? 1 + step % 7 : 500);
    store.add(step, List.of(rows));
    store.add(step, List.of(rows(now, 3), step % 16 == 0 ? rows : rows(now, 1)));
    if (step % 40 < 4 || step % 3 == 0) {
      store.foldTail();
    }
    if (step % 60 == 19) {
      var _ = store.checkpoint();
    }
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
    for (int i = 0; i < QUESTIONS_PER_STEP; i++) {
      Buckets buckets = question(now, i);
      store.current().aggregate(Box.ALL, buckets, new Totals(buckets.count()));
    }
  }

  /**
   * Mostly traffic, with some rows late and many on one point. Now and then the values are wide.
   */
  private Rows rows(long now, int count) {
    var rows = new RowsBuilder(count);
    boolean wide = random.nextInt(200) == 0;
    for (int row = 0; row < count; row++) {
      boolean parked = random.nextInt(6) == 0;
      rows.add(
          (wide ? "" : "WARMINGCAR") + (1_000_000 + random.nextInt(20_000)),
          now - random.nextInt(random.nextInt(100) == 0 ? 20_000 : STEP_MILLIS),
          parked ? 0 : coordinate(random),
          parked ? 0 : coordinate(random),
          wide ? random.nextLong() >> 8 : parked ? 0 : random.nextInt(1500) * 100_000L);
    }
    return rows.build();
  }

  /** Mostly one window, some series and a few grids. Half of the boxes come again and again. */
  private Buckets question(long now, int number) {
    SplittableRandom place = number % 2 == 0 ? random : new SplittableRandom(random.nextInt(200));
    int half = (4 * SPREAD_E7) >> place.nextInt(9);
    int side = number == 0 && random.nextInt(8) == 0 ? 32 : 1;
    int spans = number % 9 == 1 ? 19 : 1;
    long window = random.nextLong(1_000, 40_000);
    return new Buckets(
        edges(coordinate(place) - half, 2 * half, side),
        edges(coordinate(place) - half, 2 * half, side),
        LongStream.rangeClosed(-spans, 0).map(edge -> now + edge * window / spans).toArray());
  }

  private static int[] edges(int from, int length, int intervals) {
    return IntStream.rangeClosed(0, intervals).map(i -> from + length / intervals * i).toArray();
  }

  private static int coordinate(SplittableRandom random) {
    return (int) random.nextGaussian(0, SPREAD_E7);
  }
}
