package io.gridfold.hot.stored;

import io.gridfold.env.Turn;
import io.gridfold.hot.memory.Memory;
import io.gridfold.hot.memory.Space;
import io.gridfold.hot.slab.BinLeaves;
import io.gridfold.hot.slab.Bins;
import io.gridfold.hot.slab.Slab;
import io.gridfold.kernel.Packed;
import java.util.Arrays;

/**
 * One cell's codes from a file of format 1 or 2, put in the order that later formats have.
 *
 * <p>Such a file has each cell's codes in order of time, in blocks of 16,384 rows. Bits run from
 * the lowest of each byte. A block begins with the width of a code in 5 bits and an order k in 4.
 * In format 2 a number follows, of words that are passed over after the first. A block of order 15
 * then has nothing but the codes. In any other, each row is one of:
 *
 * <ul>
 *   <li>1, and how far an earlier row with its sensor is from the row after the one that was last
 *       named: zigzagged, in exponential Golomb code of order k;
 *   <li>0, 1: the code after the last one that was not found by naming a row;
 *   <li>0, 0, and a code.
 * </ul>
 *
 * @param firstRow how many of the file's rows are in earlier cells
 */
record OldSensors(int cell, int firstRow, int[] codes) {
  private static final int BLOCK_ROWS = 16_384;
  private static final int WIDTH_BITS = 5;
  private static final int ORDER_BITS = 4;
  private static final int PLAIN_ORDER = 15;

  static OldSensors read(SlabOutline outline, Slab file, int cell) {
    Bins bins = file.bins;
    int[] next = new int[Slab.CELL_LEAVES + 1];
    Arrays.setAll(next, leaf -> rowsBefore(outline, bins, Slab.CELL_LEAVES * cell + leaf));
    int firstRow = next[0];
    Arrays.setAll(next, leaf -> next[leaf] - firstRow);
    int[] byLeaf = new int[next[Slab.CELL_LEAVES]];
    int[] block = new int[Math.min(BLOCK_ROWS, byLeaf.length)];
    long entry = Space.FILE + outline.sensors().codesAt() + (long) Long.BYTES * cell;
    long number = file.space.getLong(entry) >> Integer.SIZE;
    for (int bin = outline.firstBin(), done = 0; bin < outline.endBin(); bin++) {
      int end = bins.start(bin, Bins.STEPS, cell);
      for (int row = bins.start(bin, 0, cell), count; row < end; row += count, done += count) {
        Turn.giveWay();
        int at = done % BLOCK_ROWS;
        if (at == 0) {
          long address = FileSensors.listed(file.space, outline.sensors().indexAt(), number++);
          unpack(address, outline.format(), block, Math.min(BLOCK_ROWS, byLeaf.length - done));
        }
        count = Math.min(BLOCK_ROWS - at, end - row);
        long strips = bins.leavesOf(bin, row, row + count);
        for (int i = 0; i < count; i++) {
          byLeaf[next[BinLeaves.leafOf(strips, row + i)]++] = block[at + i];
        }
      }
    }
    return new OldSensors(cell, firstRow, byLeaf);
  }

  private static int rowsBefore(SlabOutline outline, Bins bins, int leaf) {
    return bins.count(outline.endBin(), leaf) - bins.count(outline.firstBin(), leaf);
  }

  private static void unpack(long address, int format, int[] codes, int rows) {
    int header = Memory.getShort(address) & 0xFFFF;
    int width = header & ~(-1 << WIDTH_BITS);
    int order = (header >> WIDTH_BITS) & ~(-1 << ORDER_BITS);
    if (order == PLAIN_ORDER) {
      for (int row = 0; row < rows; row++) {
        codes[row] = (int) Packed.get(Packed.column(address + Long.BYTES, width), row);
      }
      return;
    }
    int at =
        format == 1
            ? WIDTH_BITS + ORDER_BITS
            : Long.SIZE * (1 + (header >> (WIDTH_BITS + ORDER_BITS)));
    for (int row = 0, named = -1, code = -1; row < rows; row++) {
      long next = Memory.getLong(address + (at >> 3)) >>> (at & 7);
      if ((next & 1) != 0) {
        int zeros = Long.numberOfTrailingZeros(next >>> 1);
        int top = 1 << (zeros + order);
        int distance = (((int) (next >>> (zeros + 2)) & (top - 1)) | top) - (1 << order);
        named += 1 + ((distance >>> 1) ^ -(distance & 1));
        codes[row] = codes[named];
        at += 2 + 2 * zeros + order;
      } else {
        boolean follows = (next & 2) != 0;
        code = follows ? code + 1 : (int) (next >>> 2) & ~(-1 << width);
        codes[row] = code;
        at += follows ? 2 : 2 + width;
      }
    }
  }
}
