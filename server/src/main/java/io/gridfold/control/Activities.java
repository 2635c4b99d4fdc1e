package io.gridfold.control;

import io.gridfold.control.LastHeartbeats.Activity;
import io.gridfold.tile.Holdings;
import io.gridfold.tile.Loads;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The sizes and rates of one node's replicas, put together from its {@link Loads}. Replicas that
 * rest cost nothing here. Owned by the main loop.
 */
final class Activities {
  /** Smoothed rates below these count as none. */
  private static final double LEAST_ROWS_PER_SECOND = 1e-3;

  private static final double LEAST_CORES = 1e-6;

  private final Map<Integer, Activity> byTile = new LinkedHashMap<>();

  /** The tiles that have a rate. */
  private final Set<Integer> moving = new HashSet<>();

  private long lastNumber;
  private boolean complete;

  /** Whether it has had a whole report, and every one since. */
  boolean isComplete() {
    return complete;
  }

  Collection<Activity> all() {
    return byTile.values();
  }

  @Nullable Activity of(int tile) {
    return byTile.get(tile);
  }

  /** Takes a report that came this long after the last. */
  void take(Loads loads, long nanos) {
    complete = loads.whole() || (complete && loads.number() == lastNumber + 1);
    lastNumber = loads.number();
    loads.gone().forEach(byTile::remove);
    var news = new LinkedHashMap<Integer, Holdings.Load>();
    loads.changed().forEach(load -> news.put(load.tile(), load));
    if (loads.whole()) {
      byTile.keySet().retainAll(news.keySet());
    }
    for (int tile : moving) {
      if (byTile.get(tile) instanceof Activity unchanged) {
        news.putIfAbsent(tile, unchanged.load());
      }
    }
    moving.clear();
    news.values().forEach(load -> byTile.put(load.tile(), next(load, nanos)));
  }

  private Activity next(Holdings.Load load, long nanos) {
    if (byTile.get(load.tile()) instanceof Activity before) {
      double rows =
          smooth(
              before.rowsPerSecond(), (load.rows() - before.load().rows()) * 1e9 / (double) nanos);
      double cores =
          smooth(
              before.queryCores(),
              (double) (load.queryNanos() - before.load().queryNanos()) / nanos);
      if (rows > LEAST_ROWS_PER_SECOND || cores > LEAST_CORES) {
        moving.add(load.tile());
        return new Activity(load, rows, cores);
      }
    }
    return new Activity(load, 0, 0);
  }

  private static double smooth(double before, double now) {
    return 0.7 * before + 0.3 * Math.max(0, now);
  }
}
