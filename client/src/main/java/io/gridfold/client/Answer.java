package io.gridfold.client;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Aggregates at one cut: one window, or a series. */
public record Answer(long cut, List<Window> windows) {
  /**
   * The readings with {@code from <= time < to}. With a count of 0, the last three are null.
   *
   * @param to null if there is no upper bound
   */
  public record Window(
      Instant from,
      @Nullable Instant to,
      long count,
      BigDecimal sum,
      @Nullable Double avg,
      @Nullable BigDecimal min,
      @Nullable BigDecimal max) {}
}
