package io.gridfold.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Learns from replies which nodes hold which places, so that a query can go where it needs no
 * message between nodes. It chooses only among addresses that have themselves replied. Any node
 * answers any query at a fresh cut, so what is outdated here costs only time. Thread-safe.
 *
 * @param <T> a node's address
 */
public final class Homes<T> {
  /** A request that has this header, with any value, gets it in its reply. */
  public static final String HEADER = "Gridfold-Homes";

  private static final int ASK_ONE_IN = 16;
  private static final int MOST_HOMES = 2_048;

  /** A box in a dataset, with its edges. */
  public record Place(String dataset, double west, double south, double east, double north) {
    /** Throws {@link IllegalArgumentException} unless the text is four numbers with commas. */
    static Place parse(String dataset, String bbox) {
      String[] edges = bbox.split(",", -1);
      if (edges.length != 4) {
        throw new IllegalArgumentException(bbox + " is no box");
      }
      return new Place(
          dataset,
          Double.parseDouble(edges[0]),
          Double.parseDouble(edges[1]),
          Double.parseDouble(edges[2]),
          Double.parseDouble(edges[3]));
    }

    boolean overlaps(Place other) {
      return west <= other.east
          && other.west <= east
          && south <= other.north
          && other.south <= north
          && dataset.equals(other.dataset);
    }
  }

  private record Home(Place place, List<String> nodes) {}

  private final Map<String, T> addresses = new ConcurrentHashMap<>();
  private final Map<T, AtomicInteger> open = new ConcurrentHashMap<>();
  private final AtomicInteger calls = new AtomicInteger();
  private volatile List<Home> homes = List.of();

  /** Whether the next query should have the header, and go to any node. */
  public boolean shouldAsk() {
    return calls.getAndIncrement() % ASK_ONE_IN == 0;
  }

  /** Of the usable nodes that hold most of the place's tiles, the least busy. Null if none does. */
  public @Nullable T choose(Place place, Predicate<T> usable) {
    var held = new HashMap<T, Integer>();
    for (Home home : homes) {
      if (home.place.overlaps(place)) {
        for (String name : home.nodes) {
          T node = addresses.get(name);
          if (node != null && usable.test(node)) {
            held.merge(node, 1, Integer::sum);
          }
        }
      }
    }
    T best = null;
    double bestCost = Double.MAX_VALUE;
    for (Map.Entry<T, Integer> entry : held.entrySet()) {
      // Twice the tiles are worth twice the open queries, and chance settles ties.
      double cost =
          (openAt(entry.getKey()).get() + 2 + ThreadLocalRandom.current().nextDouble())
              / entry.getValue();
      if (cost < bestCost) {
        best = entry.getKey();
        bestCost = cost;
      }
    }
    return best;
  }

  /** Counts the queries that are open at a node. */
  public void count(T node, int change) {
    openAt(node).addAndGet(change);
  }

  private AtomicInteger openAt(T node) {
    return open.computeIfAbsent(node, unused -> new AtomicInteger());
  }

  /** Takes a reply's header. One that cannot be read is passed over. */
  public void learn(T from, String dataset, String header) {
    String[] entries = header.split("; ", -1);
    try {
      for (int i = 1; i < entries.length; i++) {
        List<String> words = List.of(entries[i].split(" ", -1));
        add(new Home(Place.parse(dataset, words.get(0)), words.subList(1, words.size())));
      }
    } catch (IllegalArgumentException unreadable) {
      return;
    }
    if (!from.equals(addresses.get(entries[0]))) {
      addresses.values().remove(from);
      addresses.put(entries[0], from);
    }
  }

  private synchronized void add(Home home) {
    if (!homes.contains(home)) {
      var next = new ArrayList<>(homes.subList(homes.size() < MOST_HOMES ? 0 : 1, homes.size()));
      next.removeIf(old -> old.place.overlaps(home.place));
      next.add(home);
      homes = next;
    }
  }
}
