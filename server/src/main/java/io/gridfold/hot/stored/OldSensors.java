package io.gridfold.hot.stored;

import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Turn;
import io.gridfold.hot.memory.Memory;
import io.gridfold.hot.memory.Space;
import io.gridfold.hot.slab.BinLeaves;
import io.gridfold.hot.slab.Bins;
import io.gridfold.hot.slab.Slab;
import io.gridfold.kernel.Packed;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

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
 * <p>A damaged page costs only the codes that need it, since this may be the only copy.
 */
final class OldSensors {
  private static final int BLOCK_ROWS = 16_384;
  private static final int WIDTH_BITS = 5;
  private static final int ORDER_BITS = 4;
  private static final int PLAIN_ORDER = 15;
  private static final int UNKNOWN = -1;

  final int cell;

  /** Each leaf's ranks in the first and the last sound table, and where its codes begin. */
  private final int[] from;

  private final int[] until;
  private final int[] starts = new int[Slab.CELL_LEAVES + 1];
  private final int[] codes;
  private @Nullable DamagedFileException damage;

  OldSensors(SlabOutline outline, Slab file, int cell) {
    this.cell = cell;
    Bins bins = file.bins;
    int firstBin = soundTable(bins, outline.firstBin(), outline.endBin(), 1);
    int endBin = soundTable(bins, outline.endBin(), firstBin, -1);
    from = bins.ranks(firstBin, cell);
    until = bins.ranks(endBin, cell);
    for (int leaf = 0; leaf < Slab.CELL_LEAVES; leaf++) {
      starts[leaf + 1] = starts[leaf] + until[leaf] - from[leaf];
    }
    codes = new int[starts[Slab.CELL_LEAVES]];
    Arrays.fill(codes, UNKNOWN);
    var blocks = new Blocks(outline, file.space);
    int[] next = null;
    for (int bin = firstBin; bin < endBin; bin++) {
      try {
        next = readBin(bins, bin, next == null ? bins.ranks(bin, cell) : next, blocks);
      } catch (DamagedFileException e) {
        damage = e;
        next = null;
      }
    }
  }

  /** Gives the codes of a range of a leaf's ranks. */
  void read(int leaf, int rank, int count, int[] into, int at) {
    int first = starts[leaf] + rank - from[leaf];
    if (damage != null
        && (rank < from[leaf]
            || rank + count > until[leaf]
            || Arrays.stream(codes, first, first + count).anyMatch(code -> code == UNKNOWN))) {
      throw damage;
    }
    System.arraycopy(codes, first, into, at, count);
  }

  private int soundTable(Bins bins, int first, int last, int step) {
    for (int bin = first; bin != last; bin += step) {
      try {
        var _ = bins.ranks(bin, cell);
        return bin;
      } catch (DamagedFileException e) {
        damage = e;
      }
    }
    return last;
  }

  /** Takes the leaves' ranks before the bin, and gives those after it. */
  private int[] readBin(Bins bins, int bin, int[] ranks, Blocks blocks) {
    int done = Arrays.stream(ranks).sum() - blocks.rowsBefore;
    int end = bins.start(bin, Bins.STEPS, cell);
    for (int row = bins.start(bin, 0, cell), count; row < end; row += count, done += count) {
      Turn.giveWay();
      int[] block = blocks.get(done / BLOCK_ROWS);
      int at = done % BLOCK_ROWS;
      count = Math.min(BLOCK_ROWS - at, end - row);
      long strips = bins.leavesOf(bin, row, row + count);
      for (int i = 0; i < count; i++) {
        int leaf = BinLeaves.leafOf(strips, row + i);
        codes[starts[leaf] + ranks[leaf]++ - from[leaf]] = block[at + i];
      }
    }
    return ranks;
  }

  /** The cell's blocks, of which one is unpacked at a time. */
  private final class Blocks {
    final int rowsBefore;

    private final SlabOutline outline;
    private final Space space;
    private final int first;
    private final int rows;
    private final int[] block;
    private int unpacked = -1;

    Blocks(SlabOutline outline, Space space) {
      this.outline = outline;
      this.space = space;
      long entry =
          space.getLong(Space.FILE + outline.sensors().codesAt() + (long) Long.BYTES * cell);
      rowsBefore = (int) entry;
      first = (int) (entry >> Integer.SIZE);
      rows = Arrays.stream(until).sum() - rowsBefore;
      block = new int[Math.min(BLOCK_ROWS, rows)];
    }

    int[] get(int number) {
      if (number != unpacked) {
        unpacked = number;
        try {
          long address = FileSensors.listed(space, outline.sensors().indexAt(), first + number);
          unpack(
              address, outline.format(), block, Math.min(BLOCK_ROWS, rows - BLOCK_ROWS * number));
        } catch (DamagedFileException e) {
          damage = e;
          Arrays.fill(block, UNKNOWN);
        }
      }
      return block;
    }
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
