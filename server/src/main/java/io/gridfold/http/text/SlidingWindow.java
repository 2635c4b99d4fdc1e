package io.gridfold.http.text;

import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/** The {@code window} and {@code step} of a series or a watch. */
public record SlidingWindow(TimeSpan window, TimeSpan step) {

  /** Either one given alone sets both. Null if neither is given. */
  public static @Nullable SlidingWindow parse(Parameters parameters) {
    String window = parameters.get("window");
    String step = parameters.get("step");
    ZoneId zone = QueryTimes.zone(parameters);
    if (window == null) {
      TimeSpan both = step == null ? null : QueryTimes.span("step", step, zone);
      return both == null ? null : new SlidingWindow(both, both);
    }
    TimeSpan length = QueryTimes.span("window", window, zone);
    return new SlidingWindow(length, step == null ? length : QueryTimes.span("step", step, zone));
  }

  public long stepMillis() {
    return step.millis();
  }

  /** The window that ends now. */
  public TimeRange trailing(long nowMillis) {
    return new TimeRange(Math.max(0, window.shift(nowMillis, -1)), nowMillis);
  }

  /** Where window k of a series ends, before it is clipped. */
  public long end(long fromMillis, long k) {
    // Counting both from the series' start keeps an hour that the clocks skip out of later days.
    return window.zone() != null && step.zone() != null
        ? new TimeSpan(k * step.millis() + window.millis(), step.zone()).shift(fromMillis, 1)
        : window.shift(step.shift(fromMillis, k), 1);
  }
}
