package io.gridfold.walk;

import io.gridfold.kernel.TagSet;
import io.gridfold.reading.Where;
import io.gridfold.region.Overlap;
import java.util.Arrays;
import java.util.List;

/** The rows whose tags a {@link Where} takes. No cell has bounds on them. */
final class TagCondition implements Condition {
  final TagSet passing;

  TagCondition(Where where) {
    passing = new TagSet(ints(where.angleEdges()), ints(where.combinationEdges()));
  }

  private static int[] ints(List<Integer> edges) {
    int[] ints = new int[edges.size()];
    Arrays.setAll(ints, edges::get);
    return ints;
  }

  @Override
  public int columns() {
    return 1 << Column.TAGS;
  }

  @Override
  public Overlap judge(Cell cell) {
    return Overlap.SOME;
  }

  @Override
  public void keep(RowChunk chunk, long[] marks) {
    chunk.keepTagged(passing, marks);
  }

  @Override
  public long[] words() {
    int[] low = passing.lowEdges;
    int[] high = passing.highEdges;
    long[] words = new long[low.length + high.length];
    Arrays.setAll(words, at -> at < low.length ? low[at] : ~high[at - low.length]);
    return words;
  }
}
