package io.gridfold.query;

import io.gridfold.env.Tuning;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * The tiles for which another replica has just shown a short line. Passing a query on costs more
 * than searching it, so a crowded node does so only for those, and for one query now and then to
 * find out. Any thread may call, and a race costs one query more.
 */
final class RoomElsewhere {
  private static final long NEWS_NANOS = 100 * Tuning.MILLIS;
  private static final int MOST_TILES = 4_096;

  private record News(boolean hasRoom, long atNanos) {}

  private final LongSupplier clock;
  private final Map<Integer, News> byTile = new ConcurrentHashMap<>();

  RoomElsewhere(LongSupplier clock) {
    this.clock = clock;
  }

  /** Notes that another node has answered for a tile, and had a short line. */
  void onRoom(int tile) {
    put(tile, true);
  }

  boolean isWorthAsking(int tile) {
    if (byTile.get(tile) instanceof News news && clock.getAsLong() - news.atNanos < NEWS_NANOS) {
      return news.hasRoom;
    }
    put(tile, false);
    return true;
  }

  private void put(int tile, boolean hasRoom) {
    if (byTile.size() >= MOST_TILES) {
      byTile.clear();
    }
    byTile.put(tile, new News(hasRoom, clock.getAsLong()));
  }
}
