package io.gridfold.chaos.history;

import io.gridfold.chaos.fleet.Outline;
import io.gridfold.chaos.fleet.Tags;
import org.jspecify.annotations.Nullable;

/**
 * Which of the readings in a query's box count: those in a region and a range of values, with some
 * tags, and of some sensors.
 */
public record Narrowing(
    @Nullable Outline outline, long minE6, long maxE6, @Nullable Where where, @Nullable Cars cars) {
  public static final long BEYOND_E6 = 1_000_000_000_000_000_000L;

  public Narrowing(@Nullable Outline outline, long minE6, long maxE6, @Nullable Where where) {
    this(outline, minE6, maxE6, where, null);
  }

  public boolean keeps(long sensor, int lonE7, int latE7, long valueE6, Tags tags) {
    return valueE6 >= minE6
        && valueE6 <= maxE6
        && (cars == null || cars.has(sensor))
        && (where == null || where.keeps(tags))
        && (outline == null || outline.contains(lonE7, latE7));
  }
}
