package io.gridfold.walk;

import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Fold;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * Hands another visitor each span's rows as those of its slot. Each span of a place has one bucket.
 */
final class FoldingVisitor implements Visitor {
  private final Visitor inner;
  private final int slots;
  private final int[] slotOfSpan;
  private final int[] slotOfRow = new int[RowChunk.MOST_ROWS];

  private FoldingVisitor(Visitor inner, Fold fold, long[] edges) {
    this.inner = inner;
    slots = fold.slots();
    slotOfSpan = new int[edges.length - 1];
    Arrays.setAll(slotOfSpan, span -> fold.slotAt(edges[span]));
  }

  /** A walk with a span for each time that a slot comes round within the clip. */
  static Walk walk(Box clip, Buckets buckets, Fold fold, Visitor inner) {
    Box box = clip.intersect(buckets.bounds());
    long until = Math.max(box.fromMillis(), box.untilMillis());
    LongStream.Builder found = LongStream.builder().add(box.fromMillis());
    for (long at = fold.endOfSlot(box.fromMillis()); at < until; at = fold.endOfSlot(at)) {
      found.add(at);
    }
    long[] edges = found.add(until).build().toArray();
    var unfolded =
        new Buckets(buckets.lonEdgesE7(), buckets.latEdgesE7(), edges, buckets.selection());
    return Walk.of(clip, unfolded, new FoldingVisitor(inner, fold, edges));
  }

  private int firstOfPlace(int bucket) {
    return bucket / slotOfSpan.length * slots;
  }

  private int folded(int bucket) {
    return firstOfPlace(bucket) + slotOfSpan[bucket % slotOfSpan.length];
  }

  @Override
  public int columns() {
    return inner.columns();
  }

  @Override
  public boolean takeWhole(Cell cell, int bucket) {
    return cell.isInOneSpan() && inner.takeWhole(cell, folded(bucket));
  }

  @Override
  public boolean takeMatching(Cell cell, RowFilter conditions, int bucket) {
    return cell.isInOneSpan() && inner.takeMatching(cell, conditions, folded(bucket));
  }

  @Override
  public void takeMarked(RowChunk chunk, long[] marks, int bucket) {
    inner.takeMarked(chunk, marks, folded(bucket));
  }

  @Override
  public void takeEach(RowChunk chunk, long[] marks, int firstBucket, int[] offsets) {
    int firstSpan = firstBucket % slotOfSpan.length;
    for (int row = 0; row < chunk.rows(); row++) {
      slotOfRow[row] = Marks.has(marks, row) ? slotOfSpan[firstSpan + offsets[row]] : 0;
    }
    chunk.offsets = slots;
    inner.takeEach(chunk, marks, firstOfPlace(firstBucket), slotOfRow);
  }

  @Override
  public void beginChunk() {
    inner.beginChunk();
  }

  @Override
  public void addWork(long cells, long scanned, long buffered) {
    inner.addWork(cells, scanned, buffered);
  }
}
