package io.gridfold.control.placement;

import io.gridfold.control.health.LastHeartbeats;
import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.ClusterMap;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.ledger.map.StreamInfo;
import io.gridfold.ledger.map.Tile;
import io.gridfold.reading.Box;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses nodes for replicas. Distinct machines come first, then nodes that are up and have room,
 * then distinct zones, then those that are no {@link Spares}, then the least load. It lives for one
 * plan, and counts what that plan adds.
 */
public final class Placement {
  public static final int COPIES = 3;

  /** Writing a tile at the rate that it is sized for takes about this much of a core. */
  public static final double CORES_PER_TILE = 0.025;

  /** The share of a node's cores that its clients and streams leave for tiles. */
  private static final double TILES_SHARE = 0.5;

  /**
   * A copy that a tile needs must leave its node's reserve. One that it can do without, twice that.
   */
  public static final int RESERVES_AFTER_REPAIR = 1;

  public static final int RESERVES_AFTER_MOVE = 2;

  /** A node whose tiles take less of its room has plenty, however idle others are. */
  public static final double BUSY_ROOM = 0.5;

  /** What a node's load is measured in. */
  public enum Measure {
    /** Shares of the node's cores. */
    HEAT,
    ROWS,
    STREAMS
  }

  /** The cores that a tile takes: to write on each replica, and to search on all together. */
  public record Heat(double writing, double searching) {
    public static Heat of(double rowsPerSecond, double searching, Tuning tuning) {
      return new Heat(rowsPerSecond / tuning.tileRowsPerSecond() * CORES_PER_TILE, searching);
    }

    public double coresOfEach(int replicas) {
      return writing + searching / replicas;
    }
  }

  private static final class Load {
    double heat;

    /** The part of the heat that is not the tiles'. */
    double ownHeat;

    double rows;
    double streams;

    /** The size of the tiles that are on their way to it. */
    long comingBytes;
  }

  private final Context context;
  private final LastHeartbeats heartbeats;
  private final Set<NodeId> spares;

  private final Map<NodeId, Load> loads = new HashMap<>();
  private final Map<Integer, LastHeartbeats.Activity> activities = new HashMap<>();

  private final Map<Measure, NodeQueue> queues = new EnumMap<>(Measure.class);

  /** Thousands of tiles share a few replica sets. */
  private final Map<List<NodeId>, Integer> spreads = new HashMap<>();

  public Placement(Context context, LastHeartbeats heartbeats) {
    this.context = context;
    this.heartbeats = heartbeats;
    ClusterMap map = context.map();

    spares = hasSpareNodes(map) ? Spares.of(map, heartbeats, this::isFit) : Set.of();
    map.openStreams().forEach(this::addStream);
    if (hasSpareNodes(map)) {
      // Machines differ, so one that cannot keep up counts as more loaded than its tiles explain.
      for (NodeInfo node : map.nodes()) {
        loadOf(node.id()).heat += heartbeats.slowNodes.slowness(node.id()) / 2;
        loadOf(node.id()).streams += 10 * heartbeats.slowNodes.slowness(node.id());
      }
      for (NodeId voter : map.header().voters().current()) {
        loadOf(voter).streams += 4;
        addTile(voter, 0.01 * Math.min(map.nodes().size(), 50), 0);
      }
      loads.values().forEach(load -> load.ownHeat = load.heat);
    }
  }

  /** Also counts the tiles, without which only {@link Measure#STREAMS} means anything. */
  public static Placement withTiles(Context context, LastHeartbeats heartbeats) {
    var placement = new Placement(context, heartbeats);
    for (NodeInfo node : context.map().nodes()) {
      placement.addTile(node.id(), 0, heartbeats.activities(node.id()).rows());
    }
    for (Tile tile : Agenda.active(context, heartbeats).values()) {
      for (NodeId node : tile.holders()) {
        long reported =
            heartbeats.activities(node).of(tile.id()) instanceof LastHeartbeats.Activity own
                ? own.load().rows()
                : 0;
        placement.addTile(node, placement.heat(tile), placement.rows(tile) - reported);
      }
      tile.incoming().forEach(node -> placement.loadOf(node).comingBytes += placement.bytes(tile));
    }
    return placement;
  }

  /** Whether a node that is slow, or busy with the ledger, can be given less than the others. */
  public static boolean hasSpareNodes(ClusterMap map) {
    return map.nodes().size() > 2 * COPIES;
  }

  /** How many replicas a set has: three, unless the cluster is smaller. */
  public static int copies(ClusterMap map) {
    return (int) map.nodes().stream().filter(node -> !node.draining()).limit(COPIES).count();
  }

  /** The cores that one replica of the tile takes. */
  public double heat(Tile tile) {
    return heatOf(tile).coresOfEach(tile.replicas().size());
  }

  /** A tile that has been drawn for a feed counts as a usual one until its rows come. */
  public Heat heatOf(Tile tile) {
    LastHeartbeats.Activity activity = activity(tile);
    return tile.stage() != Tile.Stage.FIRST
            && tile.box().untilMillis() == Box.FOREVER
            && activity.load().rows() == 0
        ? new Heat(CORES_PER_TILE, activity.queryCores())
        : Heat.of(activity.rowsPerSecond(), activity.queryCores(), context.tuning());
  }

  public long rows(Tile tile) {
    return activity(tile).load().rows();
  }

  public LastHeartbeats.Activity activity(Tile tile) {
    return activities.computeIfAbsent(tile.id(), _ -> heartbeats.activity(tile));
  }

  public double load(NodeId node, Measure measure) {
    return !(loads.get(node) instanceof Load load)
        ? 0
        : switch (measure) {
          case HEAT -> load.heat;
          case ROWS -> load.rows;
          case STREAMS -> load.streams;
        };
  }

  /** The node's heat if it had this many cores more to do. */
  public double heatWith(NodeId node, double cores) {
    return load(node, Measure.HEAT) + cores / Math.max(1, info(node).cores());
  }

  /** The cores that a node has for tiles, if it is as quick as any and no voter. */
  public double tileCores(NodeId node) {
    return Math.max(1, info(node).cores()) * TILES_SHARE;
  }

  /** The cores that this node has for tiles. */
  private double room(NodeId node) {
    return Math.max(1, info(node).cores()) * Math.max(0.01, TILES_SHARE - loadOf(node).ownHeat);
  }

  /** How much of that its tiles would take, with this many cores more to do. */
  public double usedRoom(NodeId node, double cores) {
    return (heatWith(node, cores) - loadOf(node).ownHeat)
        * Math.max(1, info(node).cores())
        / room(node);
  }

  /** The sets that the working nodes make. They lack the nodes that are not fit. */
  public ReplicaSets replicaSets() {
    var model = bestSet().stream().map(this::info).filter(this::isFit).toList();
    var working =
        context.map().nodes().stream()
            .filter(node -> model.contains(node) || (isFit(node) && !spares.contains(node.id())))
            .toList();
    return new ReplicaSets(working, model, this::room);
  }

  public void addTile(NodeId node, double cores, long rows) {
    Load load = loadOf(node);
    load.heat += cores / Math.max(1, info(node).cores());
    load.rows += (double) rows;
    onLoadChanged(node);
  }

  public void addIncoming(NodeId node, Tile tile) {
    addTile(node, heat(tile), rows(tile));
    loadOf(node).comingBytes += bytes(tile);
  }

  /** Whether the node's disk would still have so many times its reserve, with one more tile. */
  public boolean hasRoomFor(NodeId node, Tile tile, int reserves) {
    long comingBytes = loads.get(node) instanceof Load load ? load.comingBytes : 0;
    return heartbeats.freeBytes(node) - comingBytes - bytes(tile)
        > reserves * context.tuning().reserveBytes();
  }

  private long bytes(Tile tile) {
    return activity(tile).load().sealedBytes();
  }

  public void cool(Tile tile) {
    tile.holders().forEach(node -> addTile(node, -heat(tile), 0));
  }

  public void addStream(StreamInfo stream) {
    for (NodeId node : stream.replicas()) {
      loadOf(node).streams += node.equals(stream.writer()) ? 3 : 1;
      onLoadChanged(node);
    }
  }

  public boolean isFit(NodeInfo node) {
    return node.takesWork()
        && !heartbeats.isFull(node.id())
        && !heartbeats.keepsCrashing(node.id());
  }

  /**
   * Whether the node should be left out of such work. History goes to all nodes' heaps and disks.
   */
  public boolean isSpared(NodeId node, Measure measure) {
    return measure != Measure.ROWS && spares.contains(node);
  }

  /** The best fit node to stand beside these, or null. */
  public @Nullable NodeId next(List<NodeId> beside, Predicate<NodeId> allowed, Measure measure) {
    return best(beside, node -> isFit(node) && allowed.test(node.id()), measure);
  }

  /**
   * Fills a new replica set. Where fit nodes are too few, it takes others, which join in when they
   * can.
   */
  public List<NodeId> fill(List<NodeId> start, Measure measure) {
    var set = new ArrayList<>(start);
    int copies = copies(context.map());
    for (NodeId node;
        set.size() < copies && (node = best(set, info -> !info.draining(), measure)) != null; ) {
      set.add(node);
    }
    return set;
  }

  /** Makes a set as good as any, and keeps as many of its first nodes as it can. */
  public List<NodeId> mend(List<NodeId> set) {
    List<NodeId> mended = set.stream().limit(COPIES).toList();
    List<NodeId> fit = set.stream().filter(node -> isFit(info(node))).limit(COPIES).toList();
    for (int kept = fit.size(); kept >= 0 && quality(mended) < quality(bestSet()); kept--) {
      mended = fill(fit.subList(0, kept), Measure.HEAT);
    }
    return mended;
  }

  private List<NodeId> bestSet() {
    return fill(List.of(), Measure.HEAT);
  }

  /** Orders replica sets as {@link #fill} prefers them. */
  public int quality(List<NodeId> set) {
    var staying = set.stream().map(this::info).filter(node -> !node.isLeaving()).toList();
    return 1_000 * staying.size()
        + 100 * machines(set)
        + 10 * (int) staying.stream().filter(this::isFit).count()
        + span(set, NodeInfo::zone);
  }

  /** How many machines the set's staying nodes span. */
  public int machines(List<NodeId> set) {
    return span(set, NodeInfo::machine);
  }

  private int span(List<NodeId> set, Function<NodeInfo, String> place) {
    return (int)
        set.stream()
            .map(this::info)
            .filter(node -> !node.isLeaving())
            .map(place)
            .distinct()
            .count();
  }

  /** Orders sets by how many machines they span, and then zones, up to three of each. */
  public int spread(List<NodeId> set) {
    return spreads.computeIfAbsent(List.copyOf(set), this::countSpread);
  }

  private int countSpread(List<NodeId> set) {
    return 10 * Math.min(machines(set), COPIES) + Math.min(span(set, NodeInfo::zone), COPIES);
  }

  public NodeInfo info(NodeId node) {
    return Objects.requireNonNull(context.map().node(node));
  }

  private Load loadOf(NodeId node) {
    return loads.computeIfAbsent(node, _ -> new Load());
  }

  /** The best node to stand beside these, fit or not, or null. */
  public @Nullable NodeId best(List<NodeId> beside, Predicate<NodeInfo> allowed, Measure measure) {
    return queues
        .computeIfAbsent(measure, this::newQueue)
        .best(beside.stream().map(this::info).toList(), allowed);
  }

  private NodeQueue newQueue(Measure measure) {
    return new NodeQueue(
        context.map().nodes(),
        node ->
            (node.isLeaving() ? NodeQueue.LEAVING : 0)
                | (node.isUp() ? 0 : NodeQueue.DOWN)
                | (heartbeats.isFull(node.id()) ? NodeQueue.FULL : 0)
                | (isSpared(node.id(), measure) ? NodeQueue.SPARE : 0),
        node -> load(node, measure),
        node -> load(node, Measure.ROWS));
  }

  private void onLoadChanged(NodeId node) {
    queues.values().forEach(queue -> queue.onChanged(node));
  }
}
