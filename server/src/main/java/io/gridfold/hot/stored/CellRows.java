package io.gridfold.hot.stored;

import io.gridfold.hot.memory.Space;
import io.gridfold.hot.slab.Slab;
import java.util.ArrayList;
import java.util.List;

/**
 * A cell's rows in some bins that lie in one place: a range of ranks in each of its leaves.
 *
 * @param columns the cell's directory in the {@code Stripes}
 */
record CellRows(Space space, long[] columns, int[] fromRanks, int[] untilRanks) {
  /** Divides a range of bins by where they are. */
  static List<CellRows> of(SlabAccess source, int cell, int firstBin, int endBin) {
    var parts = new ArrayList<CellRows>();
    int[] fromRanks = source.view(firstBin).slab().bins.ranks(firstBin, cell);
    for (int bin = firstBin, end; bin < endBin; bin = end) {
      end = Math.min(endBin, source.view(bin).bins());
      Slab slab = source.view(bin).slab();
      int[] untilRanks = slab.bins.ranks(end, cell);
      parts.add(new CellRows(slab.space, slab.stripes.directory(cell), fromRanks, untilRanks));
      fromRanks = untilRanks;
    }
    return parts;
  }
}
