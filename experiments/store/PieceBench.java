package io.gridfold.store;

import static io.gridfold.store.StoreBench.FLEET;
import static io.gridfold.store.StoreBench.ORIGIN;
import static io.gridfold.store.StoreBench.SAMPLE;
import static io.gridfold.store.StoreBench.THREAD;
import static io.gridfold.store.StoreBench.WORLD;

import io.gridfold.bench.workload.MapView;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Piece;
import io.gridfold.runtime.FileDisk;
import io.gridfold.store.StoreBench.Tile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** The CPU time and heap that one node's map pages take, on one thread. See README.md. */
public final class PieceBench {
  static final int PAGES = Integer.getInteger("pages", 1_000);
  static final int STEP_MILLIS = 20;
  static final int FRAME_STEPS = 2_000 / STEP_MILLIS;
  static final int REPORT_MILLIS = Integer.getInteger("reportMillis", 10_000);
  static final int PHASE_MILLIS = Integer.getInteger("phaseMillis", 10_000);
  static final int PANES = Integer.getInteger("panes", 11);

  static List<Tile> tiles;
  static long at;

  public static void main(String[] args) {
    var counters = new Counters();
    var settings = StoreSettings.standard(384 << 20, 9L << 30);
    var stores = new NodeStores(new FileDisk(Path.of(args[0])), PieceBench::later, PieceBench::later, () -> at * 1_000_000, counters, settings);
    var boxes = new ArrayList<Box>();
    StoreBench.divide(Box.ALL, IntStream.range(0, 20_000).mapToObj(i -> FLEET.reading(WORLD, i)).toList(), StoreBench.TILES, boxes);
    tiles = IntStream.range(0, boxes.size()).filter(i -> i % SAMPLE == Integer.getInteger("phase", 0)).mapToObj(i -> new Tile(i, boxes.get(i), stores)).toList();
    while (at < StoreBench.HISTORY) {
      feed(180);
    }
    var random = new Random(2);
    var views = new MapView[PAGES];
    long frameNanos = 0, foldNanos = 0, bytes = 0, shares = 0, scanned = 0;
    for (int step = 1; step * STEP_MILLIS <= REPORT_MILLIS + StoreBench.LIVE; step++) {
      foldNanos += feed(STEP_MILLIS);
      // The first report is of the feed alone.
      for (int page = step % FRAME_STEPS; page < PAGES && step * STEP_MILLIS > REPORT_MILLIS; page += FRAME_STEPS) {
        if (views[page] == null || random.nextInt(30) == 0) {
          views[page] = MapView.random(WORLD, ORIGIN + at, random);
        }
        long until = ORIGIN + at - (ORIGIN + at - views[page].level() * PHASE_MILLIS) % 60_000 + 60_000;
        long start = THREAD.getCurrentThreadCpuTime();
        for (MapView.Piece piece : views[page].pieces()) {
          Buckets buckets = new Piece(views[page].level(), (int) piece.x(), (int) piece.y()).during(until - 660_000, until, PANES);
          for (Tile tile : tiles) {
            if (tile.box.overlaps(buckets.bounds())) {
              long[] packed = tile.store.current().packed(tile.box, buckets);
              bytes += 8L * packed.length;
              scanned += packed[1];
              shares++;
            }
          }
        }
        frameNanos += THREAD.getCurrentThreadCpuTime() - start;
      }
      if (step * STEP_MILLIS % REPORT_MILLIS == 0) {
        double scale = SAMPLE * 1e3 / REPORT_MILLIS;
        System.out.printf(
            "second %d of the minute: frames %.2f cores, folds %.2f; a second: %.0f shares, %.0f MB, %.0fM rows scanned; heap %d MiB%n",
            (ORIGIN + at) / 1000 % 60, frameNanos * scale / 1e9, foldNanos * scale / 1e9, shares * scale, bytes * scale / 1e6, scanned * scale / 1e6, SAMPLE * counters.get("gridfold_piece_bytes") >> 20);
        frameNanos = foldNanos = bytes = shares = scanned = 0;
      }
    }
  }

  static void later(Runnable task) {
    StoreBench.TASKS.get().add(task);
  }

  /** Returns the time that folding took. */
  static long feed(long millis) {
    at += millis;
    tiles.forEach(tile -> tile.store.add(at, List.of(tile.rowsUntil(ORIGIN + at))));
    long start = THREAD.getCurrentThreadCpuTime();
    if (at % 180 < millis) {
      tiles.forEach(tile -> tile.store.foldTail());
    }
    RegionBench.runTasks();
    long nanos = THREAD.getCurrentThreadCpuTime() - start;
    for (Tile tile : tiles) {
      if ((at + StoreBench.CHECKPOINT * tile.number / StoreBench.TILES) % StoreBench.CHECKPOINT < millis) {
        var _ = tile.store.checkpoint();
      }
    }
    RegionBench.runTasks();
    return nanos;
  }
}
