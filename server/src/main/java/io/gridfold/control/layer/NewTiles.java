package io.gridfold.control.layer;

import io.gridfold.control.placement.Draft;
import io.gridfold.control.placement.Placement;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.Tile;
import io.gridfold.reading.Box;
import io.gridfold.tile.Ranking;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Places the tiles that will take over from some of a dataset's, and adds them to a draft. */
record NewTiles(Context context, Draft draft, int dataset, Placement placement) {
  private static final Logger LOG = LoggerFactory.getLogger(NewTiles.class);

  /** The pieces of one tile, or the one tile that joins several. */
  record Change(List<Tile> old, LayerDrawing drawing) {}

  private interface Replicas {
    List<NodeId> of(int box, int tileId);
  }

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
    List<List<NodeId>> sets = new LayerPlacer(context, placement).place(dataset, old, heats, homes);
    add(boxes, (i, _) -> sets.get(i), old.size());
    return true;
  }

  /**
   * Plans the same places again from some time on. Their nodes keep their ranks, so that a window
   * over the old tile and the new is in one node's memory.
   */
  void repeat(List<Tile> old, ToLongFunction<Tile> fromMillis) {
    repeat(old, fromMillis, new LayerPlacer(context, placement).keep(old));
  }

  void repeat(List<Tile> old, ToLongFunction<Tile> fromMillis, List<List<NodeId>> sets) {
    add(
        old.stream()
            .map(tile -> tile.box().during(fromMillis.applyAsLong(tile), tile.box().untilMillis()))
            .toList(),
        (i, id) -> rankedAs(old.get(i), id, sets.get(i)),
        old.size());
  }

  private static List<NodeId> rankedAs(Tile old, int id, List<NodeId> set) {
    List<NodeId> ranked = Ranking.ranked(old.id(), old.replicas());
    return ranked.containsAll(set)
        ? Ranking.listed(id, ranked.stream().filter(set::contains).toList())
        : set;
  }

  /** All the boxes of one time range make one layer, which the map packs together. */
  private void add(List<Box> boxes, Replicas replicas, int replaced) {
    LOG.info(
        "planning {} tiles for dataset {} from time {} on, in place of {}",
        boxes.size(),
        Objects.requireNonNull(draft.map.dataset(dataset)).name(),
        boxes.getFirst().fromMillis(),
        replaced);
    var byTimes = new LinkedHashMap<Box, List<Integer>>();
    for (int i = 0; i < boxes.size(); i++) {
      Box times = Box.ALL.during(boxes.get(i).fromMillis(), boxes.get(i).untilMillis());
      byTimes.computeIfAbsent(times, _ -> new ArrayList<>()).add(i);
    }
    for (List<Integer> layer : byTimes.values()) {
      int firstId = draft.map.header().nextIds().tile() + draft.addedTiles();
      var sets =
          IntStream.range(0, layer.size()).mapToObj(k -> replicas.of(layer.get(k), firstId + k));
      draft.addLayer(
          dataset,
          Tile.Stage.PLANNED,
          layer.stream().map(boxes::get).toList(),
          sets.iterator()::next);
    }
  }
}
