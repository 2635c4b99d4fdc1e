package io.gridfold.sim.audit;

import io.gridfold.ledger.map.ClusterMap;
import io.gridfold.ledger.map.Dataset;
import io.gridfold.ledger.map.Tile;
import io.gridfold.reading.Box;
import java.math.BigInteger;
import java.util.List;
import java.util.Optional;

/**
 * Checks at each change of the map that every reading which counts has exactly one serving tile. A
 * hole or an overlap is then found even if no client writes there. The world owns it.
 */
final class CoverAudit {
  private CoverAudit() {}

  /** What is wrong with the first dataset whose tiles do not divide its place and time. */
  static Optional<String> firstFlaw(ClusterMap map) {
    for (Dataset dataset : map.datasets()) {
      List<Box> boxes =
          map.tiles().stream()
              .filter(tile -> tile.shape().dataset() == dataset.id() && !tile.isPlanned())
              .map(tile -> counted(dataset, tile))
              .filter(box -> !box.isEmpty())
              .toList();
      BigInteger covered =
          boxes.stream().map(CoverAudit::volume).reduce(BigInteger.ZERO, BigInteger::add);
      if (!covered.equals(volume(dataset.retained(Box.ALL)))) {
        return Optional.of("the tiles of " + dataset + " leave a hole or overlap: " + boxes);
      }
    }
    return Optional.empty();
  }

  /** The part of a tile in which its rows count. */
  static Box counted(Dataset dataset, Tile tile) {
    Box box = tile.box();
    return box.during(
        Math.max(box.fromMillis(), dataset.horizonOfTile(tile.id())), box.untilMillis());
  }

  private static BigInteger volume(Box box) {
    return BigInteger.valueOf((long) box.lonUntilE7() - box.lonFromE7())
        .multiply(BigInteger.valueOf((long) box.latUntilE7() - box.latFromE7()))
        .multiply(BigInteger.valueOf(box.untilMillis() - box.fromMillis()));
  }
}
