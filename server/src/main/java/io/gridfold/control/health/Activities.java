package io.gridfold.control.health;

import io.gridfold.control.health.LastHeartbeats.Activity;
import io.gridfold.tile.replica.Holdings;
import io.gridfold.tile.replica.Loads;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The sizes and rates of one node's replicas, put together from its {@link Loads}. Replicas that
 * rest cost nothing here. Owned by the main loop.
 */
public final class Activities {
  /** Smoothed rates below these count as none. */
  private static final double LEAST_ROWS_PER_SECOND = 1e-3;

  private static final double LEAST_CORES = 1e-6;

  private final Int2ObjectHashMap<Holdings.Load> byTile = new Int2ObjectHashMap<>();

  /** The tiles that have a rate. */
  private final Map<Integer, Activity> moving = new HashMap<>();

  private long rows;
  private long sealedRows;
  private long sealedBytes;
  private long lastNumber;
  private boolean complete;

  /** Whether it has had a whole report, and every one since. */
  boolean isComplete() {
    return complete;
  }

  public Collection<Activity> moving() {
    return moving.values();
  }

  public int count() {
    return byTile.size();
  }

  public long rows() {
    return rows;
  }

  public long sealedRows() {
    return sealedRows;
  }

  public long sealedBytes() {
    return sealedBytes;
  }

  public @Nullable Activity of(int tile) {
    if (moving.get(tile) instanceof Activity one) {
      return one;
    }
    return byTile.get(tile) instanceof Holdings.Load load ? new Activity(load, 0, 0) : null;
  }

  /** What an earlier start has checked must be checked again. */
  void onRestart() {
    byTile.replaceAll((_, load) -> load.unchecked());
    moving.replaceAll(
        (_, one) -> new Activity(one.load().unchecked(), one.rowsPerSecond(), one.queryCores()));
  }

  /** Takes a report that came this long after the last. */
  void take(Loads loads, long nanos) {
    complete = loads.whole() || (complete && loads.number() == lastNumber + 1);
    lastNumber = loads.number();
    loads.gone().forEach(this::remove);
    var news = new HashMap<Integer, Holdings.Load>();
    loads.changed().forEach(load -> news.put(load.tile(), load));
    if (loads.whole()) {
      byTile.keySet().stream()
          .filter(tile -> !news.containsKey(tile))
          .toList()
          .forEach(this::remove);
    }
    moving.forEach((tile, unchanged) -> news.putIfAbsent(tile, unchanged.load()));
    news.values().forEach(load -> take(load, nanos));
  }

  private void take(Holdings.Load load, long nanos) {
    Activity before = of(load.tile());
    remove(load.tile());
    byTile.put(load.tile(), load);
    add(load, 1);
    if (before != null) {
      double latest = (load.addedRows() - before.load().addedRows()) * 1e9 / (double) nanos;
      // Tiles are counted by this rate, so a feed that has just begun shows its whole at once.
      double rate =
          smooth(before.rowsPerSecond() > 0 ? before.rowsPerSecond() : Math.max(0, latest), latest);
      double cores =
          smooth(
              before.queryCores(),
              (double) (load.queryNanos() - before.load().queryNanos()) / nanos);
      if (rate > LEAST_ROWS_PER_SECOND || cores > LEAST_CORES) {
        moving.put(load.tile(), new Activity(load, rate, cores));
      }
    }
  }

  private void remove(int tile) {
    moving.remove(tile);
    if (byTile.remove(tile) instanceof Holdings.Load load) {
      add(load, -1);
    }
  }

  private void add(Holdings.Load load, int sign) {
    rows += sign * load.rows();
    sealedRows += sign * load.sealedRows();
    sealedBytes += sign * load.sealedBytes();
  }

  private static double smooth(double before, double now) {
    return 0.7 * before + 0.3 * Math.max(0, now);
  }
}
