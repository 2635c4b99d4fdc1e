package io.gridfold.hot.stored;

import io.gridfold.env.Turn;
import io.gridfold.hot.memory.SortedSensors;
import io.gridfold.hot.memory.SortedSensors.Sorted;
import io.gridfold.hot.search.LeafCodes;
import io.gridfold.hot.slab.BinLeaves;
import io.gridfold.hot.slab.Bins;
import io.gridfold.hot.slab.Slab;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Gives a walk the sensors of a slab's leaves, in a range of bins. They are stored by cell and
 * time, so a whole cell's are unpacked and sorted by leaf. One thread uses it, and any may read the
 * ids.
 */
final class LeafSensors implements LeafCodes {
  private static final int ROWS_AT_ONCE = 4_096;

  private final SlabVersion version;
  private final int firstBin;
  private final int endBin;

  /** The cell in hand. */
  private @Nullable Sorted sorted;

  private int sortedCell;

  LeafSensors(SlabVersion version, int firstBin, int endBin) {
    this.version = version;
    this.firstBin = firstBin;
    this.endBin = endBin;
  }

  @Override
  public void read(int leaf, int rank, int count, int[] into, int at) {
    int cell = leaf / Slab.CELL_LEAVES;
    if (sorted == null || cell != sortedCell) {
      sorted = recalled(cell);
      sortedCell = cell;
    }
    System.arraycopy(
        sorted.codes(), sorted.offsets()[leaf % Slab.CELL_LEAVES] + rank, into, at, count);
  }

  @Override
  public void end() {
    sorted = null;
  }

  private Sorted recalled(int cell) {
    SortedSensors recent = version.stored.readers.pool.sensors;
    var key = new SortedSensors.Key(version.identity, cell, firstBin, endBin);
    Sorted found = recent.get(key);
    if (found == null) {
      try (var access = new SlabAccess(version)) {
        found = sort(access, cell);
      }
      recent.put(key, found);
    }
    return found;
  }

  private Sorted sort(SlabAccess access, int cell) {
    int[] fromRanks = access.view(firstBin).slab().bins.ranks(firstBin, cell);
    int[] untilRanks = access.view(endBin - 1).slab().bins.ranks(endBin, cell);
    int[] next = new int[Slab.CELL_LEAVES];
    int[] offsets = new int[Slab.CELL_LEAVES];
    int size = 0;
    for (int leaf = 0; leaf < Slab.CELL_LEAVES; leaf++) {
      next[leaf] = size;
      offsets[leaf] = size - fromRanks[leaf];
      size += untilRanks[leaf] - fromRanks[leaf];
    }
    int[] byLeaf = new int[size];
    int[] byTime = new int[Math.min(size, ROWS_AT_ONCE)];
    int ofCell = Arrays.stream(fromRanks).sum();
    for (int bin = firstBin; bin < endBin; bin++) {
      Bins bins = access.view(bin).slab().bins;
      int end = bins.start(bin, Bins.STEPS, cell);
      for (int row = bins.start(bin, 0, cell), count; row < end; row += count, ofCell += count) {
        Turn.giveWay();
        count = Math.min(byTime.length, end - row);
        access.readCodes(bin, cell, ofCell, ofCell + count, byTime, 0);
        BinLeaves.scatter(bins.leavesOf(bin, row, row + count), row, count, byTime, next, byLeaf);
      }
    }
    return new Sorted(byLeaf, offsets);
  }

  @Override
  public int id(int code, byte[] into, int at) {
    int[] offsets = {at, at};
    ids(new int[] {code}, 1, into, offsets);
    return offsets[1] - at;
  }

  @Override
  public void ids(int[] codes, int count, byte[] into, int[] offsets) {
    try (var access = new SlabAccess(version)) {
      for (int i = 0; i < count; i++) {
        offsets[i + 1] = offsets[i] + access.readId(codes[i], into, offsets[i]);
      }
    }
  }
}
