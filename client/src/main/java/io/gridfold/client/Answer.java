package io.gridfold.client;

import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Aggregates at one cut: one window, a series, or the slots of a typical week or day. */
public record Answer(long cut, List<Window> windows) {
  /**
   * The readings with {@code from <= time < to}, or those of a slot. With a count of 0, the
   * average, the extremes and the median are null.
   *
   * @param from null only for a slot
   * @param to null for a slot, or if there is no upper bound
   * @param slot such as "Mon 08:00" in a typical week, and otherwise null
   * @param sensors null unless the query was {@link Query#withSensors}, as is their median
   * @param otherFields the rest of the reply, which has the percentiles
   */
  public record Window(
      @Nullable Instant from,
      @Nullable Instant to,
      long count,
      BigDecimal sum,
      @Nullable Double avg,
      @Nullable BigDecimal min,
      @Nullable BigDecimal max,
      @Nullable String slot,
      @Nullable Long sensors,
      @JsonProperty("sensor_median") @Nullable Double sensorMedian,
      @JsonAnySetter Map<String, JsonNode> otherFields) {

    public Window(
        Instant from,
        @Nullable Instant to,
        long count,
        BigDecimal sum,
        @Nullable Double avg,
        @Nullable BigDecimal min,
        @Nullable BigDecimal max) {
      this(from, to, count, sum, avg, min, max, null, null, null, Map.of());
    }

    /** One of those that the query asked for, or null in an empty window. */
    public @Nullable BigDecimal percentile(double percent) {
      JsonNode value =
          otherFields.get("p" + BigDecimal.valueOf(percent).stripTrailingZeros().toPlainString());
      if (value == null) {
        throw new IllegalArgumentException("the query did not ask for the percentile " + percent);
      }
      return value.isNull() ? null : value.decimalValue();
    }
  }
}
