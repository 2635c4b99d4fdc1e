package io.gridfold.chaos.load;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/**
 * The nodes that clients use. They keep using failed ones, since what those say is the point, but
 * only so many requests of a kind may wait on each. Any thread may call it.
 */
public final class Targets {
  private record Lane(Target node, String kind) {}

  private final List<Target> nodes = new CopyOnWriteArrayList<>();
  private final Map<Lane, Semaphore> lanes = new ConcurrentHashMap<>();

  public void add(Target node) {
    nodes.add(node);
  }

  public void remove(Target node) {
    nodes.remove(node);
  }

  public List<Target> all() {
    return List.copyOf(nodes);
  }

  public Target any() {
    List<Target> all = all();
    return all.get(ThreadLocalRandom.current().nextInt(all.size()));
  }

  /**
   * Runs {@code request} on a node with fewer than {@code limit} of its kind, and says whether
   * there was one.
   */
  boolean withAny(String kind, int limit, Consumer<Target> request) {
    List<Target> all = all();
    int first = ThreadLocalRandom.current().nextInt(all.size());
    for (int i = 0; i < all.size(); i++) {
      if (with(all.get((first + i) % all.size()), kind, limit, request)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Runs {@code request} if the node has fewer than {@code limit} of its kind, and says whether.
   */
  boolean with(Target node, String kind, int limit, Consumer<Target> request) {
    Semaphore lane = lanes.computeIfAbsent(new Lane(node, kind), _ -> new Semaphore(limit));
    if (!lane.tryAcquire()) {
      return false;
    }
    try {
      request.accept(node);
    } finally {
      lane.release();
    }
    return true;
  }
}
