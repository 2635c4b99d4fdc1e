package io.gridfold.node.salvage;

import io.gridfold.env.Loss;
import io.gridfold.ledger.cut.ChunkRef;
import io.gridfold.ledger.cut.CutLog;
import io.gridfold.ledger.cut.StoredLedger;
import io.gridfold.ledger.map.ChunkKey;
import io.gridfold.ledger.map.Tile;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * Compares what a {@link Salvage} has found with what a ledger says existed. A tile is whole if
 * some checkpoint of it reaches the buffer, and every chunk that has touched it since is there.
 *
 * @param checkpoints for each tile that has a folder, the cut of its newest checkpoint, or 0
 * @param chunks those that were read whole
 */
record Shortfall(StoredLedger ledger, Map<Integer, Long> checkpoints, Set<ChunkKey> chunks) {
  void report(IntPredicate datasets, Consumer<Loss> losses) {
    List<Tile> serving =
        ledger.map().tiles().stream()
            .filter(tile -> !tile.isPlanned() && datasets.test(tile.shape().dataset()))
            .toList();
    serving.forEach(tile -> reportFiles(tile, losses));
    reportChunks(serving, losses);
  }

  /** The buffer alone cannot fill a tile that took over rows, or whose rows it has let go of. */
  private void reportFiles(Tile tile, Consumer<Loss> losses) {
    long needed =
        Math.max(
            tile.stage() == Tile.Stage.SUCCESSOR ? tile.bornAt() : 0,
            ledger.cuts().trimmedTouch(tile.id()));
    if (checkpoint(tile.id()) >= needed) {
      return;
    }
    String state =
        checkpoints.containsKey(tile.id())
            ? "is here only up to cut %d, and its files had reached cut %d"
                .formatted(checkpoint(tile.id()), needed)
            : "is in none of these folders";
    losses.accept(
        Loss.uncounted(
            "tile %d of %s, which the nodes %s held, %s"
                .formatted(
                    tile.id(), ledger.map().datasetOf(tile).name(), tile.replicas(), state)));
  }

  private void reportChunks(List<Tile> serving, Consumer<Loss> losses) {
    var datasets = new TreeSet<String>();
    var cuts = new TreeSet<Long>();
    long bytes = 0;
    for (CutLog.Cut cut : ledger.cuts().after(0)) {
      for (ChunkRef chunk : cut.chunks()) {
        if (chunks.contains(chunk.key())) {
          continue;
        }
        var touched = new BitSet();
        chunk.tiles().addTo(touched);
        List<String> lacking =
            serving.stream()
                .filter(tile -> touched.get(tile.id()) && checkpoint(tile.id()) < cut.number())
                .map(tile -> ledger.map().datasetOf(tile).name())
                .toList();
        if (!lacking.isEmpty()) {
          datasets.addAll(lacking);
          cuts.add(cut.number());
          bytes += chunk.bytes();
        }
      }
    }
    if (!cuts.isEmpty()) {
      losses.accept(
          Loss.uncounted(
              "%d bytes of writes to %s, between the cuts %d and %d, are in the intake/ of none of these folders"
                  .formatted(bytes, datasets, cuts.first(), cuts.last())));
    }
  }

  private long checkpoint(int tile) {
    return checkpoints.getOrDefault(tile, 0L);
  }
}
