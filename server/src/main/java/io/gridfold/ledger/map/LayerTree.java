package io.gridfold.ledger.map;

import io.gridfold.reading.Box;
import io.gridfold.reading.Rows;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/** The k-d tree whose leaves are one layer's tiles, found again from their boxes. Immutable. */
final class LayerTree {
  private static final int AXIS = 0;
  private static final int SPLIT = 1;
  private static final int LOW = 2;
  private static final int FIELDS = 4;

  /** A child is a node's offset in here, or the complement of a shape's place. */
  private final int[] nodes;

  private final List<Shape> shapes;
  private final int root;
  private int used;

  LayerTree(List<Shape> shapes) {
    this.shapes = shapes;
    nodes = new int[(shapes.size() - 1) * FIELDS];
    root = build(IntStream.range(0, shapes.size()).boxed().toList());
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

  /** Splits along the line that crosses no box and leaves the sides most even. */
  private int build(List<Integer> members) {
    int count = members.size();
    if (count == 1) {
      return ~members.getFirst();
    }
    int at = used;
    used += FIELDS;
    List<Integer> best = members;
    int bestLow = 0;
    for (int axis = 0; axis < 2; axis++) {
      ToIntFunction<Box> from = axis == 0 ? Box::lonFromE7 : Box::latFromE7;
      ToIntFunction<Box> until = axis == 0 ? Box::lonUntilE7 : Box::latUntilE7;
      var sorted =
          members.stream()
              .sorted(Comparator.comparingInt(i -> from.applyAsInt(shapes.get(i).box())))
              .toList();
      int reach = Integer.MIN_VALUE;
      for (int low = 1; low < count; low++) {
        reach = Math.max(reach, until.applyAsInt(shapes.get(sorted.get(low - 1)).box()));
        int split = from.applyAsInt(shapes.get(sorted.get(low)).box());
        if (reach <= split && Math.abs(count - 2 * low) < Math.abs(count - 2 * bestLow)) {
          best = sorted;
          bestLow = low;
          nodes[at + AXIS] = axis;
          nodes[at + SPLIT] = split;
        }
      }
    }
    if (bestLow == 0) {
      throw new IllegalStateException(
          "the tiles of layer "
              + shapes.get(members.getFirst()).layer()
              + " are not the leaves of a k-d tree");
    }
    nodes[at + LOW] = build(best.subList(0, bestLow));
    nodes[at + LOW + 1] = build(best.subList(bestLow, count));
    return at;
  }
}
