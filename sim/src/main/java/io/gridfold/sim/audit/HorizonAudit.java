package io.gridfold.sim.audit;

import static io.gridfold.env.Tuning.MILLIS;

import io.gridfold.env.NodeId;
import io.gridfold.ledger.cut.LedgerView;
import io.gridfold.ledger.map.Dataset;
import io.gridfold.ledger.map.Voters;
import io.gridfold.sim.check.History;
import io.gridfold.sim.check.Horizons;
import io.gridfold.sim.check.Invariant;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.World;
import java.util.HashMap;
import java.util.List;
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

  /** A leader that was paused may act on a heartbeat that left before a clock was set right. */
  private static final long OLDEST_HEARTBEAT_NANOS = 30_000 * MILLIS;

  /**
   * A dataset's last record.
   *
   * @param wasAhead its horizon was ahead of what the true time allowed
   */
  private record Known(Dataset dataset, long plannedAfterNanos, boolean wasAhead) {}

  private final World world;
  private final History history;
  private final Map<String, Known> known = new HashMap<>();

  /** Those of the last view, on which the next change is planned. Only their clocks count. */
  private List<NodeId> voters = List.of();

  private boolean hasWrongMajority;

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
    List<NodeId> earlier = voters;
    voters = view.map().header().voters().current();
    hasWrongMajority = areMostlyWrong(earlier) || areMostlyWrong(voters);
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

  private boolean areMostlyWrong(List<NodeId> clocks) {
    return world.skewedClocks(Set.copyOf(clocks), OLDEST_HEARTBEAT_NANOS)
        >= Voters.majority(clocks.size());
  }

  /** Notes a dataset's record, and says which rule its change breaks, if any. */
  private @Nullable String take(Dataset now, LedgerView view) {
    Known before = known.get(now.name());
    if (before != null && before.dataset.equals(now)) {
      return null;
    }

    boolean isAhead = now.horizonMillis() > Math.max(0, world.nowMillis() - now.retentionMillis());
    known.put(now.name(), new Known(now, seenAtNanos, isAhead));
    if (before == null) {
      return now.horizonMillis() == 0 ? null : "began with a horizon";
    }
    long risenMillis = now.horizonMillis() - before.dataset.horizonMillis();
    long allowedMillis =
        now.retentionMillis() == 0
            ? 0
            : Math.max(0, world.latestClockMillis() - now.retentionMillis());
    if (now.horizonMillis() > allowedMillis) {
      return "has a horizon that its retention does not allow";
    }
    if (risenMillis > 0 && isAhead && !hasWrongMajority) {
      return "rose past what the right clocks allow";
    }
    if (risenMillis < 0
        && !isLonger(now, before.dataset)
        && !before.wasAhead
        && !hasWrongMajority) {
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
