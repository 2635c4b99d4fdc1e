package io.gridfold.client;

import java.net.URI;
import java.net.http.HttpResponse;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Spreads calls over the nodes, and puts last those that lately failed or lagged. Thread-safe. */
final class Nodes {
  private static final long AVOID_NANOS = TimeUnit.SECONDS.toNanos(5);

  final Homes<URI> homes = new Homes<>();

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

  /** The same, but a query of a known place goes first to a node that holds it. */
  Deque<URI> order(Transport.Request request) {
    Deque<URI> order = order();
    Homes.Place place = request.place();
    URI home =
        place == null || request.asksHomes()
            ? null
            : homes.choose(place, url -> !avoidedSinceNanos.containsKey(url));
    if (home != null) {
      order.remove(home);
      order.addFirst(home);
    }
    return order;
  }

  void onSent(
      URI node, Transport.Request request, CompletableFuture<? extends HttpResponse<?>> reply) {
    Homes.Place place = request.place();
    if (place != null) {
      homes.count(node, 1);
      var unused =
          reply.whenComplete((response, failure) -> {
            homes.count(node, -1);
            if (response != null) {
              response
                  .headers()
                  .firstValue(Homes.HEADER)
                  .ifPresent(header -> homes.learn(node, place.dataset(), header));
            }
          });
    }
  }

  void avoid(URI url) {
    avoidedSinceNanos.put(url, System.nanoTime());
  }
}
