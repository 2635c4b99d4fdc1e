package io.gridfold.client;

import java.net.URI;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Spreads calls over the nodes, and puts last those that lately failed or lagged. Thread-safe. */
final class Nodes {
  private static final long AVOID_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final List<URI> urls;
  private final Map<URI, Long> avoidedSinceNanos = new ConcurrentHashMap<>();
  private final AtomicInteger turn = new AtomicInteger();

  Nodes(List<URI> urls) {
    this.urls = urls;
  }

  List<URI> all() {
    return urls;
  }

  /** Every node, in the order to try them. */
  Deque<URI> order() {
    long now = System.nanoTime();
    avoidedSinceNanos.values().removeIf(since -> now - since > AVOID_NANOS);
    var healthy = new ArrayDeque<URI>();
    var avoided = new ArrayDeque<URI>();
    for (URI url : urls) {
      (avoidedSinceNanos.containsKey(url) ? avoided : healthy).add(url);
    }
    Deque<URI> order = healthy.isEmpty() ? avoided : healthy;
    for (int skip = Math.floorMod(turn.getAndIncrement(), order.size()); skip > 0; skip--) {
      order.add(order.remove());
    }
    if (!healthy.isEmpty()) {
      order.addAll(avoided);
    }
    return order;
  }

  void avoid(URI url) {
    avoidedSinceNanos.put(url, System.nanoTime());
  }
}
