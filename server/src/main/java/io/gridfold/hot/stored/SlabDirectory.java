package io.gridfold.hot.stored;

import static io.gridfold.hot.slab.Slab.CELL_LEAVES;

import io.gridfold.hot.memory.Allocator;
import io.gridfold.hot.memory.Memory;
import io.gridfold.hot.memory.Space;
import io.gridfold.hot.slab.Bins;
import io.gridfold.hot.slab.Bounds;
import io.gridfold.hot.slab.Slab;
import io.gridfold.hot.slab.Splits;
import io.gridfold.hot.slab.Tally;
import io.gridfold.kernel.Packed;
import java.nio.ByteBuffer;

/**
 * What a range of a slab's bins has on the heap, and the sizes from which the addresses of all its
 * blocks follow. A file begins with it, so a file holds no address.
 *
 * @param best each cell's best number on each side
 * @param fromRanks each leaf's first rank in the range
 * @param tagWidths of each cell's stripes
 */
public record SlabDirectory(
    Splits splits,
    Bounds cellBounds,
    Bounds leafBounds,
    int[] fromRanks,
    int[] untilRanks,
    long[] best,
    byte[] tagWidths,
    int firstBin,
    int[] binRows,
    byte[] binTagWidths) {
  private SlabDirectory(Splits splits, int firstBin, int endBin) {
    this(
        splits,
        Bounds.tree(splits.leaves() / CELL_LEAVES),
        Bounds.ofLeaves(splits.leaves()),
        new int[splits.leaves()],
        new int[splits.leaves()],
        new long[Tally.SIDES * splits.leaves() / CELL_LEAVES],
        new byte[splits.leaves() / CELL_LEAVES],
        firstBin,
        new int[endBin - firstBin],
        new byte[endBin - firstBin]);
  }

  /** Bounds, extremes and widths only grow, so those that come with the last bin hold for all. */
  static SlabDirectory of(SlabAccess source, int firstBin, int endBin) {
    Slab first = source.view(firstBin).slab();
    Slab last = source.view(endBin - 1).slab();
    var made = new SlabDirectory(last.splits, firstBin, endBin);
    int leaves = last.splits.leaves();
    Bounds bounds = last.leafBounds;
    for (int leaf = 0; leaf < leaves; leaf++) {
      made.cover(
          leaf,
          bounds.least(leaf, 0),
          bounds.greatest(leaf, 0),
          bounds.least(leaf, 1),
          bounds.greatest(leaf, 1));
      made.fromRanks[leaf] = first.bins.rank(firstBin, leaf);
      made.untilRanks[leaf] = last.bins.rank(endBin, leaf);
    }
    for (int cell = 0; cell < last.cells; cell++) {
      made.tagWidths[cell] = (byte) last.stripes.tagWidth(cell);
      for (int side = 0; side < Tally.SIDES; side++) {
        made.best[Tally.SIDES * cell + side] = last.extremes.ofCell(cell, side);
      }
    }
    for (int bin = firstBin; bin < endBin; bin++) {
      Bins bins = source.view(bin).slab().bins;
      made.binRows[bin - firstBin] = bins.count(bin + 1, leaves) - bins.count(bin, leaves);
      made.binTagWidths[bin - firstBin] = (byte) Packed.widthOf(bins.tags(bin));
    }
    return made;
  }

  private void cover(int leaf, int west, int east, int south, int north) {
    if (west <= east && south <= north) {
      leafBounds.cover(leaf, west, east, south, north);
      cellBounds.cover(leaf / CELL_LEAVES, west, east, south, north);
    }
  }

  int endBin() {
    return firstBin + binRows.length;
  }

  /** The sizes of a bin's blocks in a slab that it has laid out. */
  long[] blockBytes(Slab laidOut, int bin) {
    return laidOut.bins.blockBytes(binRows[bin - firstBin], binTagWidths[bin - firstBin]);
  }

  public static int byteSize(int format, int depth, int bins) {
    int binBytes = Integer.BYTES + (format >= SlabOutline.TAGS_BY_TIME ? 1 : 0);
    int leafBytes = Long.BYTES + 6 * Integer.BYTES;
    int cellBytes = Tally.SIDES * Long.BYTES + 1;
    return 1 + (leafBytes << depth) + (cellBytes << (depth - Slab.CELL_BITS)) + binBytes * bins;
  }

  byte[] encode() {
    var out =
        ByteBuffer.allocate(byteSize(SlabOutline.NEWEST_FORMAT, splits.depth, binRows.length))
            .order(Memory.ORDER);
    splits.encode(out);
    for (int leaf = 0; leaf < splits.leaves(); leaf++) {
      out.putInt(leafBounds.least(leaf, 0)).putInt(leafBounds.greatest(leaf, 0));
      out.putInt(leafBounds.least(leaf, 1)).putInt(leafBounds.greatest(leaf, 1));
      out.putInt(fromRanks[leaf]).putInt(untilRanks[leaf]);
    }
    for (long number : best) {
      out.putLong(number);
    }
    for (int rows : binRows) {
      out.putInt(rows);
    }
    return out.put(tagWidths).put(binTagWidths).array();
  }

  static SlabDirectory decode(ByteBuffer in, SlabOutline outline) {
    var read =
        new SlabDirectory(new Splits(in, outline.depth()), outline.firstBin(), outline.endBin());
    for (int leaf = 0; leaf < read.fromRanks.length; leaf++) {
      read.cover(leaf, in.getInt(), in.getInt(), in.getInt(), in.getInt());
      read.fromRanks[leaf] = in.getInt();
      read.untilRanks[leaf] = in.getInt();
    }
    for (int i = 0; i < read.best.length; i++) {
      read.best[i] = in.getLong();
    }
    for (int i = 0; i < read.binRows.length; i++) {
      read.binRows[i] = in.getInt();
    }
    in.get(read.tagWidths);
    if (outline.format() >= SlabOutline.TAGS_BY_TIME) {
      in.get(read.binTagWidths);
    }
    return read;
  }

  /** Gives every block of a slab with no rows its address, in the order of a file. */
  Slab layOut(Slab.Kind kind, Space space, Allocator blocks) {
    var slab = new Slab(kind, endBin(), splits, cellBounds, leafBounds, space);
    slab.bins.placeFirstTable(firstBin, blocks);
    for (int bin = firstBin; bin < endBin(); bin++) {
      slab.bins.place(bin, binRows[bin - firstBin], binTagWidths[bin - firstBin], blocks);
    }
    for (int bin = firstBin; bin < endBin(); bin++) {
      slab.extremes.place(bin, blocks);
    }
    slab.extremes.setOfCells(best);
    for (int cell = 0; cell < slab.cells; cell++) {
      slab.stripes.place(cell, fromRanks, untilRanks, tagWidths[cell], blocks);
    }
    return slab;
  }
}
