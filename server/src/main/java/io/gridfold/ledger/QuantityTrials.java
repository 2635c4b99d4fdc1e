package io.gridfold.ledger;

import io.gridfold.ledger.map.Dataset;
import io.gridfold.ledger.map.Quantities;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tells a feed from a stray line, in a dataset whose {@link Quantities} are on trial: this node has
 * had a feed's lines in its first minute, in its tenth or a later one, and between them. Owned by
 * the main loop.
 */
final class QuantityTrials {
  private static final long GAP_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final long SPAN_NANOS = TimeUnit.MINUTES.toNanos(9);
  private static final int MINUTES_OF_A_FEED = 3;

  private record Feed(int dataset, String quantity) {}

  private record Seen(int minutes, long firstNanos, long lastNanos) {}

  private final Context context;
  private final Map<Feed, Seen> feeds = new HashMap<>();

  QuantityTrials(Context context) {
    this.context = context;
  }

  /** A name's first minute may have been at another node, as behind a balancer. */
  void noteNames() {
    long nowNanos = context.nowNanos();
    for (Dataset dataset : context.map().datasets()) {
      if (!dataset.quantity().isEmpty() && isOnTrial(dataset)) {
        for (String name : Quantities.of(dataset).names()) {
          feeds.putIfAbsent(
              new Feed(dataset.id(), Quantities.nameIn(name)), new Seen(1, nowNanos, nowNanos));
        }
      }
    }
  }

  /** Takes note of a write, and gives what it must claim. */
  String claimOf(String name, String quantity) {
    Dataset dataset = context.map().dataset(name);
    if (dataset != null && Quantities.of(dataset).guess(quantity)) {
      return Quantities.lasting(quantity);
    }
    if (dataset == null || !isOnTrial(dataset) || !Quantities.of(dataset).allow(quantity, name)) {
      return quantity;
    }
    var feed = new Feed(dataset.id(), quantity);
    Seen seen = feeds.get(feed);
    if (seen == null || context.nowNanos() - seen.lastNanos >= GAP_NANOS) {
      feeds.keySet().removeIf(other -> !isOnTrial(context.map().dataset(other.dataset)));
      seen =
          seen == null
              ? new Seen(1, context.nowNanos(), context.nowNanos())
              : new Seen(seen.minutes + 1, seen.firstNanos, context.nowNanos());
      feeds.put(feed, seen);
    }
    return seen.minutes < MINUTES_OF_A_FEED || context.nowNanos() - seen.firstNanos < SPAN_NANOS
        ? (seen.minutes == 1 ? quantity : Quantities.again(quantity))
        : Quantities.lasting(quantity);
  }

  /** The first claim may begin one. */
  private static boolean isOnTrial(@Nullable Dataset dataset) {
    return dataset != null
        && (dataset.quantity().isEmpty()
            || Quantities.of(dataset).stage() == Quantities.Stage.ON_TRIAL);
  }
}
