package io.gridfold.control;

import io.gridfold.env.NodeId;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.NodeInfo;
import io.gridfold.ledger.Tile;
import io.gridfold.tile.Holdings;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the leader has heard from each node during its term. Owned by the main loop. */
final class LastHeartbeats {
  /** A replica's size, and its smoothed rates. */
  record Activity(Holdings.Load load, double rowsPerSecond, double queryCores) {}

  private static final class Known {
    @Nullable Heartbeat beat;
    long heardAtNanos;
    long loadsAtNanos;
    Set<Integer> lacking = Set.of();
    Set<Integer> behind = Set.of();
    Map<Integer, Activity> activity = Map.of();
  }

  final Handicaps handicaps = new Handicaps();
  private final Context context;
  private final Map<NodeId, Known> nodes = new HashMap<>();
  private final Map<NodeId, Heartbeat> inTrouble = new LinkedHashMap<>();

  /** A clock that stands still while this node does, so that its own pause blames nobody. */
  private long watchedNanos;

  LastHeartbeats(Context context) {
    this.context = context;
  }

  void advance(long nanos) {
    watchedNanos += nanos;
    nodes.keySet().removeIf(node -> context.map().node(node) == null);
    inTrouble.keySet().retainAll(nodes.keySet());
    handicaps.advance(
        nanos,
        inTrouble.values().stream()
            .filter(beat -> beat.ready() && beat.holdings().strained())
            .map(Heartbeat::node)
            .toList(),
        nodes.keySet().stream().filter(node -> !activity(node).isEmpty()).toList());
  }

  /** Takes a heartbeat, and says whether it is news. */
  boolean take(Heartbeat beat) {
    if (!(context.map().node(beat.node()) instanceof NodeInfo info)
        || info.incarnation() != beat.incarnation()) {
      return false;
    }
    Known known = known(beat.node());
    if (known.beat != null
        && known.beat.incarnation() == beat.incarnation()
        && known.beat.sequence() >= beat.sequence()) {
      return false;
    }
    known.beat = beat;
    known.heardAtNanos = watchedNanos;
    known.lacking = new HashSet<>(beat.holdings().lacking());
    known.behind = new HashSet<>(beat.holdings().behind());
    inTrouble.compute(
        beat.node(), (_, _) -> known.behind.isEmpty() && !beat.holdings().strained() ? null : beat);
    if (beat.loads() != null) {
      known.activity = activity(known, beat.loads());
      known.loadsAtNanos = context.nowNanos();
    }
    return true;
  }

  /** Counts a registration as a sign of life. */
  void heard(NodeId node) {
    known(node).heardAtNanos = watchedNanos;
  }

  long silentNanos(NodeId node) {
    return watchedNanos - known(node).heardAtNanos;
  }

  /** The last heartbeat of the node's present start. */
  @Nullable Heartbeat last(NodeId node) {
    Known known = nodes.get(node);
    return known != null
            && known.beat != null
            && context.map().node(node) instanceof NodeInfo info
            && info.incarnation() == known.beat.incarnation()
        ? known.beat
        : null;
  }

  /** A node that has not been heard from counts as having room. */
  long freeBytes(NodeId node) {
    return last(node) instanceof Heartbeat beat ? beat.freeBytes() : Long.MAX_VALUE;
  }

  boolean isFull(NodeId node) {
    return freeBytes(node) < context.tuning().reserveBytes();
  }

  /** Whether the node has lately said that its files and the buffer hold all of the tile. */
  boolean holds(NodeId node, Tile tile) {
    return saidItHolds(node, tile, tile.placedAt());
  }

  /**
   * Whether a replica held the tile when it last spoke, perhaps before the tile's other holders
   * changed. That is enough to show, but not to act on.
   */
  boolean held(NodeId replica, Tile tile) {
    return saidItHolds(replica, tile, tile.bornAt());
  }

  private boolean saidItHolds(NodeId node, Tile tile, long sinceCut) {
    Heartbeat beat = last(node);
    return beat != null
        && context.map().isUp(node)
        && silentNanos(node) < context.tuning().downNanos() / 2
        && beat.cut() >= sinceCut
        && beat.holdings().durableThrough(tile.id()) >= context.view().trim()
        && !known(node).lacking.contains(tile.id());
  }

  /** Whether it also keeps up with the cuts. */
  boolean serves(NodeId node, Tile tile) {
    return holds(node, tile) && !known(node).behind.contains(tile.id());
  }

  /** The last heartbeats of the nodes that were then strained, or behind with some tile. */
  Collection<Heartbeat> inTrouble() {
    return inTrouble.values();
  }

  Collection<Activity> activity(NodeId node) {
    return known(node).activity.values();
  }

  /** The tile's size and write rate, and the query time of all its replicas together. */
  Activity activity(Tile tile) {
    var load = new Holdings.Load(tile.id(), 0, 0, 0, 0);
    double rowsPerSecond = 0;
    double queryCores = 0;
    for (NodeId node : tile.replicas()) {
      if (context.map().isUp(node) && known(node).activity.get(tile.id()) instanceof Activity one) {
        queryCores += one.queryCores;
        if (one.load.rows() >= load.rows()) {
          load = one.load;
          rowsPerSecond = one.rowsPerSecond;
        }
      }
    }
    return new Activity(load, rowsPerSecond, queryCores);
  }

  private Known known(NodeId node) {
    return nodes.computeIfAbsent(
        node,
        _ -> {
          var known = new Known();
          known.heardAtNanos = watchedNanos;
          return known;
        });
  }

  private Map<Integer, Activity> activity(Known known, List<Holdings.Load> loads) {
    double nanos =
        Math.max(context.nowNanos() - known.loadsAtNanos, context.tuning().retileNanos() / 20);
    var activity = new LinkedHashMap<Integer, Activity>();
    for (Holdings.Load load : loads) {
      Activity before = known.activity.get(load.tile());
      activity.put(
          load.tile(),
          before == null
              ? new Activity(load, 0, 0)
              : new Activity(
                  load,
                  smooth(before.rowsPerSecond, (load.rows() - before.load.rows()) * 1e9 / nanos),
                  smooth(
                      before.queryCores, (load.queryNanos() - before.load.queryNanos()) / nanos)));
    }
    return activity;
  }

  private static double smooth(double before, double now) {
    return 0.7 * before + 0.3 * Math.max(0, now);
  }
}
