package io.gridfold.query;

import io.gridfold.ledger.ClusterMap;
import io.gridfold.ledger.Dataset;
import io.gridfold.ledger.Refusals;
import io.gridfold.ledger.Shape;
import io.gridfold.ledger.Tile;
import io.gridfold.ledger.Tiling;
import io.gridfold.reading.Box;
import io.gridfold.tile.TileMessage.Share;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** What planning a read needs of the cluster's map. Immutable, so any thread may use it. */
final class TileMap {
  private final long changedAt;
  private final List<Dataset> datasets;
  private final Map<String, Dataset> datasetsByName = new HashMap<>();
  private final Map<Integer, Tiling> tilings = new HashMap<>();
  private final Set<Integer> planned = new HashSet<>();

  TileMap(ClusterMap map) {
    changedAt = map.changedAt();
    datasets = List.copyOf(map.datasets());
    for (Dataset dataset : datasets) {
      datasetsByName.put(dataset.name(), dataset);
      tilings.put(dataset.id(), map.tiling(dataset.id()));
    }
    map.tiles().stream().filter(Tile::isPlanned).forEach(tile -> planned.add(tile.id()));
  }

  boolean isOf(ClusterMap map) {
    return changedAt == map.changedAt();
  }

  List<Dataset> datasets() {
    return datasets;
  }

  /** Throws a refusal if there is none. */
  Dataset dataset(String name) {
    Dataset dataset = datasetsByName.get(name);
    if (dataset == null) {
      throw Refusals.noDataset(name);
    }
    return dataset;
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
