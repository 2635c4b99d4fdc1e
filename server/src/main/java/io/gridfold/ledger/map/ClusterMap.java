package io.gridfold.ledger.map;

import io.gridfold.api.Erasure;
import io.gridfold.env.NodeId;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes, streams, datasets and tiles. Only ledger entries change it; its records are immutable.
 */
public final class ClusterMap {
  private final Map<NodeId, NodeInfo> nodes = new LinkedHashMap<>();
  private final Map<Integer, StreamInfo> streams = new TreeMap<>();
  private final Map<Integer, Dataset> datasets = new TreeMap<>();
  private final Map<String, Dataset> datasetsByName = new HashMap<>();
  private final RestoreNotes origins = new RestoreNotes();
  private final Map<Integer, Erasures> erasures = new TreeMap<>();
  private final Map<Integer, Long> forgottenCuts = new TreeMap<>();
  private final TileTable tiles;
  private Change.Header header = Change.Header.NONE;
  private @Nullable Groups groups;
  private long changedAt;
  private long nodesChangedAt;
  private long tilesChangedAt;
  private boolean onThreeMachines;
  private boolean inThreeZones;

  public ClusterMap(TileTable.Image settled) {
    tiles = new TileTable(settled);
  }

  public Change.Header header() {
    return header;
  }

  public Gaps gaps() {
    return header.gaps();
  }

  /** The cut of the last change. */
  public long changedAt() {
    return changedAt;
  }

  /** No earlier than the last change to a node or a voter. */
  public long nodesChangedAt() {
    return Math.max(nodesChangedAt, header.voters().changedAt());
  }

  /** No earlier than the last change to a tile. */
  public long tilesChangedAt() {
    return tilesChangedAt;
  }

  public Collection<NodeInfo> nodes() {
    return Collections.unmodifiableCollection(nodes.values());
  }

  public @Nullable NodeInfo node(NodeId id) {
    return nodes.get(id);
  }

  /** Whether the cluster is one node, which stops if it lacks readings, since none can go on. */
  public boolean isLone() {
    return nodes.size() == 1;
  }

  /** Whether some nodes may well hold no live tile, and so be colder than the rest. */
  public boolean isLarge() {
    return nodes().size() > 12;
  }

  public boolean isUp(NodeId id) {
    NodeInfo node = nodes.get(id);
    return node != null && node.isUp();
  }

  /**
   * Whether copies on these nodes outlive the loss of any one machine. A cluster of fewer than
   * three machines cannot promise that, so there any copies will do.
   */
  public boolean isSpread(Collection<NodeId> holders) {
    return !onThreeMachines || machinesOf(holders) > 1;
  }

  /** Whether copies on these nodes outlive the loss of any one zone. Any will do without three. */
  public boolean outlivesAZone(Collection<NodeId> holders) {
    return !inThreeZones || span(holders, NodeInfo::zone) > 1;
  }

  /** Whether the nodes that pass a test, and are not being drained, span three zones. */
  public boolean spansThreeZones(Predicate<NodeInfo> counts) {
    return nodes.values().stream()
            .filter(node -> !node.draining() && counts.test(node))
            .map(NodeInfo::zone)
            .distinct()
            .count()
        >= 3;
  }

  /** Whether one of two nodes can be expected to be sound while the other is at fault. */
  public boolean failApart(NodeId one, NodeId other) {
    return !one.equals(other) && isSpread(List.of(one, other));
  }

  /**
   * Those of a stream's or a tile's replicas on whose copies a promise may rest. A ledger of two
   * promises that either of its machines may lose its disks, so a copy on a third does not count
   * until that votes again. Nor does one on a node that is down, which may be about to be dropped.
   */
  public List<NodeId> dependable(List<NodeId> replicas) {
    List<NodeId> pair = header().voters().pair();
    boolean onBoth =
        pair != null
            && pair.stream()
                .allMatch(voter -> replicas.stream().anyMatch(node -> failsWith(node, voter)));
    return replicas.stream()
        .filter(this::isUp)
        .filter(node ->
            pair == null || !onBoth || pair.stream().anyMatch(voter -> failsWith(node, voter)))
        .toList();
  }

  private boolean failsWith(NodeId node, NodeId other) {
    return node.equals(other) || !isSpread(List.of(node, other));
  }

  /**
   * Whether some of a tile's replicas are enough to go on with: most of them, or one on most of
   * their machines. So a machine that has several of them is still one fault.
   */
  public boolean isMajority(Collection<NodeId> some, Collection<NodeId> all) {
    return some.size() >= Voters.majority(all.size())
        || machinesOf(some) >= Math.max(2, Voters.majority(machinesOf(all)));
  }

  private int machinesOf(Collection<NodeId> holders) {
    return span(holders, NodeInfo::machine);
  }

  private int span(Collection<NodeId> holders, Function<NodeInfo, String> place) {
    return (int)
        holders.stream().map(nodes::get).filter(Objects::nonNull).map(place).distinct().count();
  }

  /**
   * Whether the nodes that are not being drained span three machines. A founder that has yet to
   * join counts as one.
   */
  public boolean isOnThreeMachines() {
    return onThreeMachines;
  }

  /** Two voters on one machine are a majority, so a missing third is safer than such a one. */
  public boolean mayVoteBeside(NodeInfo node, List<NodeId> voters) {
    return !onThreeMachines
        || voters.stream()
            .map(nodes::get)
            .noneMatch(voter -> voter != null && voter.machine().equals(node.machine()));
  }

  /**
   * Whether the other nodes that pass a test are three, on as many machines as with it, up to
   * three.
   */
  public boolean canSpare(NodeInfo node, Predicate<NodeInfo> counts) {
    var others =
        nodes().stream()
            .filter(other -> counts.test(other) && !other.id().equals(node.id()))
            .toList();
    return others.size() >= 3
        && machines(others.stream()) == machines(Stream.concat(others.stream(), Stream.of(node)));
  }

  private static long machines(Stream<NodeInfo> nodes) {
    return nodes.map(NodeInfo::machine).distinct().limit(3).count();
  }

  public Groups groups() {
    if (groups == null) {
      groups = new Groups(this);
    }
    return groups;
  }

  public Collection<StreamInfo> streams() {
    return Collections.unmodifiableCollection(streams.values());
  }

  public Stream<StreamInfo> openStreams() {
    return streams.values().stream().filter(StreamInfo::open);
  }

  public boolean isOpen(int stream) {
    return streams.get(stream) instanceof StreamInfo info && info.open();
  }

  public @Nullable StreamInfo stream(int id) {
    return streams.get(id);
  }

  public Collection<Dataset> datasets() {
    return Collections.unmodifiableCollection(datasets.values());
  }

  /** The oldest first. */
  public Collection<RestoreNote> origins() {
    return origins.all();
  }

  /** Of the datasets that have any, by id. */
  public Map<Integer, Erasures> erasures() {
    return Collections.unmodifiableMap(erasures);
  }

  public Erasures erasures(int dataset) {
    return erasures.isEmpty() ? Erasures.NONE : erasures.getOrDefault(dataset, Erasures.NONE);
  }

  /**
   * The last drop among a dataset's forgotten erasures, or 0. Rows that were saved before it may
   * have been erased by rules that nobody knows any more.
   */
  public long forgottenCut(int dataset) {
    return forgottenCuts.getOrDefault(dataset, 0L);
  }

  /** Tells a backup's list of erasures, by the datasets' names, of those that are forgotten. */
  public Map<String, List<Erasure>> withForgotten(Map<String, List<Erasure>> listed) {
    var all = new HashMap<>(listed);
    forgottenCuts.forEach((id, cut) ->
        all.merge(
            Objects.requireNonNull(datasets.get(id)).name(),
            List.of(Erasure.forgotten(cut)),
            (known, forgotten) -> Stream.concat(forgotten.stream(), known.stream()).toList()));
    return all;
  }

  public @Nullable Dataset dataset(int id) {
    return datasets.get(id);
  }

  public @Nullable Dataset dataset(String name) {
    return datasetsByName.get(name);
  }

  /** The dataset of a tile that is in this map. */
  public Dataset datasetOf(Tile tile) {
    return Objects.requireNonNull(datasets.get(tile.shape().dataset()));
  }

  public TileTable tiles() {
    return tiles;
  }

  public Collection<Tile> plannedTiles() {
    return tiles.planned();
  }

  public @Nullable Tile tile(int id) {
    return tiles.get(id);
  }

  /** The shapes of a dataset's tiles, planned ones included. */
  public Tiling tiling(int dataset) {
    return tiles.tiling(dataset);
  }

  public void apply(Change change) {
    FeatureLevel.checkKnown(change.header().featureLevel());
    if (!change.nodes().isEmpty()
        || !change.removedNodes().isEmpty()
        || !change.streams().isEmpty()
        || !change.header().voters().equals(header.voters())) {
      groups = null;
    }
    header = change.header();
    changedAt = change.cut();
    if (!change.nodes().isEmpty() || !change.removedNodes().isEmpty()) {
      nodesChangedAt = changedAt;
      change.nodes().forEach(node -> nodes.put(node.id(), node));
      change.removedNodes().forEach(nodes::remove);
      inThreeZones = spansThreeZones(_ -> true);
      onThreeMachines = machines(nodes().stream().filter(node -> !node.draining())) == 3;
    }
    change.streams().forEach(stream -> streams.put(stream.id(), stream));
    for (int id : change.removedDatasets()) {
      datasetsByName.remove(Objects.requireNonNull(datasets.remove(id)).name());
      origins.onDeleted(id);
      erasures.remove(id);
      forgottenCuts.remove(id);
    }
    for (Dataset dataset : change.datasets()) {
      datasets.put(dataset.id(), dataset);
      datasetsByName.put(dataset.name(), dataset);
    }
    change.origins().forEach(origins::add);
    for (Erasures.Edit edit : change.erasures()) {
      Erasures edited = erasures(edit.dataset()).edited(edit, changedAt);
      erasures.compute(edit.dataset(), (_, _) -> edited.demands().isEmpty() ? null : edited);
      if (edit.outdatedBelow() > 0) {
        forgottenCuts.merge(edit.dataset(), edit.outdatedBelow(), Math::max);
      }
    }
    if (!change.tiles().isEmpty() || !change.removedTiles().isEmpty()) {
      tilesChangedAt = changedAt;
    }
    tiles.put(change.tiles());
    tiles.delete(change.removedTiles());
  }

  public void removeStreams(Predicate<StreamInfo> spent) {
    streams.values().removeIf(spent);
  }

  /** The change that makes this map out of one with only its settled tiles. */
  public Change image() {
    return new Change(
        changedAt,
        header,
        List.copyOf(nodes()),
        List.of(),
        List.copyOf(streams()),
        List.copyOf(datasets()),
        List.of(),
        List.copyOf(tiles.unsettled()),
        List.of(),
        origins.all(),
        datasets.keySet().stream()
            .filter(id -> erasures.containsKey(id) || forgottenCut(id) > 0)
            .map(id -> erasures(id).image(id, forgottenCut(id)))
            .toList());
  }
}
