package io.gridfold.sim.audit;

import static io.gridfold.env.Tuning.MILLIS;

import io.gridfold.env.NodeId;
import io.gridfold.ledger.Dataset;
import io.gridfold.ledger.Feature;
import io.gridfold.ledger.LedgerView;
import io.gridfold.ledger.Voters;
import io.gridfold.sim.check.History;
import io.gridfold.sim.check.Horizons;
import io.gridfold.sim.check.Invariant;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.World;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Holds every move of a horizon to the rules, and records it for the oracle. It misses none, since
 * a change is planned on a view that has all the earlier ones. The world owns it.
 */
public final class HorizonAudit implements Member.Watcher {
  /** How fast a wrong monotonic clock can run, and the leader's tick. */
  private static final double FASTEST_CLOCK = 1.5;

  private static final long TICK_MILLIS = 100;

  /** {@code mayBeAhead}: it was set while the cluster could not lower a horizon yet. */
  private record Known(Dataset dataset, long plannedAfterNanos, boolean mayBeAhead) {}

  private final World world;
  private final History history;
  private final Map<String, Known> known = new HashMap<>();

  /** Only their clocks move a horizon. */
  private final Set<NodeId> everVoted = new HashSet<>();

  /** Wrong clocks may have been a majority of fewer voters than there are now. */
  private boolean hadWrongMajority;

  private long clusterId;
  private long seenCut;
  private long seenAtNanos;

  public HorizonAudit(World world, History history) {
    this.world = world;
    this.history = history;
  }

  @Override
  public void onLedger(LedgerView view) {
    clusterId = clusterId == 0 ? view.map().header().clusterId() : clusterId;
    if (view.cut() <= seenCut || view.map().header().clusterId() != clusterId) {
      return;
    }
    everVoted.addAll(view.map().header().voters().current());
    hadWrongMajority |=
        world.skewedClocks(everVoted)
            >= Voters.majority(view.map().header().voters().current().size());
    long cut = view.map().header().catalogCut();
    if (cut > seenCut) {
      for (var sent : history.datasets()) {
        Dataset now = view.map().dataset(sent.name());
        if (now != null) {
          sent.horizons().move(cut, now.horizonMillis());
          String broken =
              sent.wasAskedToRetain(now.retentionMillis())
                  ? take(now, view)
                  : "has a retention that nobody asked for";
          if (broken != null) {
            world.fail(Invariant.RETENTION_IS_KEPT.broken(now + " at cut " + cut + " " + broken));
          }
        } else if (known.remove(sent.name()) != null) {
          sent.horizons().move(cut, Horizons.DELETED);
        }
      }
    }
    seenCut = view.cut();
    seenAtNanos = world.nowNanos();
  }

  /** Notes a dataset's record, and says which rule its change breaks, if any. */
  private @Nullable String take(Dataset now, LedgerView view) {
    Known before = known.get(now.name());
    if (before != null && before.dataset.equals(now)) {
      return null;
    }
    boolean mayBeAhead = !view.map().has(Feature.FALLING_HORIZONS);
    known.put(now.name(), new Known(now, seenAtNanos, mayBeAhead));
    if (before == null) {
      return now.horizonMillis() == 0 ? null : "began with a horizon";
    }
    long risenMillis = now.horizonMillis() - before.dataset.horizonMillis();
    long allowedMillis =
        now.retentionMillis() == 0
            ? 0
            : Math.max(0, world.latestClockMillis() - now.retentionMillis());
    if (now.horizonMillis() > allowedMillis && (risenMillis > 0 || !mayBeAhead)) {
      return "has a horizon that its retention does not allow";
    }
    if (risenMillis < 0
        && !isLonger(now, before.dataset)
        && !before.mayBeAhead
        && !hadWrongMajority) {
      return "fell for no reason from " + before.dataset;
    }
    boolean commanded = view.map().header().commandCut() == view.map().header().catalogCut();
    double ranMillis =
        (double) (world.nowNanos() - before.plannedAfterNanos)
            / MILLIS
            * (world.hadWrongClocks() ? FASTEST_CLOCK : 1);
    return commanded || risenMillis <= 2 * (ranMillis + TICK_MILLIS)
        ? null
        : "rose too fast from " + before.dataset;
  }

  private static boolean isLonger(Dataset now, Dataset before) {
    return before.retentionMillis() != 0
        && (now.retentionMillis() == 0 || now.retentionMillis() > before.retentionMillis());
  }
}
