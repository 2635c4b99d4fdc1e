package io.gridfold.walk;

import io.gridfold.kernel.TagSet;
import io.gridfold.reading.Tags;
import io.gridfold.reading.Where;
import io.gridfold.region.Overlap;
import java.util.Arrays;
import java.util.stream.Stream;

/** The rows whose tags a {@link Where} takes. No cell has bounds on them. */
final class TagCondition implements Condition {
  private static final ThreadLocal<long[][]> BELOW =
      ThreadLocal.withInitial(() -> new long[][] {Marks.create(), Marks.create()});

  static final TagCondition ALL = new TagCondition(Where.ALL);

  private final int[] angleEdges;
  private final int[] codeEdges;

  TagCondition(Where where) {
    angleEdges = new int[where.angleEdges().size()];
    codeEdges = new int[where.combinationEdges().size()];
    Arrays.setAll(angleEdges, where.angleEdges()::get);
    Arrays.setAll(codeEdges, at -> where.combinationEdges().get(at) << Tags.ANGLE_BITS);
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
    long[][] below = BELOW.get();
    keep(chunk, Tags.ANGLE_BITS, angleEdges, below, marks);
    keep(chunk, Character.SIZE, codeEdges, below, marks);
  }

  boolean passesAll() {
    return angleEdges.length + codeEdges.length == 0;
  }

  TagSet passing() {
    int[] combinationEdges = new int[codeEdges.length];
    Arrays.setAll(combinationEdges, at -> codeEdges[at] >> Tags.ANGLE_BITS);
    return new TagSet(angleEdges, combinationEdges);
  }

  /** The rows from each even edge up to the next one fail. */
  private static void keep(RowChunk chunk, int bits, int[] edges, long[][] below, long[] marks) {
    for (int at = 0; at < edges.length; at += 2) {
      long[] lower = Marks.NONE;
      long[] notHigher = marks;
      if (edges[at] > 0) {
        lower = below[0];
        chunk.markTagsBelow(bits, edges[at], lower);
      }
      if (at + 1 < edges.length) {
        notHigher = below[1];
        chunk.markTagsBelow(bits, edges[at + 1], notHigher);
      }
      for (int word = 0, words = Marks.words(chunk.rows()); word < words; word++) {
        marks[word] &= lower[word] | ~notHigher[word];
      }
    }
  }

  @Override
  public long[] words() {
    return Stream.of(new int[] {angleEdges.length}, angleEdges, codeEdges)
        .flatMapToInt(Arrays::stream)
        .asLongStream()
        .toArray();
  }
}
