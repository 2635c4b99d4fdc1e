package io.gridfold.intake.gateway;

import io.gridfold.admission.Flow;
import io.gridfold.admission.Flow.Urgency;
import io.gridfold.env.Tuning;
import io.gridfold.reading.Rows;
import java.util.HashMap;
import java.util.Map;

/**
 * Gives each write its flow. A dataset's <em>front</em> is the latest time that its writes have
 * lately reached. Rows at the front are stored in order of time, which costs a third as much as any
 * other. So a feed that is behind as a whole stays live, and what is sent again does not. Owned by
 * the main loop.
 */
final class FeedFronts {
  /** A write that is further behind the front is delayed. A front is forgotten after as long. */
  private static final long SLACK_MILLIS = 5_000;

  private record Front(long millis, long seenAtNanos) {}

  private final Map<String, Front> fronts = new HashMap<>();

  Flow flowOf(String dataset, Rows rows, long nowMillis, long nowNanos) {
    long millis = Math.min(Flow.medianMillis(rows), nowMillis);
    Urgency urgency = Urgency.ofAge(nowMillis - millis);
    if (urgency == Urgency.LIVE) {
      long frontMillis =
          fronts.get(dataset) instanceof Front front && !isOld(front, nowNanos)
              ? Math.max(front.millis, millis)
              : millis;
      if (frontMillis - millis > SLACK_MILLIS) {
        urgency = Urgency.DELAYED;
      } else {
        fronts.put(dataset, new Front(frontMillis, nowNanos));
      }
    }
    return new Flow(dataset, urgency);
  }

  void sweep(long nowNanos) {
    fronts.values().removeIf(front -> isOld(front, nowNanos));
  }

  private static boolean isOld(Front front, long nowNanos) {
    return nowNanos - front.seenAtNanos > SLACK_MILLIS * Tuning.MILLIS;
  }
}
