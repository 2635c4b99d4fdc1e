package io.gridfold.input.text;

import org.jspecify.annotations.Nullable;

/**
 * The unit of line protocol's times.
 *
 * @param leastTime a smaller time is taken to be in another unit
 * @param leastMillis an earlier time is refused
 */
public record Precision(long nanos, long leastTime, long leastMillis) {
  private static final long NANOS_A_MILLI = 1_000_000;

  /** This many nanoseconds are a time in 2001. */
  private static final Precision UNSTATED = new Precision(1, 1_000_000_000_000_000_000L, 0);

  /** Takes the spellings of InfluxDB 1 and 2. */
  public static Precision of(@Nullable String unit, boolean allowsEarly) {
    if (unit == null) {
      return UNSTATED;
    }
    long nanos =
        switch (unit) {
          case "n", "ns" -> 1;
          case "u", "us", "\u00b5" -> 1000;
          case "ms" -> NANOS_A_MILLI;
          case "s" -> 1000 * NANOS_A_MILLI;
          case "m" -> 60_000 * NANOS_A_MILLI;
          case "h" -> 3_600_000 * NANOS_A_MILLI;
          default ->
              throw new BadInputException(
                  "precision must be ns, us, ms or s, or n, u, m or h, not "
                      + BadInputException.quote(unit));
        };
    return new Precision(nanos, 0, allowsEarly ? 0 : Times.EARLY_BELOW_MILLIS);
  }

  /** Epoch milliseconds from 1970 to 24 hours after now, or {@link BadInputException}. */
  public long millis(long time, long nowMillis) {
    if (time < leastTime) {
      throw new BadInputException(
          "time "
              + time
              + (time < 0
                  ? " is before 1970"
                  : " is ambiguous, as it is below 1e18; give precision=s, ms, us or ns"));
    }
    long millis =
        nanos <= NANOS_A_MILLI
            ? time / (NANOS_A_MILLI / nanos)
            : Math.min(time, 1L << 40) * (nanos / NANOS_A_MILLI);
    if (millis - nowMillis > Times.DAY_MILLIS) {
      throw new BadInputException(
          "time " + time + " is over 24 hours ahead of the clock; check precision=s|ms|us|ns");
    }
    if (millis < leastMillis) {
      throw new BadInputException(
          "time "
              + time
              + " would be "
              + Times.format(millis)
              + "; check precision=s|ms|us|ns"
              + InputLimits.ALLOW_EARLY_TIMES);
    }
    return millis;
  }
}
