package io.gridfold.bench.workload;

import java.util.Locale;
import java.util.random.RandomGenerator;

/**
 * The times that queries ask about.
 *
 * @param shortestMillis a window has this length plus whole minutes, up to {@code longestMillis}
 * @param pastShare the share of queries that end before now, by up to {@code pastByMillis}
 */
public record Windows(
    long shortestMillis, long longestMillis, double pastShare, long pastByMillis) {
  static final long MINUTE_MILLIS = 60_000;

  public Windows {
    if (shortestMillis < 1 || longestMillis < shortestMillis || pastByMillis < 1) {
      throw new IllegalArgumentException(
          "windows need lengths in rising order and a past above 0, not %d to %d ms and %d ms"
              .formatted(shortestMillis, longestMillis, pastByMillis));
    }
  }

  /** All of one length, and all ending now. */
  public static Windows trailing(long millis) {
    return new Windows(millis, millis, 0, 10 * MINUTE_MILLIS);
  }

  long lengthMillis(RandomGenerator random) {
    long lengths = (longestMillis - shortestMillis) / MINUTE_MILLIS + 1;
    return shortestMillis + random.nextLong(lengths) * MINUTE_MILLIS;
  }

  long endsAgoMillis(RandomGenerator random) {
    return random.nextDouble() < pastShare ? 1 + random.nextLong(pastByMillis) : 0;
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "windows of %d to %d s, %.1f%% ending up to %d s ago",
        shortestMillis / 1_000,
        longestMillis / 1_000,
        100 * pastShare,
        pastByMillis / 1_000);
  }
}
