package io.gridfold.walk;

import static io.gridfold.walk.Column.LAT;
import static io.gridfold.walk.Column.LON;
import static io.gridfold.walk.Column.TIME;

import io.gridfold.kernel.Kernels;
import io.gridfold.region.Points;
import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Divides a chunk's rows among the buckets that it meets. If those are few, each gets marks of its
 * own, and no row need be unpacked. Otherwise each row gets the offset of its bucket. Either is
 * worked out once for all the places. One thread uses it.
 */
final class Division {
  /** With more lines than this across a chunk, each row looks its interval up. */
  private static final int MOST_LINES = 64;

  private final ChunkScan scan;

  /** For each axis, the rows before each of the lines that cross the chunk. */
  private final long[][][] before = new long[Column.AXES][0][];

  /** For each axis, the rows of the interval in hand. */
  private final long[][] between = {Marks.create(), Marks.create(), Marks.create()};

  private final int[] offsets = new int[RowChunk.MOST_ROWS];
  private final int[] crossed = new int[MOST_LINES + 3];
  private boolean prepared;

  Division(ChunkScan scan) {
    this.scan = scan;
  }

  /** Call it before each chunk. */
  void begin() {
    prepared = false;
  }

  /** Gives the visitor some of the chunk's rows in the box, for one place. */
  void hand(Walk walk, RowChunk chunk, long[] marks, int place) {
    int bucket = walk.firstBucket(place, chunk);
    if (chunk.squares() * chunk.counts[TIME] == 1) {
      walk.visitor().takeMarked(chunk, marks, bucket);
    } else if (chunk.prefersMarks(chunk.squares(), chunk.counts[TIME])) {
      if (!prepared) {
        markLines(walk, chunk, LON);
        markLines(walk, chunk, LAT);
        markLines(walk, chunk, TIME);
      }
      handMarked(walk, chunk, marks, bucket);
    } else {
      if (!prepared) {
        findOffsets(walk, chunk);
      }
      walk.visitor().takeEach(chunk, marks, bucket, offsets);
    }
    prepared = true;
  }

  private void markLines(Walk walk, RowChunk chunk, int axis) {
    int lines = chunk.counts[axis] - 1;
    if (before[axis].length < lines) {
      before[axis] = Stream.generate(Marks::create).limit(lines).toArray(long[][]::new);
    }
    for (int i = 0; i < lines; i++) {
      chunk.markBelow(axis, walk.axis(axis).edge(chunk.firsts[axis] + i + 1), before[axis][i]);
    }
  }

  private void handMarked(Walk walk, RowChunk chunk, long[] marks, int firstBucket) {
    for (int span = 0; span < chunk.counts[TIME]; span++) {
      long[] inSpan = narrow(marks, TIME, span, chunk);
      for (int row = 0; row < chunk.counts[LAT] && inSpan != null; row++) {
        long[] inRow = narrow(inSpan, LAT, row, chunk);
        for (int column = 0; column < chunk.counts[LON] && inRow != null; column++) {
          if (narrow(inRow, LON, column, chunk) instanceof long[] own) {
            walk.visitor().takeMarked(chunk, own, firstBucket + walk.bucket(0, span, row, column));
          }
        }
      }
    }
  }

  /** The marked rows in one of the chunk's intervals, or null if there is none. */
  private long @Nullable [] narrow(long[] marks, int axis, int i, RowChunk chunk) {
    if (chunk.counts[axis] == 1) {
      return marks;
    }
    long[] earlier = i == 0 ? Marks.NONE : before[axis][i - 1];
    long[] notLater = i == chunk.counts[axis] - 1 ? marks : before[axis][i];
    return Marks.combine(marks, notLater, earlier, chunk.rows(), between[axis])
        ? between[axis]
        : null;
  }

  /** A row outside the box gets any offset. */
  private void findOffsets(Walk walk, RowChunk chunk) {
    int rows = chunk.rows();
    chunk.offsets =
        walk.bucket(0, chunk.counts[TIME] - 1, chunk.counts[LAT] - 1, chunk.counts[LON]);
    if (chunk.counts[TIME] == 1) {
      Arrays.fill(offsets, 0, rows, 0);
    } else {
      long[] times = chunk.read(TIME);
      for (int row = 0; row < rows; row++) {
        offsets[row] = (walk.times().interval(times[row]) - chunk.firsts[TIME]) * walk.squares();
      }
    }
    if (chunk.squares() > 1) {
      Points points = scan.pointsOf(chunk);
      cross(walk, chunk, LON, points.lonsE7, 1);
      cross(walk, chunk, LAT, points.latsE7, walk.axis(LON).intervals());
    }
  }

  /** Moves each row's offset on by a stride for each line of an axis that it lies beyond. */
  private void cross(Walk walk, RowChunk chunk, int axis, int[] coordinates, int stride) {
    Axis lines = walk.axis(axis);
    int rows = chunk.rows();
    int first = chunk.firsts[axis];
    if (chunk.counts[axis] > MOST_LINES) {
      for (int row = 0; row < rows; row++) {
        offsets[row] += stride * (lines.guess(coordinates[row]) - first);
      }
      return;
    }
    int count = chunk.counts[axis] - 1;
    for (int i = 0; i < count + 3; i++) {
      crossed[i] = i < count ? (int) lines.edge(first + 1 + i) : Integer.MAX_VALUE;
    }
    Kernels.rows().stepPast(coordinates, rows, crossed, count, stride, offsets);
  }
}
