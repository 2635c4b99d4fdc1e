package io.gridfold.http;

import org.jspecify.annotations.Nullable;

/** The {@code window} and {@code step} of a series or a watch. */
record Sliding(long windowMillis, long stepMillis) {
  /** Either one given alone sets both. Null if neither is given. */
  static @Nullable Sliding parse(Parameters parameters) {
    String window = parameters.get("window");
    String step = parameters.get("step");
    if (window == null && step == null) {
      return null;
    }
    long windowMillis = window == null ? 0 : QueryTimes.duration("window", window);
    long stepMillis = step == null ? windowMillis : QueryTimes.duration("step", step);
    return new Sliding(window == null ? stepMillis : windowMillis, stepMillis);
  }
}
