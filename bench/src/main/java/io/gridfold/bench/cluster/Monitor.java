package io.gridfold.bench.cluster;

import java.util.Map;
import java.util.function.Supplier;

/** Measures what a store spends over a stretch of time. */
public interface Monitor {
  Monitor NONE = () -> Map::of;

  /** Starts a stretch. The supplier ends it, and gives figures whose names hold their units. */
  Supplier<Map<String, Double>> start();
}
