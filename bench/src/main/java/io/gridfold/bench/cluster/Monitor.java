package io.gridfold.bench.cluster;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Measures what a store spends over a stretch of time. */
public interface Monitor {
  Monitor NONE = () -> Map::of;

  /** Starts a stretch. The supplier ends it, and gives figures whose names hold their units. */
  Supplier<Map<String, Double>> start();

  /** The figures from now until {@code end}. A thread of their own waits for the nodes. */
  default CompletableFuture<Map<String, Double>> until(CompletableFuture<?> end) {
    return CompletableFuture.supplyAsync(
        () -> {
          Supplier<Map<String, Double>> spending = start();
          end.join();
          return spending.get();
        },
        Thread::startVirtualThread);
  }
}
