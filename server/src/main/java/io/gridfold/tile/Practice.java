package io.gridfold.tile;

import io.gridfold.env.DamagedFileException;
import io.gridfold.env.OutdatedException;
import io.gridfold.env.Tuning;
import io.gridfold.env.Turn;
import io.gridfold.ledger.Context;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Totals;
import io.gridfold.store.TileVersion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Keeps a node that takes a fast feed, and next to no queries, fit for them. It makes up searches
 * and throws their results away. Code that has never run searches tens of times more slowly, and
 * beside such a feed there are no cores to make up for that. Owned by the main loop.
 */
public final class Practice {
  /** A search costs about a hundredth of what so many rows do. */
  private static final int ROWS_A_SEARCH = 20_000;

  /** While the code is cold, a second's searches end after this. */
  private static final long MOST_NANOS = 250 * Tuning.MILLIS;

  private static final long MOST_MILLIS = 20 * 60_000;

  private record Exercise(TileVersion version, Box tile, Zoom zoom, long searches) {}

  private record Seen(long rows, Zoom zoom) {}

  private final Context context;
  private final Tiles tiles;
  private final SearchSamples real;
  private final LongConsumer counter;
  private Map<Integer, Seen> seen = Map.of();
  private boolean running;

  public Practice(Context context, Tiles tiles, Aggregator aggregator) {
    this.context = context;
    this.tiles = tiles;
    real = aggregator.samples();
    counter =
        context.counter(
            "gridfold_practice_searches_total", "Searches that were made up to warm the code.");
  }

  public void start() {
    context.loop().every(Tuning.SECONDS, this::plan);
  }

  private void plan() {
    var seenNow = new HashMap<Integer, Seen>();
    var exercises = new ArrayList<Exercise>();
    for (Replica replica : tiles.awake()) {
      if (replica.follower instanceof Follower follower) {
        TileVersion version = follower.store.current();
        long rows = version.slabRows();
        Seen before = seen.getOrDefault(replica.id(), new Seen(rows, new Zoom()));
        seenNow.put(replica.id(), new Seen(rows, before.zoom));
        long searches = rows / ROWS_A_SEARCH - before.rows / ROWS_A_SEARCH;
        if (searches > 0) {
          exercises.add(new Exercise(version, replica.kept, before.zoom, searches));
        }
      }
    }
    seen = seenNow;
    if (real.takeCount() < exercises.stream().mapToLong(Exercise::searches).sum() && !running) {
      running = true;
      long nowMillis = context.env().wallClock().millis();
      context
          .loop()
          .offload(context.env().heavy(), () -> run(exercises, nowMillis), _ -> running = false);
    }
  }

  private boolean run(List<Exercise> exercises, long nowMillis) {
    long endNanos = context.nowNanos() + MOST_NANOS;
    var random = new SplittableRandom(endNanos);
    try {
      return Turn.runUntil(
          () -> context.nowNanos() - endNanos > 0,
          () -> exercises.forEach(exercise -> search(exercise, nowMillis, random)));
    } catch (RuntimeException failure) {
      context.loop().onReadFailed(failure);
      return false;
    }
  }

  private void search(Exercise exercise, long nowMillis, SplittableRandom random) {
    for (long left = exercise.searches; left > 0; left--) {
      Box place = exercise.zoom.next(exercise.tile, random);
      var buckets =
          new Buckets(
              new int[] {place.lonFromE7(), place.lonUntilE7()},
              new int[] {place.latFromE7(), place.latUntilE7()},
              times(nowMillis, random));
      Box clip = buckets.bounds().intersect(exercise.tile);
      if (clip.isEmpty() || exercise.version.isPastItsIndex(clip)) {
        continue;
      }
      var totals = new Totals(buckets.count());
      try {
        totals.addPacked(exercise.version.packed(clip, buckets));
      } catch (DamagedFileException | OutdatedException _) {
        // Damage is reported by the query or the scrub that meets it.
        return;
      }
      exercise.zoom.onCount(IntStream.range(0, buckets.count()).mapToLong(totals::count).sum());
      counter.accept(1);
      Turn.giveWay();
    }
  }

  /** The edges of one window, or now and then of a series. Most end about now. */
  private static long[] times(long nowMillis, SplittableRandom random) {
    long until = nowMillis - random.nextLong(1 + (MOST_MILLIS >> random.nextInt(20)));
    int spans = random.nextInt(4) == 0 ? random.nextInt(2, 20) : 1;
    long step = 1 + random.nextLong(MOST_MILLIS) / spans;
    return LongStream.rangeClosed(-spans, 0).map(edge -> until + edge * step).toArray();
  }

  /** A tile's boxes, which close in on where its rows lie. One thread uses it at a time. */
  private static final class Zoom {
    private static final int FEW_ROWS = 500;
    private static final int MOST_MISSES = 16;

    private Box outer = Box.ALL;
    private Box last = Box.ALL;
    private int misses;

    /** A part of the last box that had rows, or else the last again, as a dashboard would ask. */
    Box next(Box tile, SplittableRandom random) {
      if (random.nextBoolean()) {
        Box all = outer.intersect(tile);
        long width = Math.ceilDiv((long) all.lonUntilE7() - all.lonFromE7(), 2);
        long height = Math.ceilDiv((long) all.latUntilE7() - all.latFromE7(), 2);
        long lon = all.lonFromE7() + offset(width, random);
        long lat = all.latFromE7() + offset(height, random);
        last =
            new Box(
                (int) lon, (int) (lon + width), (int) lat, (int) (lat + height), 0, Box.FOREVER);
      }
      return last;
    }

    /** Often at either end, since tiles are divided where the rows are dense. */
    private static long offset(long side, SplittableRandom random) {
      return Math.clamp(random.nextLong(-side, 2 * side), 0, side - 1);
    }

    void onCount(long rows) {
      if (rows > FEW_ROWS && !last.equals(outer)) {
        outer = last;
        misses = 0;
      } else if (++misses == MOST_MISSES) {
        outer = Box.ALL;
        misses = 0;
      }
    }
  }
}
