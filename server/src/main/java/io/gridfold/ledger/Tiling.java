package io.gridfold.ledger;

import io.gridfold.reading.Box;
import io.gridfold.reading.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Finds the tiles of one dataset that a reading or a box falls in. Immutable, so any thread may use
 * it.
 */
public final class Tiling {
  /** Takes a row and the place of its tile in {@link #shapes}. */
  public interface RowVisitor {
    void visit(int shape, int row);
  }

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
    int[] counts = new int[shapes.size()];
    var visits = new LongArrayList(rows.size(), -1);
    route(
        rows,
        (shape, row) -> {
          counts[shape]++;
          visits.addLong((long) shape << Integer.SIZE | row);
        });
    int[][] byShape = new int[counts.length][];
    Arrays.setAll(byShape, shape -> counts[shape] == 0 ? NO_ROWS : new int[counts[shape]]);
    for (int i = visits.size() - 1; i >= 0; i--) {
      long visit = visits.getLong(i);
      int shape = (int) (visit >>> Integer.SIZE);
      byShape[shape][--counts[shape]] = (int) visit;
    }
    return byShape;
  }

  /** Visits each row once for every tile that holds it. */
  public void route(Rows rows, RowVisitor visitor) {
    var treesBySpan = new LayerTree[timeEdges.length + 1][];
    LayerTree[] trees = {};
    long spanFrom = 0;
    long spanUntil = 0;
    for (int row = 0; row < rows.size(); row++) {
      long time = rows.timeMillis()[row];
      if (time < spanFrom || time >= spanUntil) {
        int at = Arrays.binarySearch(timeEdges, time);
        int span = at >= 0 ? at + 1 : -at - 1;
        spanFrom = span == 0 ? Long.MIN_VALUE : timeEdges[span - 1];
        spanUntil = span == timeEdges.length ? Box.FOREVER : timeEdges[span];
        if (treesBySpan[span] == null) {
          treesBySpan[span] = treesAt(time);
        }
        trees = treesBySpan[span];
      }
      int lon = rows.lonE7()[row];
      int lat = rows.latE7()[row];
      for (LayerTree tree : trees) {
        int shape = tree.nearest(lon, lat);
        if (shapes.get(shape).box().contains(lon, lat, time)) {
          visitor.visit(shape, row);
        }
      }
    }
  }

  private LayerTree[] treesAt(long timeMillis) {
    return layers.stream()
        .filter(layer -> layer.fromMillis <= timeMillis && timeMillis < layer.untilMillis)
        .map(layer -> layer.tree(shapes))
        .toArray(LayerTree[]::new);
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
