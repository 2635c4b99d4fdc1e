package io.gridfold.control;

import io.gridfold.env.NodeId;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.Dataset;
import io.gridfold.ledger.Seats;
import io.gridfold.ledger.Shape;
import java.util.List;
import java.util.Objects;

/** Moves datasets' horizons forward, and removes the tiles that lie wholly before them. */
final class Retention implements Policy {
  private final Context context;
  private final LastHeartbeats heartbeats;

  Retention(Context context, LastHeartbeats heartbeats) {
    this.context = context;
    this.heartbeats = heartbeats;
  }

  /**
   * The earliest time that any seat's clock shows, so that one clock that jumps ahead drops
   * nothing. It is 0 until a majority has been heard.
   */
  static long nowMillis(Context context, LastHeartbeats heartbeats) {
    List<NodeId> seats = context.map().header().seats().current();
    long[] clocks =
        seats.stream()
            .filter(context.map()::isUp)
            .map(heartbeats::last)
            .filter(Objects::nonNull)
            .mapToLong(Heartbeat::wallMillis)
            .sorted()
            .toArray();
    return clocks.length < Seats.majority(seats.size()) ? 0 : clocks[0];
  }

  static void set(Draft draft, Dataset dataset, long retentionMillis, long nowMillis) {
    long horizon =
        retentionMillis == 0
            ? dataset.horizonMillis()
            : Math.max(dataset.horizonMillis(), nowMillis - retentionMillis);
    draft.datasets.add(new Dataset(dataset.id(), dataset.name(), retentionMillis, horizon));
    for (Shape shape : draft.map.tiling(dataset.id()).shapes()) {
      if (shape.box().untilMillis() <= horizon) {
        draft.removedTiles.add(shape.tile());
      }
    }
  }

  @Override
  public void plan(Draft draft) {
    long nowMillis = nowMillis(context, heartbeats);
    for (Dataset dataset : draft.map.datasets()) {
      long stepMillis = Math.clamp(dataset.retentionMillis() / 100, 1_000, 600_000);
      if (dataset.retentionMillis() > 0
          && nowMillis - dataset.retentionMillis() - dataset.horizonMillis() >= stepMillis) {
        set(draft, dataset, dataset.retentionMillis(), nowMillis);
      }
    }
  }
}
