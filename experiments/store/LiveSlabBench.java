package io.gridfold.store;

import io.gridfold.bench.workload.QueryMix;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Rows;
import io.gridfold.reading.Totals;
import io.gridfold.runtime.FileDisk;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * The rows between two checkpoints, in the store's merged runs and in cells that grow in place. The
 * latter are flattered: they keep no versions for readers, and hold a sensor's hash for its text.
 */
public final class LiveSlabBench {
  static final int LEAF_ROWS = Integer.getInteger("leafRows", 512);

  static final class Cell {
    int lonMin = Integer.MAX_VALUE, lonMax = Integer.MIN_VALUE;
    int latMin = Integer.MAX_VALUE, latMax = Integer.MIN_VALUE;
    long sum, min = Long.MAX_VALUE, max = Long.MIN_VALUE;
    int count, splitAt;
    boolean byLon;
    Cell low, high;
    int[] lons = new int[LEAF_ROWS], lats = new int[LEAF_ROWS], hashes = new int[LEAF_ROWS];
    long[] times = new long[LEAF_ROWS], values = new long[LEAF_ROWS];

    boolean add(int lon, int lat, long time, long value, int hash) {
      if (low != null) {
        if (!((byLon ? lon : lat) < splitAt ? low : high).add(lon, lat, time, value, hash)) {
          return false;
        }
      } else {
        for (int i = count - 1; i >= 0 && times[i] >= time; i--) {
          if (hashes[i] == hash && times[i] == time && lons[i] == lon && lats[i] == lat && values[i] == value) {
            return false;
          }
        }
        if (count == lons.length) {
          makeRoom();
          return add(lon, lat, time, value, hash);
        }
        lons[count] = lon;
        lats[count] = lat;
        times[count] = time;
        values[count] = value;
        hashes[count] = hash;
      }
      count++;
      sum += value;
      min = Math.min(min, value);
      max = Math.max(max, value);
      lonMin = Math.min(lonMin, lon);
      lonMax = Math.max(lonMax, lon);
      latMin = Math.min(latMin, lat);
      latMax = Math.max(latMax, lat);
      return true;
    }

    /** Splits at the median, or grows if every row is on one point. */
    void makeRoom() {
      if (lonMin == lonMax && latMin == latMax) {
        lons = Arrays.copyOf(lons, 2 * count);
        lats = Arrays.copyOf(lats, 2 * count);
        hashes = Arrays.copyOf(hashes, 2 * count);
        times = Arrays.copyOf(times, 2 * count);
        values = Arrays.copyOf(values, 2 * count);
        return;
      }
      byLon = 0.6 * (lonMax - lonMin) > latMax - latMin;
      int[] sorted = (byLon ? lons : lats).clone();
      Arrays.sort(sorted);
      splitAt = Math.max(sorted[count / 2], sorted[0] + 1);
      low = new Cell();
      high = new Cell();
      for (int i = 0; i < count; i++) {
        ((byLon ? lons[i] : lats[i]) < splitAt ? low : high).add(lons[i], lats[i], times[i], values[i], hashes[i]);
      }
      lons = lats = hashes = null;
      times = values = null;
    }

    void aggregate(Box box, Totals totals) {
      if (lonMax < box.lonFromE7() || lonMin >= box.lonUntilE7() || latMax < box.latFromE7() || latMin >= box.latUntilE7()) {
        return;
      }
      if (box.contains(lonMin, latMin, 0) && box.contains(lonMax, latMax, 0)) {
        totals.add(0, count, 0, sum, min, max);
      } else if (low != null) {
        low.aggregate(box, totals);
        high.aggregate(box, totals);
      } else {
        long n = 0, total = 0, least = Long.MAX_VALUE, most = 0;
        for (int i = 0; i < count; i++) {
          long out = ((lons[i] - box.lonFromE7()) | (box.lonUntilE7() - 1 - lons[i]) | (lats[i] - box.latFromE7()) | (box.latUntilE7() - 1 - lats[i])) >> 31;
          n += 1 + out;
          total += values[i] & ~out;
          least = Math.min(least, values[i] | (out >>> 1));
          most = Math.max(most, values[i] & ~out);
        }
        totals.add(0, n, 0, total, least, most);
      }
    }
  }

  public static void main(String[] args) {
    var tasks = new ArrayDeque<Runnable>();
    var stores = new NodeStores(new FileDisk(Path.of(args[0])), tasks::add, new Counters(), StoreSettings.standard(384 << 20));
    var boxes = new ArrayList<Box>();
    StoreBench.divide(Box.ALL, IntStream.range(0, 20_000).mapToObj(i -> StoreBench.FLEET.reading(StoreBench.WORLD, i)).toList(), 12, boxes);
    var tiles = IntStream.range(0, 12).mapToObj(i -> new StoreBench.Tile(i, boxes.get(i), stores)).toList();
    var mix = new QueryMix(StoreBench.WORLD, new QueryMix.Settings(List.of(50.0, 35.0, 14.0, 1.0), 0, 0, 600_000), StoreBench.ORIGIN);
    var random = new Random(1);
    for (int round = 0; round < 3; round++) {
      List<TileStore> runs = tiles.stream().map(tile -> stores.create("" + tile.number, _ -> {})).toList();
      List<Cell> cells = tiles.stream().map(_ -> new Cell()).toList();
      long[] nanos = new long[4];
      long[] counts = new long[2];
      long rows = 0, queries = 0;
      for (long at = round * 30_000L + 5; at <= (round + 1) * 30_000L; at += 5) {
        for (var tile : tiles) {
          Rows some = tile.rowsUntil(StoreBench.ORIGIN + at);
          long start = System.nanoTime();
          runs.get(tile.number).add(at, List.of(some));
          while (!tasks.isEmpty()) {
            tasks.poll().run();
          }
          long middle = System.nanoTime();
          for (int i = 0; i < some.size(); i++) {
            int hash = java.nio.ByteBuffer.wrap(some.sensorBytes()).getInt(some.sensorOffsets()[i] + 4);
            cells.get(tile.number).add(some.lonE7()[i], some.latE7()[i], some.timeMillis()[i], some.valueE6()[i], hash);
          }
          nanos[0] += middle - start;
          nanos[1] += System.nanoTime() - middle;
          rows += some.size();
        }
        for (int i = 0; i < 10; i++, queries++) {
          var drawn = mix.next(StoreBench.ORIGIN + at, random).box();
          var box = new Box(drawn.westE7(), drawn.eastE7(), drawn.southE7(), drawn.northE7(), 0, Box.FOREVER);
          var totals = new Totals[] {new Totals(1), new Totals(1)};
          long start = System.nanoTime();
          tiles.stream().filter(tile -> tile.box.overlaps(box)).forEach(tile -> runs.get(tile.number).current().aggregate(tile.box, Buckets.of(box), totals[0]));
          long middle = System.nanoTime();
          tiles.stream().filter(tile -> tile.box.overlaps(box)).forEach(tile -> cells.get(tile.number).aggregate(box, totals[1]));
          nanos[2] += middle - start;
          nanos[3] += System.nanoTime() - middle;
          counts[0] += totals[0].count(0);
          counts[1] += totals[1].count(0);
        }
      }
      System.out.printf(
          "merged runs: %d ns a row, %d us a query, %d matched; in place: %d ns a row, %d us a query, %d matched%n",
          nanos[0] / rows, nanos[2] / queries / 1000, counts[0] / queries, nanos[1] / rows, nanos[3] / queries / 1000, counts[1] / queries);
    }
  }
}
