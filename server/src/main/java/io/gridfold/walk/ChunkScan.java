package io.gridfold.walk;

import io.gridfold.env.Turn;
import io.gridfold.reading.Rows;
import io.gridfold.reading.ThreadScratch;
import io.gridfold.region.Extent;
import io.gridfold.region.Points;

/**
 * Marks the rows of a chunk that count: first by the box and the conditions, and then for each
 * place by its region. Their positions are unpacked once for all the regions. Each thread has one.
 */
final class ChunkScan {
  private static final ThreadScratch<ChunkScan> OWN = new ThreadScratch<>(ChunkScan::new);

  /** For {@link RowChunk#keepBetween}. */
  final long[] tooLow = Marks.create();

  final long[] lowEnough = Marks.create();

  /** For {@link ArrayChunk#keepTagged}. */
  final short[] tags = new short[RowChunk.MOST_ROWS];

  private final long[] matching = Marks.create();
  private final long[] held = Marks.create();
  private final Points points = new Points(RowChunk.MOST_ROWS);
  private final Division division = new Division(this);
  private final ListedRows listedRows = new ListedRows();
  private final long[][] buffers = new long[Column.TAGS + 1][0];
  private boolean hasPoints;

  private ChunkScan() {}

  static ChunkScan get() {
    return OWN.get();
  }

  long[] buffer(int column) {
    if (buffers[column].length == 0) {
      buffers[column] = new long[RowChunk.MOST_ROWS];
    }
    return buffers[column];
  }

  ListedRows gather(Rows rows, int[] listed, int count) {
    return listedRows.gather(rows, listed, count);
  }

  void scan(Walk walk, RowChunk chunk) {
    begin(walk.filter(), chunk);
    for (int rest = chunk.stickingOut; rest != 0; rest &= rest - 1) {
      int column = Integer.numberOfTrailingZeros(rest);
      Axis axis = walk.axis(column);
      chunk.keepBetween(column, axis.edge(0), axis.edge(axis.intervals()) - 1, matching);
    }
    if ((chunk.stickingOut != 0 || !chunk.matches) && !Marks.any(matching, chunk.rows())) {
      return;
    }
    division.begin();
    walk.visitor().beginChunk();
    for (long rest = chunk.open; rest != 0; rest &= rest - 1) {
      int place = Long.numberOfTrailingZeros(rest);
      if (((chunk.crossing | walk.filter().conditioned) >>> place & 1) == 0) {
        division.hand(walk, chunk, matching, place);
      } else if (Marks.any(heldBy(walk.filter(), place, chunk, walk.place()), chunk.rows())) {
        division.hand(walk, chunk, held, place);
      }
    }
  }

  /** See {@link RowFilter#keep}. */
  int keep(RowFilter filter, Rows rows, int[] listed, int count) {
    ListedRows chunk = gather(rows, listed, count);
    filter.judge(chunk, 1, 1);
    if (chunk.open == 0) {
      return 0;
    }
    System.arraycopy(listed, 0, chunk.sensors, 0, count);
    chunk.names = rows;
    try {
      begin(filter, chunk);
    } finally {
      chunk.names = null;
    }
    long[] marks =
        (chunk.crossing | filter.conditioned) == 0
            ? matching
            : heldBy(filter, 0, chunk, chunk.extent());
    int kept = 0;
    for (int row = 0; row < count; row++) {
      listed[kept] = listed[row];
      kept += Marks.has(marks, row) ? 1 : 0;
    }
    return kept;
  }

  private void begin(RowFilter filter, RowChunk chunk) {
    hasPoints = false;
    chunk.markAll(matching);
    if (!chunk.matches) {
      filter.keepMatching(chunk, matching);
    }
  }

  /** The matching rows that count in a place. They all lie within a box. */
  private long[] heldBy(RowFilter filter, int place, RowChunk chunk, Extent box) {
    Turn.giveWay();
    Marks.copy(matching, chunk.rows(), held);
    filter.keepMatchingIn(place, chunk, held);
    if ((chunk.crossing >>> place & 1) != 0) {
      filter.keepInPlace(place, chunk.extent().intersect(box), pointsOf(chunk), held);
    }
    return held;
  }

  /** The positions of the chunk that is being scanned. */
  Points pointsOf(RowChunk chunk) {
    if (!hasPoints) {
      points.setRows(chunk.rows());
      chunk.readPlaces(points);
      hasPoints = true;
    }
    return points;
  }
}
