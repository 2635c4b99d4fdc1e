package io.gridfold.chaos.load;

import io.gridfold.chaos.fleet.Crowd;
import io.gridfold.chaos.fleet.Fleet;
import io.gridfold.chaos.fleet.Row;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Where the crowd is at each time. It stays for {@code staySeconds} in each district, and with 0
 * never gathers.
 */
record Tour(Fleet fleet, long seed, long startMs, int staySeconds) {
  /**
   * Its share at each stop in turn. By default a tile is left alone below 320,000 readings a
   * second, so a feed of 400,000 needs a crowd of nearly all of them.
   */
  private static final List<Integer> PERCENTS = List.of(0, 90, 90, 33);

  @Nullable Crowd at(long nowMs) {
    long stop = staySeconds == 0 ? 0 : (nowMs - startMs) / (staySeconds * 1_000L);
    int percent = PERCENTS.get(Math.floorMod(stop, PERCENTS.size()));
    Row centre = fleet.traffic(0, 0, new SplittableRandom(seed - stop));
    return percent == 0 ? null : new Crowd(centre.latE7(), centre.lonE7(), percent);
  }
}
