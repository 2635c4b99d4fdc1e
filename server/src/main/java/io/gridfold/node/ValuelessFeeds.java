package io.gridfold.node;

import io.gridfold.env.Tuning;
import io.gridfold.ledger.map.Dataset;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * The datasets whose writes through this node have had rows but no value. Under {@code missing=} a
 * wrong name looks like that, and no one write can tell. Thread-safe.
 */
final class ValuelessFeeds {
  /** Fewer may be a few parked cars. */
  private static final int LEAST_ROWS = 100;

  private static final long LATELY_NANOS = 3600 * Tuning.SECONDS;

  private static final class Feed {
    long rowsSinceValue;
    long valueNanos;
    long rowNanos;
  }

  private final LongSupplier nanos;
  private final LinkedHashMap<String, Feed> feeds = new LinkedHashMap<>(16, 0.75f, true);

  ValuelessFeeds(LongSupplier nanos) {
    this.nanos = nanos;
  }

  synchronized void note(String dataset, long values, long lacking) {
    long now = nanos.getAsLong();
    Feed feed = feeds.get(dataset);
    if (feed == null) {
      feed = new Feed();
      feed.valueNanos = now - LATELY_NANOS;
      feeds.put(dataset, feed);
    }
    feed.rowNanos = now;
    feed.valueNanos = values > 0 ? now : feed.valueNanos;
    feed.rowsSinceValue = values > 0 ? 0 : feed.rowsSinceValue + lacking;
    if (feeds.size() > Dataset.MAX_COUNT) {
      feeds.pollFirstEntry();
    }
  }

  synchronized List<String> warnings() {
    long now = nanos.getAsLong();
    feeds.values().removeIf(feed -> now - feed.rowNanos >= LATELY_NANOS);
    return feeds.entrySet().stream()
        .filter(one ->
            one.getValue().rowsSinceValue >= LEAST_ROWS
                && now - one.getValue().valueNanos >= LATELY_NANOS)
        .map(one ->
            "The rows that are written to %s have no value, so they are left out or stored as 0. If they have one under another name, give that with value=NAME"
                .formatted(one.getKey()))
        .sorted()
        .limit(10)
        .toList();
  }
}
