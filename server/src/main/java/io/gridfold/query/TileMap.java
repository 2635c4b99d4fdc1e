package io.gridfold.query;

import io.gridfold.api.Service;
import io.gridfold.env.NodeId;
import io.gridfold.hot.ReplicaRank;
import io.gridfold.ledger.Refusals;
import io.gridfold.ledger.map.ClusterMap;
import io.gridfold.ledger.map.Dataset;
import io.gridfold.ledger.map.Erasures;
import io.gridfold.ledger.map.Shape;
import io.gridfold.ledger.map.Tile;
import io.gridfold.ledger.map.Tiling;
import io.gridfold.reading.Box;
import io.gridfold.tile.Ranking;
import io.gridfold.tile.TileMessage.Share;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What planning a read needs of the cluster's map. Immutable, so any thread may use it. */
final class TileMap {
  private final long changedAt;
  private final List<Dataset> datasets;
  private final Map<String, Dataset> datasetsByName = new HashMap<>();
  private final Map<Integer, Tiling> tilings = new HashMap<>();
  private final Set<Integer> planned = new HashSet<>();
  private final Map<String, List<Service.Home>> homes = new HashMap<>();

  /** The same without each tile's third, which is the first to give up its memory. */
  private final Map<String, List<Service.Home>> warmHomes = new HashMap<>();

  private final Map<Integer, Erasures> erasures;
  private volatile @Nullable Listing listing;

  TileMap(ClusterMap map) {
    changedAt = map.changedAt();
    datasets = List.copyOf(map.datasets());
    erasures = Map.copyOf(map.erasures());
    for (Dataset dataset : datasets) {
      datasetsByName.put(dataset.name(), dataset);
      tilings.put(dataset.id(), map.tiling(dataset.id()));
    }
    for (Tile tile : map.tiles().unsettled()) {
      if (tile.isPlanned()) {
        planned.add(tile.id());
      } else if (tile.box().untilMillis() == Box.FOREVER) {
        addHome(homes, map, tile, _ -> true);
        addHome(warmHomes, map, tile, node -> Ranking.of(tile, node, map) != ReplicaRank.THIRD);
      }
    }
  }

  private static void addHome(
      Map<String, List<Service.Home>> into, ClusterMap map, Tile tile, Predicate<NodeId> named) {
    List<String> nodes = tile.replicas().stream().filter(named).map(NodeId::name).sorted().toList();
    if (nodes.size() < map.nodes().size()) {
      into.computeIfAbsent(map.datasetOf(tile).name(), _ -> new ArrayList<>())
          .add(new Service.Home(tile.box().during(0, Box.FOREVER), nodes));
    }
  }

  /** The open tiles over a box's place, but for those that every node answers as well. */
  List<Service.Home> homes(String dataset, Box box, boolean shortOfMemory) {
    return (shortOfMemory ? warmHomes : homes)
        .getOrDefault(dataset, List.of()).stream()
            .filter(home -> home.place().overlaps(box))
            .toList();
  }

  boolean isOf(ClusterMap map) {
    return changedAt == map.changedAt();
  }

  /** The datasets as a catalog lists them. All who ask of this map share it. */
  Listing listing() {
    Listing known = listing;
    if (known == null) {
      known = Listing.of(datasets, erasures);
      listing = known;
    }
    return known;
  }

  /** Throws a refusal if there is none. */
  Dataset dataset(String name) {
    Dataset dataset = datasetsByName.get(name);
    if (dataset == null) {
      throw Refusals.noDataset(name);
    }
    return dataset;
  }

  /** One of the tiles that a query of the box would ask, if there is any. */
  OptionalInt someTile(String name, Box box) {
    var shares = new ArrayList<Share>();
    if (datasetsByName.get(name) instanceof Dataset dataset) {
      addShares(dataset, box, 0, shares);
    }
    return shares.isEmpty() ? OptionalInt.empty() : OptionalInt.of(shares.getLast().tile());
  }

  /** Adds a share for each serving tile that overlaps the retained part of the box. */
  void addShares(Dataset dataset, Box box, int part, List<Share> shares) {
    Box retained = dataset.retained(box);
    for (Shape shape : Objects.requireNonNull(tilings.get(dataset.id())).overlapping(retained)) {
      if (!planned.contains(shape.tile())) {
        shares.add(new Share(shares.size(), shape.tile(), shape.box().intersect(retained), part));
      }
    }
  }
}
