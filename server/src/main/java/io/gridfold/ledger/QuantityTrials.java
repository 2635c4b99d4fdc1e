package io.gridfold.ledger;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tells a feed from a stray line, in a dataset whose {@link Quantities} are on trial: this node has
 * had a feed's lines in many different minutes. Owned by the main loop.
 */
final class QuantityTrials {
  private static final long GAP_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final int MINUTES_OF_A_FEED = 10;

  private record Feed(int dataset, String quantity) {}

  private record Seen(int minutes, long lastNanos) {}

  private final Context context;
  private final Map<Feed, Seen> feeds = new HashMap<>();

  QuantityTrials(Context context) {
    this.context = context;
  }

  /** Takes note of a write, and gives what it must claim. */
  String claimOf(String name, String quantity) {
    Dataset dataset = context.map().dataset(name);
    if (dataset == null || !isOnTrial(dataset) || !Quantities.of(dataset).show(quantity)) {
      return quantity;
    }
    var feed = new Feed(dataset.id(), quantity);
    Seen seen = feeds.get(feed);
    if (seen == null || context.nowNanos() - seen.lastNanos >= GAP_NANOS) {
      feeds.keySet().removeIf(other -> !isOnTrial(context.map().dataset(other.dataset)));
      seen = new Seen(seen == null ? 1 : seen.minutes + 1, context.nowNanos());
      feeds.put(feed, seen);
    }
    return seen.minutes < MINUTES_OF_A_FEED ? quantity : Quantities.lasting(quantity);
  }

  private static boolean isOnTrial(@Nullable Dataset dataset) {
    return dataset != null && Quantities.of(dataset).stage() == Quantities.Stage.ON_TRIAL;
  }
}
