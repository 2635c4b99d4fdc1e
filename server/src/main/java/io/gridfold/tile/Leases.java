package io.gridfold.tile;

import io.gridfold.env.Loop;
import io.gridfold.env.NodeId;
import io.gridfold.env.Pacer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Things kept for other nodes until they stop asking for them. Owned by the main loop. */
public final class Leases<T> {
  private record Key(NodeId node, long id) {}

  private record Lease<T>(T value, long renewedAtNanos) {}

  private final Loop loop;
  private final Map<Key, Lease<T>> leases = new LinkedHashMap<>();
  private final Pacer sweeper;
  private final long lifeNanos;
  private final Consumer<T> onEnd;

  public Leases(Loop loop, long lifeNanos, Consumer<T> onEnd) {
    this.onEnd = onEnd;
    this.loop = loop;
    this.lifeNanos = lifeNanos;
    sweeper = new Pacer(loop, () -> lifeNanos / 4, this::sweep);
  }

  /** Keeps the value unless one is already kept, and returns the one that is. */
  public T put(NodeId node, long id, T value) {
    sweeper.later();
    return leases.computeIfAbsent(new Key(node, id), _ -> new Lease<>(value, loop.nanoTime()))
        .value;
  }

  public @Nullable T renew(NodeId node, long id) {
    Lease<T> lease =
        leases.computeIfPresent(
            new Key(node, id), (_, old) -> new Lease<>(old.value, loop.nanoTime()));
    return lease == null ? null : lease.value;
  }

  public void end(NodeId node, long id) {
    if (leases.remove(new Key(node, id)) instanceof Lease<T> lease) {
      onEnd.accept(lease.value);
    }
  }

  public void forEach(Consumer<T> action) {
    leases.values().forEach(lease -> action.accept(lease.value));
  }

  private void sweep() {
    for (var each = leases.values().iterator(); each.hasNext(); ) {
      Lease<T> lease = each.next();
      if (loop.nanoTime() - lease.renewedAtNanos > lifeNanos) {
        each.remove();
        onEnd.accept(lease.value);
      }
    }
    if (!leases.isEmpty()) {
      sweeper.later();
    }
  }
}
