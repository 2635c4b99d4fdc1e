package io.gridfold.control.placement;

import io.gridfold.env.NodeId;
import io.gridfold.ledger.map.Change;
import io.gridfold.ledger.map.ClusterMap;
import io.gridfold.ledger.map.Dataset;
import io.gridfold.ledger.map.Erasures;
import io.gridfold.ledger.map.Gaps;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.ledger.map.RestoreNote;
import io.gridfold.ledger.map.Shape;
import io.gridfold.ledger.map.StreamInfo;
import io.gridfold.ledger.map.Tile;
import io.gridfold.ledger.map.Voters;
import io.gridfold.reading.Box;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A change to the map, as one policy puts it together for the very next cut. */
public final class Draft {
  public final ClusterMap map;
  public final long cut;
  public final List<NodeInfo> nodes = new ArrayList<>();
  public final List<NodeId> removedNodes = new ArrayList<>();
  public final Map<Integer, StreamInfo> streams = new TreeMap<>();
  public final List<Dataset> datasets = new ArrayList<>();
  public final List<Integer> removedDatasets = new ArrayList<>();
  public final List<Integer> removedTiles = new ArrayList<>();
  public final List<RestoreNote> origins = new ArrayList<>();
  public final List<Erasures.Edit> erasures = new ArrayList<>();
  public long clusterId;
  public Voters voters;
  public long trim;
  public long commandCut;
  public String pressure;
  public int featureLevel;
  public Gaps gaps;

  private final Map<Integer, Tile> tiles = new TreeMap<>();
  private int nextTile;
  private int nextStream;
  private int nextDataset;

  public Draft(ClusterMap map, long cut) {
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

  public void openStream(List<NodeId> replicas) {
    streams.put(nextStream, new StreamInfo(nextStream++, replicas, true));
  }

  public void close(StreamInfo stream) {
    streams.put(stream.id(), stream.closed());
  }

  public int addDataset(String name, long retentionMillis, long horizonMillis) {

    datasets.add(new Dataset(nextDataset, name, retentionMillis, horizonMillis, cut));
    return nextDataset++;
  }

  /** Adds tiles that divide the world, or one tile's place, over one time range. */
  public void addLayer(
      int dataset, Tile.Stage stage, List<Box> boxes, Supplier<List<NodeId>> replicas) {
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

  public void place(Tile tile, List<NodeId> replicas, List<NodeId> incoming) {
    tiles.put(
        tile.id(), new Tile(tile.shape(), tile.stage(), tile.bornAt(), cut, replicas, incoming));
  }

  /** Makes it a tile that began empty at an earlier cut. */
  public void beginAgain(Tile tile, long bornAt) {
    tiles.put(
        tile.id(),
        new Tile(tile.shape(), Tile.Stage.FIRST, bornAt, cut, tile.replicas(), List.of()));
  }

  public void reshape(Tile tile, Tile.Stage stage, Box box) {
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

  public int addedTiles() {
    return nextTile - map.header().nextIds().tile();
  }

  public boolean changes(Tile tile) {
    return tiles.containsKey(tile.id());
  }

  public boolean dropsReplicaOf(Tile tile) {
    return tiles.get(tile.id()) instanceof Tile next
        && !next.replicas().containsAll(tile.replicas());
  }

  /** The change, or null if there is none. */
  public @Nullable Change build() {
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
        && removedTiles.isEmpty()
        && erasures.isEmpty()) {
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
        origins,
        erasures);
  }
}
