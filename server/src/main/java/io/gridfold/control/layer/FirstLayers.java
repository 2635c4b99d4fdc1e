package io.gridfold.control.layer;

import io.gridfold.control.health.LastHeartbeats;
import io.gridfold.control.health.Traffic;
import io.gridfold.control.placement.Draft;
import io.gridfold.control.placement.Policy;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.LeaderMessage.AdminCommand.Place;
import io.gridfold.ledger.LeaderMessage.FirstPlaces;
import io.gridfold.ledger.map.Tile;
import io.gridfold.reading.Box;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Draws a dataset's first layer from the places of its first writes: as the dataset is created, or
 * in place of the lone tile of one that was created empty.
 */
public final class FirstLayers implements Policy {
  private final Context context;
  private final LastHeartbeats heartbeats;
  private final Map<Integer, List<Place>> offers = new TreeMap<>();

  public FirstLayers(Context context, LastHeartbeats heartbeats) {
    this.context = context;
    this.heartbeats = heartbeats;
  }

  public void onPlaces(FirstPlaces first) {
    offers.put(first.dataset(), first.places());
  }

  @Override
  public void plan(Draft draft) {
    draft.map.plannedTiles().forEach(tile -> offers.remove(tile.shape().dataset()));
    offers.keySet().removeIf(dataset -> !FirstPlaces.areWanted(dataset, context));
    if (!offers.isEmpty()) {
      var placer = LayerPlacer.of(context, heartbeats);
      offers.forEach((dataset, places) -> add(draft, dataset, Tile.Stage.PLANNED, places, placer));
      offers.clear();
    }
  }

  public static void add(
      Draft draft, int dataset, Tile.Stage stage, List<Place> places, LayerPlacer placer) {
    var points =
        places.stream().map(at -> new Traffic.Point(at.lonE7(), at.latE7(), 0, 1)).toList();
    // This is a guess, and there may be hundreds of datasets. So it takes what others leave.
    TileCounts counts = placer.counts();
    int most =
        Math.max(
            counts.most() - counts.inUse(draft),
            draft.map.nodes().size() < FirstPlaces.LEAST_NODES
                ? 1
                : Math.min(TileCounts.FEW_TILES, draft.map.nodes().size()));
    int tiles = Math.min(most, points.size() / FirstPlaces.FOR_A_TILE);
    List<Box> boxes = LayerDrawing.of(Box.ALL, points, tiles).boxes();
    var sets =
        placer.place(dataset, List.of(), Collections.nCopies(boxes.size(), LayerPlacer.NEW_TILE));
    draft.addLayer(dataset, stage, boxes, sets.iterator()::next);
  }
}
