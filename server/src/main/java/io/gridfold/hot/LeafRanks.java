package io.gridfold.hot;

import java.util.Arrays;

/**
 * How many rows each of a cell's leaves has before each edge of some spans. A leaf holds no times,
 * so this is all that is known of them. One thread uses it at a time.
 */
final class LeafRanks {
  private final SlabSpans spans;
  private final Lines lines;
  private final int[][] ranks = new int[SlabSpans.MOST + 1][Slab.CELL_LEAVES];
  private boolean known;

  LeafRanks(SlabSpans spans, Lines lines) {
    this.spans = spans;
    this.lines = lines;
  }

  /** Call it before each cell. */
  void forget() {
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

  /** A table gives the ranks at the beginning of an edge's bin, and the bin's rows the rest. */
  private void find(Slab slab, int cell) {
    Bins bins = slab.bins;
    int firstLeaf = Slab.CELL_LEAVES * cell;
    want(slab, cell);
    for (int edge = 0; edge <= spans.size; edge++) {
      int millis = spans.offsets[edge];
      int bin = millis >> slab.binBits;
      int[] own = ranks[edge];
      for (int i = 0; i < own.length; i++) {
        own[i] = bins.rank(bin, firstLeaf + i);
      }
      if (slab.inBin(millis) > 0) {
        long words = bins.words(bin);
        int end = bins.rowAt(bin, slab.inBin(millis), cell);
        for (int row = bins.start(bin, 0, cell); row < end; row++) {
          own[Word.leaf(Word.at(words, row))]++;
        }
      }
    }
  }

  private void want(Slab slab, int cell) {
    Bins bins = slab.bins;
    int firstLeaf = Slab.CELL_LEAVES * cell;
    for (int edge = 0; edge <= spans.size; edge++) {
      int bin = spans.offsets[edge] >> slab.binBits;
      lines.want(
          bins.leafEntry(bin, firstLeaf), bins.leafEntry(bin, firstLeaf + Slab.CELL_LEAVES + 1));
      if (slab.inBin(spans.offsets[edge]) > 0) {
        long first = bins.start(bin, 0, cell);
        long end = bins.start(bin, bins.stepFrom(slab.inBin(spans.offsets[edge])), cell);
        lines.want(bins.words(bin) + Integer.BYTES * first, bins.words(bin) + Integer.BYTES * end);
      }
    }
    lines.fetch();
  }

  int before(int edge, int leafInCell) {
    return ranks[edge][leafInCell];
  }

  /** The time must be that of an edge. */
  int beforeTime(long millis, int leafInCell) {
    return before(Arrays.binarySearch(spans.edges, 0, spans.size + 1, millis), leafInCell);
  }
}
