package io.gridfold.ledger.map;

import io.gridfold.reading.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/** The k-d tree whose leaves are one layer's tiles, found again from their boxes. Immutable. */
final class LayerTree {
  private static final int AXIS = 0;
  private static final int SPLIT = 1;
  private static final int LOW = 2;
  private static final int FIELDS = 4;

  /** A child is a node's offset in here, or the complement of a shape's place. */
  private final int[] nodes;

  private final List<Shape> shapes = new ArrayList<>();
  private final int root;
  private int used;

  LayerTree(List<Shape> leaves) {
    nodes = new int[(leaves.size() - 1) * FIELDS];
    root = build(leaves);
  }

  /**
   * Hands on, for each shape, those of the chosen rows that no other shape can hold. It takes a
   * level at a time, so no row waits for another's loads or branches.
   */
  void divide(Rows rows, int[] chosen, BiConsumer<int[], Shape> sink) {
    divide(root, rows, chosen.clone(), new int[chosen.length], 0, chosen.length, sink);
  }

  private void divide(
      int at,
      Rows rows,
      int[] order,
      int[] highs,
      int from,
      int until,
      BiConsumer<int[], Shape> sink) {
    if (from == until) {
      return;
    }
    if (at < 0) {
      sink.accept(Arrays.copyOfRange(order, from, until), shapes.get(~at));
      return;
    }

    int[] column = nodes[at + AXIS] == 0 ? rows.lonE7() : rows.latE7();
    long split = nodes[at + SPLIT];
    int low = from;
    for (int i = from; i < until; i++) {
      int row = order[i];
      order[low] = row;
      highs[i - low] = row;
      low += (int) ((column[row] - split) >>> 63);
    }
    System.arraycopy(highs, 0, order, low, until - low);
    divide(nodes[at + LOW], rows, order, highs, from, low, sink);
    divide(nodes[at + LOW + 1], rows, order, highs, low, until, sink);
  }

  private int build(List<Shape> members) {
    if (members.size() == 1) {
      shapes.add(members.getFirst());
      return ~(shapes.size() - 1);
    }
    int at = used;
    used += FIELDS;
    Halves halves = Halves.of(members);
    nodes[at + AXIS] = halves.byLon() ? 0 : 1;
    nodes[at + SPLIT] = halves.lineE7();
    nodes[at + LOW] = build(halves.low());
    nodes[at + LOW + 1] = build(halves.high());
    return at;
  }
}
