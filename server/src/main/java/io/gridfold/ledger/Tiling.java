package io.gridfold.ledger;

import io.gridfold.reading.Box;
import io.gridfold.reading.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Finds the tiles of one dataset that a reading or a box falls in. Immutable, so any thread may use
 * it.
 */
public final class Tiling {
  private static final int[] NO_ROWS = {};

  private final List<Shape> shapes;
  private final List<Layer> layers = new ArrayList<>();
  private final long[] timeEdges;

  /** Takes any of a dataset's tiles. Layers may overlap in time, and need not be whole. */
  public Tiling(List<Shape> shapes) {
    this.shapes = shapes;
    var byLayer = new TreeMap<Integer, List<Integer>>();
    for (int i = 0; i < shapes.size(); i++) {
      byLayer.computeIfAbsent(shapes.get(i).layer(), _ -> new ArrayList<>()).add(i);
    }
    byLayer.values().forEach(members -> layers.add(new Layer(shapes, members)));
    timeEdges =
        layers.stream()
            .flatMapToLong(layer -> LongStream.of(layer.fromMillis, layer.untilMillis))
            .sorted()
            .distinct()
            .toArray();
  }

  public List<Shape> shapes() {
    return shapes;
  }

  public List<Shape> overlapping(Box box) {
    var found = new ArrayList<Shape>();
    for (Layer layer : layers) {
      if (layer.fromMillis < box.untilMillis() && box.fromMillis() < layer.untilMillis) {
        for (int member : layer.members) {
          if (shapes.get(member).box().overlaps(box)) {
            found.add(shapes.get(member));
          }
        }
      }
    }
    return found;
  }

  /** For each of the {@link #shapes}, the numbers of the rows that it holds. */
  public int[][] divide(Rows rows) {
    int[][] byShape = new int[shapes.size()][];
    Arrays.fill(byShape, NO_ROWS);
    for (int[] span : bySpan(rows)) {
      long time = rows.timeMillis()[span[0]];
      for (Layer layer : layers) {
        if (layer.fromMillis <= time && time < layer.untilMillis) {
          layer
              .tree(shapes)
              .divide(
                  rows,
                  span,
                  (near, shape) ->
                      byShape[shape] =
                          addHeld(byShape[shape], shapes.get(shape).box(), rows, near));
        }
      }
    }
    return byShape;
  }

  /** The numbers of the rows, in groups that no layer's start or end divides. */
  private List<int[]> bySpan(Rows rows) {
    var spans = new TreeMap<Integer, IntArrayList>();
    long[] times = rows.timeMillis();
    for (int row = 0; row < rows.size(); ) {
      int at = Arrays.binarySearch(timeEdges, times[row]);
      int span = at >= 0 ? at + 1 : -at - 1;
      long from = span == 0 ? Long.MIN_VALUE : timeEdges[span - 1];
      long until = span == timeEdges.length ? Box.FOREVER : timeEdges[span];
      int first = row++;
      while (row < rows.size() && times[row] >= from && times[row] < until) {
        row++;
      }
      if (row - first == rows.size()) {
        return List.of(rows.numbers());
      }
      IntArrayList members = spans.computeIfAbsent(span, _ -> new IntArrayList());
      for (int member = first; member < row; member++) {
        members.addInt(member);
      }
    }
    return spans.values().stream().map(IntArrayList::toIntArray).toList();
  }

  /**
   * The earlier rows, and those of the near ones that lie in the box. It may change {@code near}.
   */
  private static int[] addHeld(int[] earlier, Box box, Rows rows, int[] near) {
    int count = 0;
    for (int row : near) {
      if (box.contains(rows.lonE7()[row], rows.latE7()[row], rows.timeMillis()[row])) {
        near[count++] = row;
      }
    }
    if (earlier.length == 0 && count == near.length) {
      return near;
    }
    int[] all = Arrays.copyOf(earlier, earlier.length + count);
    System.arraycopy(near, 0, all, earlier.length, count);
    return all;
  }

  private static final class Layer {
    final int[] members;
    final long fromMillis;
    final long untilMillis;

    /** Built on first use, since old layers take no rows. Two threads may both build it. */
    private volatile @Nullable LayerTree tree;

    Layer(List<Shape> shapes, List<Integer> members) {
      this.members = members.stream().mapToInt(Integer::intValue).toArray();
      fromMillis =
          members.stream().mapToLong(i -> shapes.get(i).box().fromMillis()).min().orElseThrow();
      untilMillis =
          members.stream().mapToLong(i -> shapes.get(i).box().untilMillis()).max().orElseThrow();
    }

    LayerTree tree(List<Shape> shapes) {
      LayerTree built = tree;
      if (built == null) {
        built = new LayerTree(shapes, members);
        tree = built;
      }
      return built;
    }
  }
}
