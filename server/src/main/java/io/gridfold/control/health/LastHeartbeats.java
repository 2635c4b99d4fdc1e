package io.gridfold.control.health;

import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.Gaps;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.ledger.map.Tile;
import io.gridfold.tile.TileMessage;
import io.gridfold.tile.replica.Holdings;
import io.gridfold.tile.replica.Loads;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** What the leader has heard from each node during its term. Owned by the main loop. */
public final class LastHeartbeats {
  /** A replica's size, and its smoothed rates. */
  public record Activity(Holdings.Load load, double rowsPerSecond, double queryCores) {}

  private static final class Known {
    @Nullable Heartbeat beat;
    long heardAtNanos;
    long wholeAtNanos;
    long wholeAtCut;
    long givenChunksAtCut;
    long loadsAtNanos;
    long asideAtNanos;
    List<String> asideWarnings = List.of();
    Set<Integer> lacking = Set.of();
    Set<Integer> behind = Set.of();
    Set<Integer> verified = Set.of();

    final Activities activities = new Activities();
    final CrashLoop crashLoop;

    Known(CrashLoop crashLoop) {
      this.crashLoop = crashLoop;
    }
  }

  public final SlowNodes slowNodes = new SlowNodes();
  private final Context context;
  private final Map<NodeId, Known> nodes = new HashMap<>();

  /** What the nodes are to be asked at the next tick. */
  private final Map<NodeId, Set<Integer>> toVerify = new LinkedHashMap<>();

  private final Set<NodeId> toReportAll = new LinkedHashSet<>();

  /** A clock that stands still while this node does, so that its own pause blames nobody. */
  private long watchedNanos;

  public LastHeartbeats(Context context) {
    this.context = context;
  }

  public void advance(long nanos) {
    watchedNanos += nanos;
    nodes.keySet().removeIf(node -> context.map().node(node) == null);
    slowNodes.advance(
        nanos,
        nodes.keySet().stream()
            .filter(node ->
                last(node) instanceof Heartbeat beat && beat.ready() && beat.holdings().slow())
            .toList(),
        nodes.keySet().stream().filter(node -> activities(node).count() > 0).toList());
  }

  /** Takes a heartbeat, and says whether it is news. */
  public boolean take(Heartbeat beat) {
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
    if (known.beat != null && known.beat.incarnation() != beat.incarnation()) {
      known.activities.onRestart();
    }
    known.beat = beat;
    known.crashLoop.onHeartbeat(watchedNanos, beat.ready());
    known.heardAtNanos = watchedNanos;
    known.wholeAtNanos = beat.whole() ? watchedNanos : known.wholeAtNanos;
    known.wholeAtCut = beat.whole() ? beat.cut() : known.wholeAtCut;
    known.lacking = new HashSet<>(beat.holdings().lacking());
    known.behind = new HashSet<>(beat.holdings().behind());
    known.verified = new HashSet<>(beat.holdings().verified());
    if (beat.loads() instanceof Loads loads) {
      known.activities.take(
          loads,
          Math.max(context.nowNanos() - known.loadsAtNanos, context.tuning().retileNanos() / 20));
      known.loadsAtNanos = context.nowNanos();

      if (!known.activities.isComplete()) {
        toReportAll.add(beat.node());
      }
    }
    return true;
  }

  /** Takes the warnings of a node that stands aside, which are no sign of life. */
  public void takeAside(NodeId node, List<String> warnings) {
    known(node).asideWarnings = warnings;
    known(node).asideAtNanos = watchedNanos;
  }

  /** What a running node has lately had to warn of. */
  public List<String> warnings(NodeId node) {
    if (nodes.get(node) instanceof Known known
        && known.asideAtNanos > known.heardAtNanos
        && watchedNanos - known.asideAtNanos < context.tuning().downNanos()) {
      return known.asideWarnings;
    }
    return context.map().isUp(node) && last(node) instanceof Heartbeat beat
        ? beat.warnings()
        : List.of();
  }

  /** Sends what the heartbeats and the policies have left to ask. */
  public void ask() {
    toVerify.forEach(
        (node, tiles) -> context.send(node, new TileMessage.Verify(List.copyOf(tiles))));
    toReportAll.forEach(node -> context.send(node, new ControlMessage.AskLoads()));
    toVerify.clear();
    toReportAll.clear();
  }

  /** Counts a registration as a sign of life. */
  public void heard(NodeId node) {
    known(node).heardAtNanos = watchedNanos;
    known(node).crashLoop.onStart(watchedNanos);
  }

  /** Whether the node has for long died after each start, soon or before it had caught up. */
  public boolean keepsCrashing(NodeId node) {
    return nodes.get(node) instanceof Known known && known.crashLoop.hasLasted(silentNanos(node));
  }

  public long silentNanos(NodeId node) {
    return watchedNanos - known(node).heardAtNanos;
  }

  /** The last heartbeat of the node's present start. */
  public @Nullable Heartbeat last(NodeId node) {
    Known known = nodes.get(node);
    return known != null
            && known.beat != null
            && context.map().node(node) instanceof NodeInfo info
            && info.incarnation() == known.beat.incarnation()
        ? known.beat
        : null;
  }

  /** A node that has not been heard from counts as having room. */
  public long freeBytes(NodeId node) {
    return last(node) instanceof Heartbeat beat ? beat.freeBytes() : Long.MAX_VALUE;
  }

  public boolean isFull(NodeId node) {
    return freeBytes(node) < context.tuning().reserveBytes();
  }

  /** Whether the node has lacked some of the buffer or the ledger for longer than a sync takes. */
  public boolean lacksItsShare(NodeId node) {
    return last(node) instanceof Heartbeat beat
        && !beat.whole()
        && known(node).heardAtNanos - known(node).wholeAtNanos > context.tuning().downNanos();
  }

  /** Takes the cut that adds the node to a closed stream. */
  public void onGivenChunks(NodeId node, long cut) {
    known(node).givenChunksAtCut = cut;
  }

  /** Whether the node has said that it has synced the closed streams to which it was added. */
  public boolean hasFetched(NodeId node) {
    return known(node).wholeAtCut >= known(node).givenChunksAtCut;
  }

  /** Whether the node has lately said that its files and the buffer hold all of the tile. */
  public boolean holds(NodeId node, Tile tile) {
    return saidItHolds(node, tile, tile.placedAt());
  }

  /**
   * Whether a replica held the tile when it last spoke, perhaps before the tile's other holders
   * changed. That is enough to show, but not to act on.
   */
  public boolean held(NodeId replica, Tile tile) {
    return saidItHolds(replica, tile, tile.bornAt());
  }

  /** Whether damage from before the node's start would have been found in its copy by now. */
  public boolean hasChecked(NodeId node, int tile) {
    return last(node) instanceof Heartbeat beat
        && (beat.holdings().unchecked() == 0
            || (activities(node).of(tile) instanceof Activity one && one.load.checked()));
  }

  /** Whether {@link #held} and {@link #hasChecked} are true of each of the node's settled tiles. */
  public boolean heldAllSettled(NodeId node) {
    return lately(node, context.map().tiles().lastSettledBirth()) instanceof Holdings all
        && all.durableThrough() >= context.view().trim()
        && all.held().isEmpty()
        && all.lacking().isEmpty()
        && all.unchecked() == 0;
  }

  private @Nullable Holdings lately(NodeId node, long sinceCut) {
    return last(node) instanceof Heartbeat beat
            && context.map().isUp(node)
            && silentNanos(node) < context.tuning().downNanos() / 2
            && beat.cut() >= sinceCut
        ? beat.holdings()
        : null;
  }

  private boolean saidItHolds(NodeId node, Tile tile, long sinceCut) {
    return lately(node, sinceCut) instanceof Holdings all
        && all.durableThrough(tile.id()) >= context.map().header().trimOf(tile.id())
        && !known(node).lacking.contains(tile.id());
  }

  /** Whether the node has applied and folded all its tiles' cuts within twice the usual time. */
  public boolean keepsUp(NodeId node) {
    return last(node) instanceof Heartbeat beat
        && beat.holdings().mergeLagNanos() < Tuning.SECONDS / 2;
  }

  /** Whether it also keeps up with the cuts. */
  public boolean serves(NodeId node, Tile tile) {
    return holds(node, tile) && !known(node).behind.contains(tile.id());
  }

  /** Whether it also has every write. A copy that lacks one serves, if no node can do better. */
  public boolean hasAll(NodeId node, Tile tile) {
    Gaps gaps = context.map().gaps();
    return serves(node, tile)
        && !gaps.lacksReadings(tile.id())
        && lately(node, gaps.changedAt()) instanceof Holdings all
        && all.stalledAt(tile.id()) == 0;
  }

  /**
   * Whether these nodes have every write, and have read their copies through for the present move,
   * so that another may be dropped. Those that have not read them are asked to.
   */
  public boolean verify(List<NodeId> staying, Tile tile) {
    if (!staying.stream().allMatch(node -> hasAll(node, tile))) {
      return false;
    }
    var unsure =
        staying.stream()
            .filter(node -> !holds(node, tile) || !known(node).verified.contains(tile.id()))
            .toList();
    unsure.forEach(
        node -> toVerify.computeIfAbsent(node, _ -> new LinkedHashSet<>()).add(tile.id()));
    return unsure.isEmpty();
  }

  /** Whether the node has said, in this term and since its start, that it lacks the tile. */
  public boolean lacks(NodeId node, Tile tile) {
    return last(node) != null && known(node).lacking.contains(tile.id());
  }

  /** Whether it lacks the tile, and has tried its own files. */
  public boolean hasFoundNoCopy(NodeId node, Tile tile) {
    return lacks(node, tile)
        && last(node) instanceof Heartbeat beat
        && !beat.holdings().untried().contains(tile.id());
  }

  /** Whether it lacks the tile, and is getting no bytes of it. */
  public boolean isStuck(NodeId node, Tile tile) {
    return lacks(node, tile)
        && last(node) instanceof Heartbeat beat
        && !beat.holdings().copying().contains(tile.id());
  }

  /** Whether the sizes of all its replicas are known. */
  public boolean hasAllLoads(NodeId node) {
    return known(node).activities.isComplete();
  }

  public Activities activities(NodeId node) {
    return known(node).activities;
  }

  /** Visits the tiles that have a rate on some node or are missing there, some more than once. */
  public void forEachActiveTile(IntConsumer action) {
    for (Known known : nodes.values()) {
      known.lacking.forEach(action::accept);
      known.activities.moving().forEach(one -> action.accept(one.load.tile()));
    }
  }

  /** The tile's size and write rate, and the query time of all its replicas together. */
  public Activity activity(Tile tile) {
    var load = new Holdings.Load(tile.id(), 0, 0, 0, 0, 0, false);
    double rowsPerSecond = 0;
    double queryCores = 0;
    for (NodeId node : tile.replicas()) {
      if (context.map().isUp(node)
          && known(node).activities.of(tile.id()) instanceof Activity one) {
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
          var known = new Known(new CrashLoop(context.tuning(), watchedNanos));
          known.heardAtNanos = watchedNanos;
          known.wholeAtNanos = watchedNanos;
          known.givenChunksAtCut = context.view().cut();
          return known;
        });
  }
}
