package io.gridfold.control.policy;

import io.gridfold.control.health.Clocks;
import io.gridfold.control.health.LastHeartbeats;
import io.gridfold.control.placement.Draft;
import io.gridfold.control.placement.Policy;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.ClusterClock;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.Change;
import io.gridfold.ledger.map.ClusterMap;
import io.gridfold.ledger.map.Dataset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Makes the datasets' horizons follow the clocks, in steps. A horizon rises at most twice as fast
 * as this leader has been running, and one that lags by over an hour no faster, so clocks that all
 * jump far ahead drop nothing early. It falls when it is ahead of its retention, as after the
 * clocks have come back, unless they have lost the time: it would need years to rise again.
 */
public final class Retention implements Policy {
  /** While it catches up, a horizon moves as soon as it may go this far, or a whole step. */
  private static final long CATCH_UP_MILLIS = 10_000;

  /** How far heartbeats and this policy's turns may leave a horizon behind its step. */
  private static final long SLACK_MILLIS = 5_000;

  /**
   * Nothing tells a long outage from clocks that all jumped ahead. So a greater lag than this stays
   * until an operator sets the retention again.
   */
  private static final long DOUBTFUL_LAG_MILLIS = 3_600_000;

  private record Unchanged(Dataset dataset, long sinceNanos) {}

  private final Context context;
  private final LastHeartbeats heartbeats;
  private final LongSupplier runningNanos;
  private final Map<Integer, Unchanged> unchanged = new HashMap<>();

  /** {@code runningNanos} stands still while this node does. */
  public Retention(Context context, LastHeartbeats heartbeats, LongSupplier runningNanos) {
    this.context = context;
    this.heartbeats = heartbeats;
    this.runningNanos = runningNanos;
  }

  /** A sentence for each horizon that lags. */
  public static List<String> warnings(ClusterMap map, LastHeartbeats heartbeats) {
    var warnings = new ArrayList<String>();
    if (Clocks.read(map, heartbeats) instanceof Clocks clocks) {
      for (Dataset dataset : map.datasets()) {
        long lagMillis = clocks.highestHorizon(dataset.retentionMillis()) - dataset.horizonMillis();
        if (lagMillis > stepMillis(dataset) + SLACK_MILLIS) {
          warnings.add(
              "The retention horizon of "
                  + dataset.name()
                  + " lags the clocks by "
                  + lagMillis / 1_000
                  + " seconds, and "
                  + (lagMillis > DOUBTFUL_LAG_MILLIS ? "stays so far behind" : "is catching up")
                  + ". If the clocks are right, set the retention again to move it at once.");
        }
      }
    }
    return warnings;
  }

  private static long stepMillis(Dataset dataset) {
    return Math.clamp(dataset.retentionMillis() / 100, 1_000, 600_000);
  }

  /** A command starts the count afresh, even if it leaves the dataset as it was a while ago. */
  public void onCommands(Change change) {
    change.datasets().forEach(dataset -> unchanged.remove(dataset.id()));
  }

  @Override
  public void plan(Draft draft) {
    unchanged.values().removeIf(one -> !one.dataset.equals(draft.map.dataset(one.dataset.id())));
    if (Clocks.read(context, heartbeats) instanceof Clocks clocks) {
      var moves = new HorizonMoves(context, heartbeats, draft);
      for (Dataset dataset : draft.map.datasets()) {
        long retentionMillis = dataset.retentionMillis();
        long aheadMillis = dataset.horizonMillis() - clocks.highestHorizon(retentionMillis);
        if (awaitsClocks(dataset) && !ClusterClock.isUnset(clocks.earliestMillis())) {
          moves.raise(
              dataset.awaitingClocks(false),
              retentionMillis,
              Math.max(dataset.horizonMillis(), clocks.lowestHorizon(retentionMillis)));
        } else if (aheadMillis <= Math.min(retentionMillis, stepMillis(dataset))) {
          follow(dataset, clocks, moves);
        } else if (!ClusterClock.isUnset(clocks.middleMillis())) {
          moves.set(dataset, retentionMillis, clocks);
        }
      }
    }
  }

  /** A dataset that was made with its retention has no note, but its horizon shows the same. */
  private static boolean awaitsClocks(Dataset dataset) {
    return dataset.awaitsClocks()
        || (dataset.retentionMillis() > 0
            && ClusterClock.isUnset(dataset.horizonMillis() + dataset.retentionMillis()));
  }

  private void follow(Dataset dataset, Clocks clocks, HorizonMoves moves) {
    long now = runningNanos.getAsLong();
    long sinceNanos =
        unchanged.computeIfAbsent(dataset.id(), _ -> new Unchanged(dataset, now)).sinceNanos;
    long lagMillis = clocks.lowestHorizon(dataset.retentionMillis()) - dataset.horizonMillis();
    long stepMillis = stepMillis(dataset);
    // Its own step, and some catching up. Time for which it has stood still earns it no more.
    long stoodMillis = (now - sinceNanos) / Tuning.MILLIS;
    long allowedMillis = Math.min(stoodMillis, stepMillis) + Math.min(stoodMillis, CATCH_UP_MILLIS);
    if (lagMillis > DOUBTFUL_LAG_MILLIS) {
      allowedMillis = Math.min(allowedMillis, stoodMillis);
    }
    if (lagMillis >= stepMillis && allowedMillis >= Math.min(stepMillis, CATCH_UP_MILLIS)) {
      long horizonMillis = dataset.horizonMillis() + Math.min(lagMillis, allowedMillis);
      moves.raise(dataset, dataset.retentionMillis(), horizonMillis);
      unchanged.put(
          dataset.id(),
          new Unchanged(dataset.raised(dataset.retentionMillis(), horizonMillis), now));
    }
  }
}
