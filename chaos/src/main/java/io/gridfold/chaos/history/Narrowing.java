package io.gridfold.chaos.history;

import io.gridfold.chaos.fleet.Outline;
import org.jspecify.annotations.Nullable;

/** Which of the readings in a query's box count: those in a region, and in a range of values. */
public record Narrowing(@Nullable Outline outline, long minE6, long maxE6) {
  public boolean keeps(int lonE7, int latE7, long valueE6) {
    return valueE6 >= minE6
        && valueE6 <= maxE6
        && (outline == null || outline.contains(lonE7, latE7));
  }
}
