package io.gridfold.cell;

import io.gridfold.cell.codec.Prefetch;
import io.gridfold.reading.ThreadScratch;
import io.gridfold.walk.Marks;
import java.util.ArrayList;
import java.util.List;

/** The buffers that one thread reuses from search to search. */
public final class Scratch {
  private static final ThreadScratch<Scratch> OF_THREAD = ThreadScratch.lasting(Scratch::new);

  final Prefetch prefetch = new Prefetch();
  final Leaf leaf = new Leaf();
  final Dictionary.Reader sensor = new Dictionary.Reader();
  final long[] mask = Marks.create();
  final long[] tailMarks = Marks.create();
  final long[] spare = new long[RunShape.MAX_LEAF_ROWS];
  public final long[] filterWords = new long[256];
  final int[] leafRows = new int[RunShape.MAX_LEAF_ROWS];

  /** Takes what was read only to warm the cache, so that the compiler keeps the reads. */
  public long touched;

  private final List<Cells> levels = new ArrayList<>();
  private final List<CellBatch> batches = new ArrayList<>();

  private Scratch() {}

  public static Scratch get() {
    return OF_THREAD.get();
  }

  /** The siblings at one depth of a descent. */
  Cells level(int depth) {
    if (depth == levels.size()) {
      levels.add(new Cells(Cells.MAX));
    }
    return levels.get(depth);
  }

  CellBatch batch(int depth) {
    if (depth == batches.size()) {
      batches.add(new CellBatch());
    }
    return batches.get(depth);
  }

  int depths() {
    return batches.size();
  }

  /** Ends a search, whole or not. */
  void release() {
    batches.forEach(CellBatch::clear);
    prefetch.clear();
    leaf.close();
  }
}
