package io.gridfold.control;

import io.gridfold.ledger.Change;
import io.gridfold.ledger.ClusterMap;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.Dataset;
import io.gridfold.ledger.Shape;

/**
 * Writes a horizon's move into a draft. Replicas shed dropped rows whenever it suits them, so a
 * tile never answers again for a time that was once before the horizon. When the horizon falls, a
 * new, empty tile takes the times that it uncovers.
 */
record HorizonMoves(Context context, LastHeartbeats heartbeats, Draft draft) {
  /** Whether the change lowers one of this map's horizons. */
  static boolean lowers(Change change, ClusterMap map) {
    return change.datasets().stream()
        .anyMatch(after ->
            map.dataset(after.id()) instanceof Dataset before
                && after.horizonMillis() < before.horizonMillis());
  }

  /** Sets a retention, and puts the horizon where it belongs at once. */
  void set(Dataset dataset, long retentionMillis, Clocks clocks) {
    long horizonMillis =
        Math.clamp(
            dataset.horizonMillis(),
            clocks.lowestHorizon(retentionMillis),
            clocks.highestHorizon(retentionMillis));
    raise(dataset, retentionMillis, Math.max(horizonMillis, dataset.horizonMillis()));
  }

  void raise(Dataset dataset, long retentionMillis, long horizonMillis) {
    draft.datasets.add(dataset.raised(retentionMillis, horizonMillis));
    for (Shape shape : draft.map.tiling(dataset.id()).shapes()) {
      if (shape.box().untilMillis() <= horizonMillis) {
        draft.removedTiles.add(shape.tile());
      }
    }
  }
}
