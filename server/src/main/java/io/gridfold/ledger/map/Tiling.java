package io.gridfold.ledger.map;

import io.gridfold.reading.Box;
import io.gridfold.reading.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Finds the tiles of one dataset that a reading or a box falls in. Immutable, so any thread may use
 * it.
 */
public final class Tiling {
  private static final int[] NO_ROWS = {};

  /** The numbers of the rows that one tile holds. */
  public record Portion(Shape shape, int[] rows) {}

  private final Layer[] layers;

  /** For each layer, the latest end among it and the older ones. */
  private final long[] reachMillis;

  private final long[] timeEdges;

  /** From this time on, no tile begins or ends. */
  private final long openFromMillis;

  /** Built on first use. Two threads may both build it. */
  private volatile @Nullable List<LayerTree> openTrees;

  /** Takes any of a dataset's tiles. Layers may overlap in time, and need not be whole. */
  public Tiling(List<Shape> shapes) {
    this(layersOf(pack(shapes)));
  }

  private Tiling(Layer[] layers) {
    this.layers = layers;
    reachMillis = new long[layers.length];
    for (int i = 0; i < layers.length; i++) {
      reachMillis[i] = Math.max(layers[i].untilMillis, i == 0 ? 0 : reachMillis[i - 1]);
    }
    openFromMillis = Stream.of(layers).mapToLong(layer -> layer.lastEdgeMillis).max().orElse(0);
    timeEdges =
        Stream.of(layers)
            .flatMapToLong(
                layer -> LongStream.of(layer.fromMillis, layer.untilMillis, layer.lastEdgeMillis))
            .sorted()
            .distinct()
            .toArray();
  }

  static Tiling of(Collection<TileBlock> blocks) {
    return new Tiling(layersOf(blocks));
  }

  private static Layer[] layersOf(Collection<TileBlock> blocks) {
    var byLayer = new TreeMap<Integer, List<TileBlock>>();
    blocks.forEach(
        block -> byLayer.computeIfAbsent(block.layer(), _ -> new ArrayList<>()).add(block));
    return byLayer.values().stream().map(Layer::new).toArray(Layer[]::new);
  }

  private static List<TileBlock> pack(List<Shape> shapes) {
    var blocks = new ArrayList<TileBlock.Builder>();
    for (Shape shape : shapes.stream().sorted(Comparator.comparingInt(Shape::tile)).toList()) {
      if (blocks.isEmpty() || !blocks.getLast().takes(shape)) {
        blocks.add(new TileBlock.Builder(shape));
      }
      blocks.getLast().put(shape, Tile.Stage.FIRST, 0, 0);
    }
    return blocks.stream().map(block -> Objects.requireNonNull(block.build())).toList();
  }

  /** The shapes of all time, oldest layer first. */
  public Stream<Shape> shapes() {
    return during(Long.MIN_VALUE, Box.FOREVER);
  }

  /** The shapes that overlap a time range, made a layer at a time. */
  public Stream<Shape> during(long fromMillis, long untilMillis) {
    return Stream.of(layers)
        .filter(layer -> layer.overlaps(fromMillis, untilMillis))
        .<Shape>mapMulti(Layer::forEach)
        .filter(shape ->
            shape.box().fromMillis() < untilMillis && fromMillis < shape.box().untilMillis());
  }

  public List<Shape> overlapping(Box box) {
    var found = new ArrayList<Shape>();
    for (int i = firstEndingAfter(box.fromMillis()); i < layers.length; i++) {
      if (layers[i].overlaps(box.fromMillis(), box.untilMillis())) {
        for (TileBlock block : layers[i].blocks) {
          block.forEachIn(box, found::add);
        }
      }
    }
    return found;
  }

  /** The tiles that hold any of the rows, in the order of their ids. */
  public Collection<Portion> divide(Rows rows) {
    var byTile = new TreeMap<Integer, Portion>();
    for (int[] span : bySpan(rows)) {
      long time = rows.timeMillis()[span[0]];
      for (LayerTree tree : time >= openFromMillis ? openTrees() : treesAt(time)) {
        tree.divide(
            rows,
            span,
            (near, shape) -> {
              int[] earlier =
                  byTile.get(shape.tile()) instanceof Portion some ? some.rows : NO_ROWS;
              int[] held = addHeld(earlier, shape.box(), rows, near);
              if (held.length > 0) {
                byTile.put(shape.tile(), new Portion(shape, held));
              }
            });
      }
    }
    return byTile.values();
  }

  private List<LayerTree> treesAt(long millis) {
    var trees = new ArrayList<LayerTree>();
    for (int i = firstEndingAfter(millis); i < layers.length; i++) {
      if (layers[i].fromMillis <= millis && millis < layers[i].untilMillis) {
        trees.add(layers[i].tree());
      }
    }
    return trees;
  }

  /** The open tiles are of many layers, so a feed's rows go through one tree of them all. */
  private List<LayerTree> openTrees() {
    List<LayerTree> trees = openTrees;
    if (trees == null) {
      List<Shape> open = during(openFromMillis, Box.FOREVER).toList();
      trees = Halves.areLeaves(open) ? List.of(new LayerTree(open)) : treesAt(openFromMillis);
      openTrees = trees;
    }
    return trees;
  }

  private int firstEndingAfter(long millis) {
    int low = 0;
    for (int high = layers.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (reachMillis[middle] > millis) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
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
    final List<TileBlock> blocks;
    final long fromMillis;
    final long untilMillis;

    /** The last time at which one of its tiles begins or ends. */
    final long lastEdgeMillis;

    /** Built on first use, since old layers take no rows. Two threads may both build it. */
    private volatile @Nullable LayerTree tree;

    Layer(List<TileBlock> blocks) {
      this.blocks = blocks;
      long from = Box.FOREVER;
      long until = Long.MIN_VALUE;
      long lastEdge = Long.MIN_VALUE;
      for (TileBlock block : blocks) {
        for (TileBlock.Kind kind : block.kinds()) {
          from = Math.min(from, kind.fromMillis());
          until = Math.max(until, kind.untilMillis());
          boolean open = kind.untilMillis() == Box.FOREVER;
          lastEdge = Math.max(lastEdge, open ? kind.fromMillis() : kind.untilMillis());
        }
      }
      fromMillis = from;
      untilMillis = until;
      lastEdgeMillis = lastEdge;
    }

    boolean overlaps(long from, long until) {
      return fromMillis < until && from < untilMillis;
    }

    void forEach(Consumer<Shape> action) {
      blocks.forEach(block -> block.forEach(action));
    }

    LayerTree tree() {
      LayerTree built = tree;
      if (built == null) {
        var shapes = new ArrayList<Shape>();
        forEach(shapes::add);
        built = new LayerTree(shapes);
        tree = built;
      }
      return built;
    }
  }
}
