package io.gridfold.control.layer;

import io.gridfold.control.placement.Draft;
import io.gridfold.control.placement.Placement;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.Tile;
import io.gridfold.reading.Box;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Places the tiles that will take over from some of a dataset's, and adds them to a draft. */
record NewTiles(Context context, Draft draft, int dataset, Placement placement) {
  private static final Logger LOG = LoggerFactory.getLogger(NewTiles.class);

  /** The pieces of one tile, or the one tile that joins several. */
  record Change(List<Tile> old, LayerDrawing drawing) {}

  /** Says whether there were any. */
  boolean add(List<Change> changes) {
    if (changes.isEmpty()) {
      return false;
    }
    var old = new ArrayList<Tile>();
    var boxes = new ArrayList<Box>();
    var heats = new ArrayList<Placement.Heat>();
    var homes = new ArrayList<List<NodeId>>();
    for (Change change : changes) {
      old.addAll(change.old);
      boxes.addAll(change.drawing.boxes());
      heats.addAll(change.drawing.heats(context.tuning()));
      homes.addAll(
          Collections.nCopies(change.drawing.boxes().size(), change.old.getFirst().replicas()));
    }
    add(boxes, new LayerPlacer(context, placement).place(dataset, old, heats, homes), old.size());
    return true;
  }

  /** Plans the same places again from a time on. */
  void repeat(List<Tile> old, long fromMillis, boolean elsewhere) {
    var placer = new LayerPlacer(context, placement);
    add(
        old.stream().map(tile -> tile.box().during(fromMillis, tile.box().untilMillis())).toList(),
        elsewhere ? placer.placeAnew(dataset, old) : placer.keep(old),
        old.size());
  }

  /** Rows are routed a layer at a time, so all the boxes of one time range make one. */
  private void add(List<Box> boxes, List<List<NodeId>> sets, int replaced) {
    LOG.info(
        "planning {} tiles for dataset {} from time {} on, in place of {}",
        boxes.size(),
        Objects.requireNonNull(draft.map.dataset(dataset)).name(),
        boxes.getFirst().fromMillis(),
        replaced);
    IntStream.range(0, boxes.size())
        .boxed()
        .collect(
            Collectors.groupingBy(
                i -> Box.ALL.during(boxes.get(i).fromMillis(), boxes.get(i).untilMillis()),
                LinkedHashMap::new,
                Collectors.toList()))
        .values()
        .forEach(layer ->
            draft.addLayer(
                dataset,
                Tile.Stage.PLANNED,
                layer.stream().map(boxes::get).toList(),
                layer.stream().map(sets::get).iterator()::next));
  }
}
