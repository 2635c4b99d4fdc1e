package io.gridfold.control;

import io.gridfold.env.NodeId;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.Dataset;
import io.gridfold.ledger.LeaderMessage.Wish;
import io.gridfold.ledger.NodeInfo;
import io.gridfold.ledger.Tile;
import io.gridfold.ledger.Wishes;
import io.gridfold.reading.Box;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Grants clients' wishes: creating, retaining and deleting datasets, and draining nodes. */
final class WishGranter implements Policy {
  private final Context context;
  private final LastHeartbeats heartbeats;
  private final Map<String, Wish> wishes = new LinkedHashMap<>();

  WishGranter(Context context, LastHeartbeats heartbeats) {
    this.context = context;
    this.heartbeats = heartbeats;
  }

  void onWish(Wish wish) {
    if (wish.seenCut() >= context.map().header().wishCut()) {
      wishes.put(wish.name(), wish);
    }
  }

  @Override
  public void plan(Draft draft) {
    wishes
        .values()
        .removeIf(
            wish -> wish.seenCut() < draft.wishCut || Wishes.obstacle(wish, draft.map) != null);
    if (wishes.isEmpty()) {
      return;
    }
    var placement = Placement.withTiles(context, heartbeats);
    for (Wish wish : wishes.values()) {
      Dataset dataset = draft.map.dataset(wish.name());
      switch (wish.kind()) {
        case CREATE -> {
          if (dataset == null
              && draft.map.datasets().size() + draft.datasets.size() < Dataset.MAX_COUNT) {
            create(draft, wish.name(), placement);
          }
        }
        case RETAIN ->
            Retention.set(
                draft,
                Objects.requireNonNull(dataset),
                wish.retentionMillis(),
                Retention.nowMillis(context, heartbeats));
        case DELETE -> {
          int id = Objects.requireNonNull(dataset).id();
          draft.removedDatasets.add(id);
          draft.map.tiling(id).shapes().forEach(shape -> draft.removedTiles.add(shape.tile()));
        }
        case DRAIN -> {
          // One at a time, since each was checked against the nodes that were staying before it.
          NodeInfo node = placement.info(new NodeId(wish.name()));
          if (draft.nodes.isEmpty()) {
            draft.nodes.add(node.with(node.incarnation(), node.health(), true));
          }
        }
      }
    }
    draft.wishCut = draft.cut;
    wishes.clear();
  }

  private static void create(Draft draft, String name, Placement placement) {
    List<NodeId> replicas = placement.fill(List.of(), Placement.Measure.HEAT);
    replicas.forEach(node -> placement.addTile(node, Placement.CORES_PER_TILE, 0));
    draft.addLayer(draft.addDataset(name), Tile.Stage.FIRST, List.of(Box.ALL), () -> replicas);
  }
}
