package io.gridfold.hot;

import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.LT;

import java.util.Arrays;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * The tight bounds of some leaves, and of each 16 of them, and so on up. One thread widens them
 * while others read. A reader may see bounds that are wider than its version's, which only makes it
 * scan a leaf that it could have taken whole or left out.
 */
final class Bounds {
  static final int FAN_OUT = 16;

  private static final VectorSpecies<Integer> SPECIES = IntVector.SPECIES_PREFERRED;
  private static final int FAN_BITS = 4;
  private static final int ALL = (1 << FAN_OUT) - 1;

  /** Siblings lie together: all their west edges, then east, south and north. */
  private static final int SIBLING_INTS = 4 * FAN_OUT;

  private final int leaves;
  private final int[][] levels;

  Bounds(int leaves) {
    this.leaves = leaves;
    levels = new int[Math.max(1, Math.ceilDiv(Integer.numberOfTrailingZeros(leaves), FAN_BITS))][];
    for (int level = 0, nodes = leaves; level < levels.length; level++) {
      nodes = parents(nodes);
      levels[level] = new int[nodes * SIBLING_INTS];
      Arrays.setAll(
          levels[level], i -> i / FAN_OUT % 2 == 0 ? Integer.MAX_VALUE : Integer.MIN_VALUE);
    }
  }

  static int parents(int nodes) {
    return Math.ceilDiv(nodes, FAN_OUT);
  }

  long bytes() {
    return 5L * levels[0].length;
  }

  void cover(int leaf, int west, int east, int south, int north) {
    for (int level = 0, node = leaf; level < levels.length; level++, node >>= FAN_BITS) {
      int[] edges = levels[level];
      int at = (node >> FAN_BITS) * SIBLING_INTS + node % FAN_OUT;
      if (((west - (long) edges[at])
              | (edges[at + FAN_OUT] - (long) east)
              | (south - (long) edges[at + 2 * FAN_OUT])
              | (edges[at + 3 * FAN_OUT] - (long) north))
          >= 0) {
        return;
      }
      edges[at] = Math.min(edges[at], west);
      edges[at + FAN_OUT] = Math.max(edges[at + FAN_OUT], east);
      edges[at + 2 * FAN_OUT] = Math.min(edges[at + 2 * FAN_OUT], south);
      edges[at + 3 * FAN_OUT] = Math.max(edges[at + 3 * FAN_OUT], north);
    }
  }

  /** Lists the leaves inside a place, and those that its edges cross. */
  void classify(Place place, Overlap found) {
    found.begin(leaves);
    visit(levels.length - 1, 0, place, found);
  }

  private void visit(int level, int parent, Place place, Overlap found) {
    int[] edges = levels[level];
    int at = parent * SIBLING_INTS;
    int lon = compare(edges, at, place.west(), place.east());
    int lat = compare(edges, at + 2 * FAN_OUT, place.south(), place.north());
    int bits = level * FAN_BITS;
    int present = ALL >>> (FAN_OUT - Math.min(FAN_OUT, Math.max(1, leaves >> bits)));
    // A node with no rows sticks out nowhere, so it joins its neighbours inside into one range.
    int sticksOut = (lon | lat) & ALL;
    int crossed = sticksOut & ~((lon | lat) >>> FAN_OUT);
    if (level > 0) {
      found.seen += touch(levels[level - 1], parent * FAN_OUT, crossed & present);
    }
    for (int rest = (crossed | ~sticksOut) & present; rest != 0; ) {
      int child = Integer.numberOfTrailingZeros(rest);
      int node = parent * FAN_OUT + child;
      int run = Integer.numberOfTrailingZeros((sticksOut | ~present) >>> child);
      if (run > 0) {
        found.addInside(node << bits, (node + run) << bits);
      } else if (level > 0) {
        visit(level - 1, node, place, found);
      } else {
        found.addCrossed(node, (lon >>> child & 1) != 0, (lat >>> child & 1) != 0);
      }
      rest &= -1 << (child + Math.max(1, run));
    }
  }

  /** Fetches the children of some siblings together. */
  private static int touch(int[] edges, int firstSibling, int siblings) {
    int seen = 0;
    for (int rest = siblings; rest != 0; rest &= rest - 1) {
      int at = (firstSibling + Integer.numberOfTrailingZeros(rest)) * SIBLING_INTS;
      seen +=
          edges[at]
              + edges[at + FAN_OUT]
              + edges[at + 2 * FAN_OUT]
              + edges[at + 3 * FAN_OUT]
              + edges[at + SIBLING_INTS - 1];
    }
    return seen;
  }

  /** On one axis: the siblings that stick out of a range, and above them, those that miss it. */
  private static int compare(int[] edges, int at, int least, int most) {
    long masks = 0;
    for (int lane = 0; lane < FAN_OUT; lane += SPECIES.length()) {
      var lows = IntVector.fromArray(SPECIES, edges, at + lane);
      var highs = IntVector.fromArray(SPECIES, edges, at + FAN_OUT + lane);
      long sticksOut = lows.compare(LT, least).or(highs.compare(GT, most)).toLong();
      long misses = lows.compare(GT, most).or(highs.compare(LT, least)).toLong();
      masks |= (sticksOut | misses << FAN_OUT) << lane;
    }
    return (int) masks;
  }
}
