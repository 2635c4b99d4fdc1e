package io.gridfold.cell;

import java.util.ArrayList;
import java.util.List;

/** The buffers that one thread reuses from search to search. */
final class Scratch {
  static final int BATCH_CELLS = 40;

  private static final ThreadLocal<Scratch> OF_THREAD = ThreadLocal.withInitial(Scratch::new);

  final Prefetch prefetch = new Prefetch();
  final Leaf leaf = new Leaf();
  final Dictionary.Reader sensor = new Dictionary.Reader();
  final long[][] masks = new long[4][Planes.strips(Shape.MAX_LEAF_ROWS) + 1 + Planes.PADDING];
  final int[] laneMasks = new int[Shape.MAX_LEAF_ROWS / 2];
  final int[] leafRows = new int[Shape.MAX_LEAF_ROWS];

  /** Takes what was read only to warm the cache, so that the compiler keeps the reads. */
  long touched;

  private final List<Cells> levels = new ArrayList<>();
  private final List<Cells> batches = new ArrayList<>();

  private Scratch() {}

  static Scratch get() {
    return OF_THREAD.get();
  }

  /** The siblings at one depth of a descent. */
  Cells level(int depth) {
    return at(levels, depth, Cells.MAX);
  }

  /** The cells that wait at one depth of a descent. */
  Cells batch(int depth) {
    return at(batches, depth, BATCH_CELLS);
  }

  private static Cells at(List<Cells> list, int depth, int capacity) {
    if (depth == list.size()) {
      list.add(new Cells(capacity));
    }
    return list.get(depth);
  }
}
