package io.gridfold.hot.search;

import io.gridfold.hot.memory.CacheLines;
import io.gridfold.hot.slab.Slab;
import java.util.Arrays;

/**
 * How many rows some of a cell's leaves have before each edge of some spans. A leaf holds no times,
 * so this is all that a walk knows of them. One thread uses it at a time.
 */
final class LeafRanks {
  private final SlabSpans spans;
  private final CacheLines lines;
  private final EndRows rows;
  private final int[][] ranks = new int[SlabSpans.MOST + 1][Slab.CELL_LEAVES];
  private long leaves;
  private boolean known;

  LeafRanks(SlabSpans spans, CacheLines lines, EndRows rows) {
    this.spans = spans;
    this.lines = lines;
    this.rows = rows;
  }

  /** Call it before each cell, with the leaves whose ranks may be asked for. */
  void begin(long wanted) {
    leaves = wanted;
    known = false;
  }

  /** Works them out if this is their first use in the cell. */
  LeafRanks of(Slab slab, int cell) {
    if (!known) {
      find(slab, cell);
      known = true;
    }
    return this;
  }

  private void find(Slab slab, int cell) {
    for (int edge = 0; edge <= spans.size; edge++) {
      rows.wantTable(slab, cell, spans.offsets[edge], leaves);
    }
    lines.fetch();
    for (int edge = 0; edge <= spans.size; edge++) {
      rows.wantRows(slab, cell, spans.offsets[edge], false);
    }
    lines.fetch();
    for (int edge = 0; edge <= spans.size; edge++) {
      var _ = rows.find(slab, cell, spans.offsets[edge], leaves, ranks[edge], 0);
    }
  }

  int before(int edge, int leafInCell) {
    return ranks[edge][leafInCell];
  }

  /** The time must be that of an edge. */
  int beforeTime(long millis, int leafInCell) {
    return before(Arrays.binarySearch(spans.edges, 0, spans.size + 1, millis), leafInCell);
  }
}
