package io.gridfold.control;

import io.gridfold.env.NodeId;
import io.gridfold.ledger.Change;
import io.gridfold.ledger.ClusterMap;
import io.gridfold.ledger.Dataset;
import io.gridfold.ledger.Feature;
import io.gridfold.ledger.Gaps;
import io.gridfold.ledger.NodeInfo;
import io.gridfold.ledger.RestoreNote;
import io.gridfold.ledger.Shape;
import io.gridfold.ledger.StreamInfo;
import io.gridfold.ledger.Tile;
import io.gridfold.ledger.Voters;
import io.gridfold.reading.Box;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A change to the map, as one policy puts it together for the very next cut. */
final class Draft {
  final ClusterMap map;
  final long cut;
  final List<NodeInfo> nodes = new ArrayList<>();
  final List<NodeId> removedNodes = new ArrayList<>();
  final Map<Integer, StreamInfo> streams = new TreeMap<>();
  final List<Dataset> datasets = new ArrayList<>();
  final List<Integer> removedDatasets = new ArrayList<>();
  final List<Integer> removedTiles = new ArrayList<>();
  final List<RestoreNote> origins = new ArrayList<>();
  long clusterId;
  Voters voters;
  long trim;
  long commandCut;
  String pressure;
  int featureLevel;
  Gaps gaps;

  private final Map<Integer, Tile> tiles = new TreeMap<>();
  private int nextTile;
  private int nextStream;
  private int nextDataset;

  Draft(ClusterMap map, long cut) {
    this.map = map;
    this.cut = cut;
    Change.Header header = map.header();
    clusterId = header.clusterId();
    voters = header.voters();
    trim = header.trim();
    commandCut = header.commandCut();
    pressure = header.pressure();
    featureLevel = header.featureLevel();
    gaps = header.gaps();
    nextTile = header.nextIds().tile();
    nextStream = header.nextIds().stream();
    nextDataset = header.nextIds().dataset();
  }

  void openStream(List<NodeId> replicas) {
    streams.put(nextStream, new StreamInfo(nextStream++, replicas, true));
  }

  void close(StreamInfo stream) {
    streams.put(stream.id(), stream.closed());
  }

  int addDataset(String name) {
    return addDataset(name, 0, 0);
  }

  int addDataset(String name, long retentionMillis, long horizonMillis) {
    long bornAt = map.has(Feature.RESTORES) ? cut : 0;
    datasets.add(new Dataset(nextDataset, name, retentionMillis, horizonMillis, bornAt));
    return nextDataset++;
  }

  /** Adds tiles that divide the world, or one tile's place, over one time range. */
  void addLayer(int dataset, Tile.Stage stage, List<Box> boxes, Supplier<List<NodeId>> replicas) {
    int layer = nextTile;
    for (Box box : boxes) {
      tiles.put(
          nextTile,
          new Tile(
              new Shape(nextTile++, dataset, layer, box),
              stage,
              cut,
              cut,
              replicas.get(),
              List.of()));
    }
  }

  void place(Tile tile, List<NodeId> replicas, List<NodeId> incoming) {
    tiles.put(
        tile.id(), new Tile(tile.shape(), tile.stage(), tile.bornAt(), cut, replicas, incoming));
  }

  /** Makes it a tile that began empty at an earlier cut. */
  void beginAgain(Tile tile, long bornAt) {
    tiles.put(
        tile.id(),
        new Tile(tile.shape(), Tile.Stage.FIRST, bornAt, cut, tile.replicas(), List.of()));
  }

  void reshape(Tile tile, Tile.Stage stage, Box box) {
    Shape shape = tile.shape();
    tiles.put(
        tile.id(),
        new Tile(
            new Shape(tile.id(), shape.dataset(), shape.layer(), box),
            stage,
            tile.bornAt(),
            tile.placedAt(),
            tile.replicas(),
            tile.incoming()));
  }

  int addedTiles() {
    return nextTile - map.header().nextIds().tile();
  }

  boolean changes(Tile tile) {
    return tiles.containsKey(tile.id());
  }

  /** The change, or null if there is none. */
  @Nullable Change build() {
    boolean catalog = !datasets.isEmpty() || !removedDatasets.isEmpty();
    var header =
        new Change.Header(
            clusterId,
            voters,
            new Change.NextIds(nextTile, nextStream, nextDataset),
            trim,
            catalog ? cut : map.header().catalogCut(),
            commandCut,
            pressure,
            featureLevel,
            gaps);
    if (header.equals(map.header())
        && nodes.isEmpty()
        && removedNodes.isEmpty()
        && streams.isEmpty()
        && tiles.isEmpty()
        && removedTiles.isEmpty()) {
      return null;
    }
    return new Change(
        cut,
        header,
        nodes,
        removedNodes,
        List.copyOf(streams.values()),
        datasets,
        removedDatasets,
        List.copyOf(tiles.values()),
        removedTiles,
        origins);
  }
}
