package io.gridfold.control;

import io.gridfold.api.ClusterStatus;
import io.gridfold.api.ClusterStatus.NodeStatus;
import io.gridfold.api.ClusterStatus.TileStatus;
import io.gridfold.api.LostReadings;
import io.gridfold.control.health.Activities;
import io.gridfold.control.health.Clocks;
import io.gridfold.control.health.Heartbeat;
import io.gridfold.control.health.LastHeartbeats;
import io.gridfold.control.placement.Placement;
import io.gridfold.control.policy.Drains;
import io.gridfold.control.policy.Erasing;
import io.gridfold.control.policy.Membership;
import io.gridfold.control.policy.Retention;
import io.gridfold.control.policy.Upgrade;
import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.cut.Losses;
import io.gridfold.ledger.map.ClusterMap;
import io.gridfold.ledger.map.Dataset;
import io.gridfold.ledger.map.FeatureLevel;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.ledger.map.StreamInfo;
import io.gridfold.ledger.map.Tile;
import io.gridfold.ledger.map.TileHold;
import io.gridfold.ledger.map.Voters;
import io.gridfold.reading.Box;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Puts the map and the heartbeats into words and figures for an operator. */
final class StatusBuilder {
  private static final int MAX_TILES = 2_000;
  private static final long FAR_BEHIND_SECONDS = 30;

  private final Context context;
  private final ClusterMap map;
  private final LastHeartbeats heartbeats;
  private final List<NodeId> raftVoters;

  StatusBuilder(Context context, LastHeartbeats heartbeats, List<NodeId> raftVoters) {
    this.context = context;
    this.map = context.map();
    this.heartbeats = heartbeats;
    this.raftVoters = raftVoters;
  }

  ClusterStatus asLeader(NodeId asker) {
    return build(asker, true, Stream.concat(warnings().stream(), nodesWarnings()));
  }

  ClusterStatus withoutLeader(List<String> ownWarnings) {
    String caution =
        "The ledger's leader did not answer, so node "
            + context.self()
            + " does not know how the nodes and the replicas are.";
    return build(context.self(), false, Stream.concat(Stream.of(caution), ownWarnings.stream()));
  }

  private int servingCount() {
    return map.tiles().size() - map.plannedTiles().size();
  }

  private Stream<String> nodesWarnings() {
    return map.nodes().stream()
        .flatMap(node -> heartbeats.warnings(node.id()).stream())
        .distinct()
        .sorted();
  }

  private ClusterStatus build(NodeId asker, boolean fresh, Stream<String> warnings) {
    Set<NodeId> onDuty = Membership.onDuty(map, raftVoters);
    var nodes =
        map.nodes().stream()
            .sorted(Comparator.comparing(NodeInfo::id))
            .map(node -> node(node, onDuty.contains(node.id()), fresh))
            .toList();
    var tiles =
        map.tiles()
            .newestFirst()
            .filter(tile -> !tile.isPlanned())
            .limit(MAX_TILES)
            .map(this::tile)
            .toList()
            .reversed();
    long lagMs =
        nodes.stream()
            .filter(node -> node.health().equals("up"))
            .mapToLong(NodeStatus::mergeLagMs)
            .max()
            .orElse(0);
    return new ClusterStatus(
        asker.name(),
        fresh,
        context.view().cut(),
        lagMs,
        context.cuts().bufferBytes(),
        nodes,
        servingCount(),
        tiles,
        warnings.toList());
  }

  private NodeStatus node(NodeInfo node, boolean onDuty, boolean fresh) {
    Heartbeat beat = heartbeats.last(node.id());
    String health =
        node.draining() && !onDuty
            ? "drained"
            : switch (node.health()) {
              case GIVEN_UP -> "given_up";
              case DOWN -> "down";
              case UP -> fresh ? whileUp(node, beat) : "unknown";
            };
    String ledger =
        fresh && node.id().equals(context.view().leader())
            ? "leader"
            : isMember(node.id(), fresh) ? "member" : "none";
    Activities loads = heartbeats.activities(node.id());
    return new NodeStatus(
        node.id().name(),
        node.url(),
        node.machine(),
        node.zone(),
        health,
        ledger,
        node.incarnation(),
        beat == null ? 0 : beat.holdings().mergeLagNanos() / Tuning.MILLIS,
        loads.count(),
        loads.rows(),
        loads.sealedRows(),
        loads.sealedBytes(),
        beat == null || beat.freeBytes() == Long.MAX_VALUE ? 0 : beat.freeBytes(),
        beat == null ? 0 : beat.holdings().unchecked());
  }

  /**
   * Commits and fresh-cut rounds change their voters one after the other. Only a node that counts
   * in both can stand in for one that stops. But one that is away is waited for until both have
   * dropped it. Without a leader, Raft's voters may not be known here.
   */
  private boolean isMember(NodeId node, boolean fresh) {
    return map.header().voters().current().contains(node)
        && (!fresh || raftVoters.contains(node) || !map.isUp(node));
  }

  private String whileUp(NodeInfo node, @Nullable Heartbeat beat) {
    return node.drain() != NodeInfo.Drain.NONE
        ? "draining"
        : beat != null && beat.ready() && !heartbeats.lacksItsShare(node.id())
            ? "up"
            : "catching_up";
  }

  private TileStatus tile(Tile tile) {
    Box box = tile.box();
    String dataset = map.datasetOf(tile).name();
    return new TileStatus(
        tile.id(),
        dataset,
        box.degrees(),
        box.fromMillis(),
        box.untilMillis() == Box.FOREVER ? null : box.untilMillis(),
        heartbeats.activity(tile).load().rows(),
        names(tile.replicas()),
        names(healthy(tile)),
        names(tile.incoming()));
  }

  private List<NodeId> healthy(Tile tile) {
    return tile.replicas().stream()
        .filter(_ -> !map.gaps().lacksReadings(tile.id()))
        .filter(node -> heartbeats.held(node, tile) && heartbeats.hasChecked(node, tile.id()))
        .toList();
  }

  private static List<String> names(List<NodeId> nodes) {
    return nodes.stream().map(NodeId::name).toList();
  }

  private List<String> warnings() {
    var warnings = new ArrayList<>(gaps());
    int copies = Placement.copies(map);
    if (!map.header().pressure().isEmpty()) {
      warnings.add("Writes are refused: " + map.header().pressure() + ".");
    }
    map.nodes().stream()
        .filter(node -> node.isUp() && heartbeats.isFull(node.id()))
        .limit(10)
        .forEach(node ->
            warnings.add(
                "The disk of "
                    + node.id()
                    + " is nearly full, so it takes no new readings. Make room, set a retention, or drain it."));
    warnings.addAll(lacking());
    warnings.addAll(farBehind());
    List<NodeId> older = Upgrade.below(FeatureLevel.NEWEST, map, heartbeats);
    if (!older.isEmpty()) {
      warnings.add(
          "The upgrade is not finished until these nodes are up and upgraded: "
              + String.join(", ", names(older.subList(0, Math.min(older.size(), 10))))
              + ".");
    }
    warnings.addAll(Drains.warnings(map));
    map.datasets().stream().flatMap(Dataset::warnings).limit(10).forEach(warnings::add);
    if (copies < Placement.COPIES) {
      warnings.add(
          "The cluster keeps "
              + (copies == 1 ? "a single copy" : "only two copies")
              + " of its data. Three nodes keep three.");
    }
    if (areVotersChanging()) {
      warnings.add("The ledger's members are changing. Wait for that before you stop a node.");
    } else {
      warnings.addAll(missingVoters());
    }
    var doubtful = new HashSet<NodeId>();
    for (TileHold hold : map.gaps().holds()) {
      if (map.tile(hold.tile()) instanceof Tile tile) {
        doubtful.addAll(tile.replicas());
      }
    }
    long thin =
        map.tiles()
            .unsettledOrInFewer(
                copies,
                node ->
                    !doubtful.contains(node) && heartbeats.heldAllSettled(node)
                        ? node.name()
                        : null)
            .filter(tile -> !tile.isPlanned() && healthy(tile).size() < copies)
            .count();
    if (thin > 0) {
      warnings.add(
          thin
              + " of "
              + servingCount()
              + " tiles have fewer than "
              + copies
              + " healthy replicas.");
      warnings.addAll(checking());
    }
    if (share(NodeInfo::machine)) {
      warnings.add("Some replicas share a machine, so losing that machine is more than one fault.");
    }
    if (map.nodes().stream().map(NodeInfo::zone).distinct().count() > 1) {
      warnings.addAll(zones());
    }
    warnings.addAll(TokenLists.warnings(map, heartbeats));
    warnings.addAll(Retention.warnings(map, heartbeats));
    warnings.addAll(Clocks.warnings(map, heartbeats));
    warnings.addAll(new Erasing(context, heartbeats).warnings());
    return warnings;
  }

  private List<String> zones() {
    var warnings =
        new ArrayList<>(
            naming(
                node -> map.node(node) instanceof NodeInfo info && info.zone().isEmpty(),
                "These nodes name no zone, though others do: %s. They pass for a zone of their own, so losing the one that they are in may be more than one fault. Restart them with --zone."));
    if (share(NodeInfo::zone)) {
      warnings.add(
          "Some replicas share a zone, so losing that zone is more than one fault. They spread out"
              + " once three zones have nodes that are up.");
    }
    return warnings;
  }

  private List<String> gaps() {
    var warnings = new ArrayList<String>();
    LostReadings lost = new Losses(context.view()).describe();
    lost.parts().stream()
        .limit(10)
        .forEach(part -> warnings.add("On no running node: " + part.text()));
    if (!lost.parts().isEmpty()) {
      warnings.add(
          "Requests that need those readings are refused. Start %s on the folders that they had, or run: gridfold accept-loss"
              .formatted(
                  lost.nodes().isEmpty()
                      ? "the nodes"
                      : "the nodes " + String.join(", ", lost.nodes())));
    }
    long thin =
        map.gaps().holds().stream().filter(hold -> hold.cause() == TileHold.Cause.THIN).count();
    if (thin > 0) {
      warnings.add(
          "Writes to " + thin + " of the tiles are refused until those have two copies again.");
    }
    return warnings;
  }

  private List<String> lacking() {
    return naming(
        heartbeats::lacksItsShare,
        "These nodes lack some of their share of the intake buffer or the ledger: %s. Until they have fetched it, acknowledged readings may have too few copies.");
  }

  /** The cluster's merge lag leaves these out, and their replicas count as healthy. */
  private List<String> farBehind() {
    return naming(
        node ->
            heartbeats.last(node) instanceof Heartbeat beat
                && !beat.ready()
                && beat.holdings().mergeLagNanos() > FAR_BEHIND_SECONDS * Tuning.SECONDS,
        "These nodes are still catching up, and are more than "
            + FAR_BEHIND_SECONDS
            + " s behind: %s. They may have missed much, or their cores, disks or network may be slow.");
  }

  private List<String> checking() {
    return naming(
        node -> heartbeats.last(node) instanceof Heartbeat beat && beat.holdings().unchecked() > 0,
        "These nodes serve, but are still checking their files after a start: %s. A replica is healthy once it is checked.");
  }

  /** The sentence with the first of the running nodes that it is true of, if there are any. */
  private List<String> naming(Predicate<NodeId> isTrueOf, String sentence) {
    List<NodeId> nodes =
        map.nodes().stream()
            .filter(NodeInfo::isUp)
            .map(NodeInfo::id)
            .filter(isTrueOf)
            .sorted()
            .limit(10)
            .toList();
    return nodes.isEmpty()
        ? List.of()
        : List.of(sentence.replace("%s", String.join(", ", names(nodes))));
  }

  private List<String> missingVoters() {
    if (raftVoters.size() == 2) {
      return List.of(
          "The ledger has only two members, %s and %s, so nothing is served while either is away. It takes a third as soon as one is up."
              .formatted(raftVoters.getFirst(), raftVoters.getLast()));
    }
    List<NodeId> away = raftVoters.stream().filter(voter -> !map.isUp(voter)).toList();
    boolean bearsAReboot = raftVoters.size() - away.size() > Voters.majority(raftVoters.size());
    String risk =
        bearsAReboot
            ? "."
            : ", and another whose machine reboots would wait for it. Reboot none while this warning stands.";
    return away.stream().map(voter -> "Ledger member " + voter + " is away" + risk).toList();
  }

  private boolean areVotersChanging() {
    Voters voters = map.header().voters();
    return !voters.next().isEmpty() || !Set.copyOf(voters.current()).equals(Set.copyOf(raftVoters));
  }

  /** A replica that was added to spread a closed stream counts once it has the chunks. */
  private List<NodeId> holders(StreamInfo stream) {
    List<NodeId> replicas = stream.replicas();
    return replicas.stream()
        .filter(node -> replicas.indexOf(node) < Placement.COPIES || heartbeats.hasFetched(node))
        .toList();
  }

  /** Whether some set is in fewer places than it should have copies. */
  private boolean share(Function<NodeInfo, String> place) {
    int copies = Placement.copies(map);
    Stream<List<NodeId>> ofTiles =
        map.tiles()
            .unsettledOrInFewer(
                copies, node -> map.node(node) instanceof NodeInfo info ? place.apply(info) : null)
            .filter(tile -> !tile.isPlanned())
            .map(Tile::replicas);
    return Stream.concat(
            Stream.concat(
                Stream.of(map.header().voters().current()),
                map.streams().stream().map(this::holders)),
            ofTiles)
        .anyMatch(set ->
            set.stream().map(map::node).filter(Objects::nonNull).map(place).distinct().count()
                < Math.min(copies, set.size()));
  }
}
