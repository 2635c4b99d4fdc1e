package io.gridfold.cell;

import io.gridfold.env.Turn;
import io.gridfold.reading.Box;
import io.gridfold.walk.RowFilter;
import java.util.function.Consumer;

/** The rows of one leaf of a run, without their sensors. The next leaf uses the arrays again. */
public record LeafRows(
    int size, long[] lonsE7, long[] latsE7, long[] timesMillis, long[] valuesE6, long[] tags) {
  /** Hands on each leaf that overlaps a box, whole. */
  public static void forEach(Run run, Box box, Consumer<LeafRows> action) {
    var leaves = new Leaves(run, box, RowFilter.NONE);
    while (leaves.next() instanceof Leaf leaf) {
      Turn.giveWay();
      action.accept(
          new LeafRows(
              leaf.rows(),
              leaf.decode(Leaf.LON),
              leaf.decode(Leaf.LAT),
              leaf.decode(Leaf.TIME),
              leaf.decode(Leaf.VALUE),
              leaf.decode(Leaf.TAG)));
    }
  }
}
