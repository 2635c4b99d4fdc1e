package io.gridfold.control.policy;

import io.gridfold.api.Dropped;
import io.gridfold.control.health.Clocks;
import io.gridfold.control.health.LastHeartbeats;
import io.gridfold.control.placement.Draft;
import io.gridfold.control.placement.Placement;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.ClusterClock;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.Change;
import io.gridfold.ledger.map.ClusterMap;
import io.gridfold.ledger.map.Dataset;
import io.gridfold.ledger.map.RestoreNote;
import io.gridfold.ledger.map.Shape;
import io.gridfold.ledger.map.Tile;
import io.gridfold.reading.Box;
import java.util.List;
import java.util.Objects;

/**
 * Writes a horizon's move into a draft. Replicas shed dropped rows whenever it suits them, so a
 * tile never answers again for a time that was once before the horizon. When the horizon falls, a
 * new, empty tile takes the times that it uncovers.
 */
public record HorizonMoves(Context context, LastHeartbeats heartbeats, Draft draft) {
  /** Whether the change lowers one of this map's horizons. */
  public static boolean lowers(Change change, ClusterMap map) {
    return change.datasets().stream()
        .anyMatch(after ->
            map.dataset(after.id()) instanceof Dataset before
                && after.horizonMillis() < before.horizonMillis());
  }

  /**
   * Runs an operator's command, which trusts the clocks, or else the first time that they are set
   * to. A longer retention is not taken for that trust, and drops nothing.
   *
   * @param counted as {@link Dropped#counted} gives it, or empty
   */
  void command(Dataset dataset, long retentionMillis, String counted, Clocks clocks) {
    boolean awaits = retentionMillis > 0 && ClusterClock.isUnset(clocks.agreedMillis());
    Dataset noted = dataset.awaitingClocks(awaits);
    if (0 < dataset.retentionMillis()
        && dataset.retentionMillis() < retentionMillis
        && !dataset.awaitsClocks()
        && dataset.horizonMillis() < clocks.agreedHorizon(retentionMillis)) {
      raise(noted, retentionMillis, dataset.horizonMillis());
    } else {
      set(noted, retentionMillis, clocks);
    }
    long fromMillis = dataset.horizonMillis();
    long untilMillis = draft.datasets.getLast().horizonMillis();
    if (untilMillis > fromMillis) {
      long lastCut =
          draft
              .map
              .tiling(dataset.id())
              .during(fromMillis, untilMillis)
              .mapToLong(shape ->
                  lastWriteOf(context, Objects.requireNonNull(draft.map.tile(shape.tile()))))
              .max()
              .orElse(0);
      String rows = counted.isEmpty() ? Dropped.counted(untilMillis, -1) : counted;
      String text = Dropped.note(dataset.id(), lastCut, fromMillis, rows);
      draft.origins.add(new RestoreNote(dataset.id(), text, "dropped" + draft.cut));
    }
  }

  /** A young tile may have taken writes over from another. */
  static long lastWriteOf(Context context, Tile tile) {
    return Math.max(tile.bornAt(), context.cuts().lastTouch(tile.id()));
  }

  /** Sets a retention, and puts the horizon where it belongs at once. */
  void set(Dataset dataset, long retentionMillis, Clocks clocks) {
    long horizonMillis =
        Math.clamp(
            dataset.horizonMillis(),
            clocks.agreedHorizon(retentionMillis),
            highestHorizon(dataset, retentionMillis, clocks));
    if (horizonMillis < dataset.horizonMillis()) {
      lower(dataset, retentionMillis, horizonMillis);
    } else {
      raise(dataset, retentionMillis, Math.max(horizonMillis, dataset.horizonMillis()));
    }
  }

  /**
   * By a clock that has lost the time, a horizon would fall to where it needs years to rise again.
   * It then falls only by as much as the retention grows.
   */
  private static long highestHorizon(Dataset dataset, long retentionMillis, Clocks clocks) {
    long addedMillis =
        dataset.retentionMillis() == 0
            ? 0
            : Math.max(0, retentionMillis - dataset.retentionMillis());
    long nowMillis = addedMillis > 0 ? clocks.agreedMillis() : clocks.middleMillis();
    long horizonMillis = Clocks.horizon(nowMillis, retentionMillis);
    return retentionMillis != 0 && ClusterClock.isUnset(nowMillis)
        ? Math.max(horizonMillis, dataset.horizonMillis() - addedMillis)
        : horizonMillis;
  }

  void raise(Dataset dataset, long retentionMillis, long horizonMillis) {
    draft.datasets.add(dataset.raised(retentionMillis, horizonMillis));
    for (Shape shape :
        draft.map.tiling(dataset.id()).during(Long.MIN_VALUE, horizonMillis).toList()) {
      if (shape.box().untilMillis() <= horizonMillis) {
        draft.removedTiles.add(shape.tile());
      }
    }
  }

  private void lower(Dataset dataset, long retentionMillis, long horizonMillis) {
    draft.datasets.add(
        dataset.lowered(retentionMillis, horizonMillis, draft.map.header().nextIds()));
    for (Shape shape :
        draft.map.tiling(dataset.id()).during(Long.MIN_VALUE, dataset.horizonMillis()).toList()) {
      Tile tile = Objects.requireNonNull(draft.map.tile(shape.tile()));
      Box kept = dataset.retained(tile.box());
      if (kept.isEmpty()) {
        draft.removedTiles.add(tile.id());
      } else if (!kept.equals(tile.box())) {
        draft.reshape(tile, tile.stage(), kept);
      }
    }
    List<NodeId> replicas =
        Placement.withTiles(context, heartbeats).fill(List.of(), Placement.Measure.HEAT);
    Box uncovered = Box.ALL.during(horizonMillis, dataset.horizonMillis());
    draft.addLayer(dataset.id(), Tile.Stage.FIRST, List.of(uncovered), () -> replicas);
    // A second copy of a batch that is still on its way would bring its dropped rows back.
    renewStreams(draft);
  }

  /** Makes sure that no batch which was sent before this entry counts after it. */
  static void renewStreams(Draft draft) {
    draft
        .map
        .openStreams()
        .filter(stream -> !draft.streams.containsKey(stream.id()))
        .forEach(stream -> {
          draft.close(stream);
          draft.openStream(stream.replicas());
        });
  }
}
