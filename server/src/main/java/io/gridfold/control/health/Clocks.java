package io.gridfold.control.health;

import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.ClusterMap;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.ledger.map.Voters;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What the clocks of the ledger's members show. A horizon rises by the earliest and falls by the
 * middle one, so one wrong clock moves it neither way.
 *
 * @param earlyMiddleMillis the middle one, or the earlier one if only two are up
 * @param middleMillis the same, or the later one of those two. It alone allows for the heartbeats'
 *     ages, or a silent member would pass for a clock that has gone back
 */
public record Clocks(
    long earliestMillis, long earlyMiddleMillis, long middleMillis, long latestMillis) {
  /** Well above the age that the heartbeat of a node that is up can have. */
  private static final long OFF_MILLIS = 30_000;

  /** Null until a majority has been heard. */
  public static @Nullable Clocks read(ClusterMap map, LastHeartbeats heartbeats) {
    List<NodeId> voters = map.header().voters().current();
    List<Heartbeat> beats =
        voters.stream().filter(map::isUp).map(heartbeats::last).filter(Objects::nonNull).toList();
    int count = beats.size();
    if (count < Voters.majority(voters.size())) {
      return null;
    }
    long[] told = beats.stream().mapToLong(Heartbeat::wallMillis).sorted().toArray();
    long[] byNow =
        beats.stream()
            .mapToLong(
                beat -> beat.wallMillis() + heartbeats.silentNanos(beat.node()) / Tuning.MILLIS)
            .sorted()
            .toArray();
    return new Clocks(told[0], told[(count - 1) / 2], byNow[count / 2], told[count - 1]);
  }

  /**
   * The same for moving a horizon. A heartbeat may have been on its way for seconds, so the middle
   * clock gives way to the voters' agreed time if that is a little later: it rests on round trips.
   */
  public static @Nullable Clocks read(Context context, LastHeartbeats heartbeats) {
    Clocks told = read(context.map(), heartbeats);
    return told != null
            && context.freshness().agreedMillis() instanceof Long agreed
            && agreed > told.middleMillis
            && agreed - told.middleMillis <= OFF_MILLIS
        ? new Clocks(told.earliestMillis, told.earlyMiddleMillis, agreed, told.latestMillis)
        : told;
  }

  /** A node with a wrong clock goes by the cluster's, which a second wrong one could mislead. */
  public static List<String> warnings(ClusterMap map, LastHeartbeats heartbeats) {
    var warnings = new ArrayList<String>();
    if (read(map, heartbeats) instanceof Clocks clocks) {
      long apartMillis = clocks.middleMillis - clocks.earlyMiddleMillis;
      if (apartMillis > OFF_MILLIS) {
        warnings.add(
            "The clocks of the ledger's members %s are %d seconds apart, and no third one is up to tell which is right. Set the wrong one right."
                .formatted(
                    map.header().voters().current().stream()
                        .filter(map::isUp)
                        .map(NodeId::name)
                        .sorted()
                        .collect(Collectors.joining(" and ")),
                    apartMillis / 1_000));
      }
      for (NodeInfo node : map.nodes()) {
        if (map.isUp(node.id()) && heartbeats.last(node.id()) instanceof Heartbeat beat) {
          long aheadMillis =
              beat.wallMillis()
                  - Math.clamp(beat.wallMillis(), clocks.earlyMiddleMillis, clocks.middleMillis);
          if (Math.abs(aheadMillis) > OFF_MILLIS) {
            warnings.add(
                "The clock of node %s is %d seconds %s the cluster's, so it goes by the cluster's. Set it right."
                    .formatted(
                        node.id(),
                        Math.abs(aheadMillis) / 1_000,
                        aheadMillis > 0 ? "ahead of" : "behind"));
          }
        }
      }
    }
    return warnings;
  }

  /** A horizon below this keeps more than the retention asks. */
  public long lowestHorizon(long retentionMillis) {
    return horizon(earliestMillis, retentionMillis);
  }

  /** A horizon above this refuses rows that the retention would keep. */
  public long highestHorizon(long retentionMillis) {
    return horizon(middleMillis, retentionMillis);
  }

  /** Where a new retention puts it. */
  public long agreedHorizon(long retentionMillis) {
    return horizon(agreedMillis(), retentionMillis);
  }

  /** A clock that no later one agrees with may expire too much. */
  public long agreedMillis() {
    return latestMillis - earlyMiddleMillis <= OFF_MILLIS ? earlyMiddleMillis : earliestMillis;
  }

  public static long horizon(long nowMillis, long retentionMillis) {
    return retentionMillis == 0 ? 0 : Math.max(0, nowMillis - retentionMillis);
  }
}
