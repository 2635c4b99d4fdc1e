package io.gridfold.hot;

import java.util.Arrays;

/**
 * Unpacks the sensors' codes of one file. A block has those of some of a cell's rows, in order of
 * time. A sensor stays in a cell for many reports, and sensors report in much the same order each
 * time. So a row mostly names an earlier row with its sensor, by how far that is from the row after
 * the one that was last named.
 *
 * <p>Bits run from the lowest of each byte. A block begins with the width of a code in 5 bits, and
 * an order k in 4. Each row is then one of:
 *
 * <ul>
 *   <li>1, and that distance: zigzagged, in exponential Golomb code of order k;
 *   <li>0, 1: the code after the last one that was not found by naming a row;
 *   <li>0, 0, and a code.
 * </ul>
 *
 * <p>It unpacks a block only as far as it must, and can go on from there. One thread uses it.
 */
final class SensorReader {
  static final int BLOCK_ROWS = 16_384;
  static final int WIDTH_BITS = 5;
  static final int ORDER_BITS = 4;

  private final FileSensors sensors;
  private final Space file;

  /** The block in hand, its rows that have been unpacked, and the state after those. */
  private long block = -1;

  private int[] codes = {};
  private int rows;
  private int bit;
  private int lastCode;
  private int lastNamed;

  SensorReader(FileSensors sensors, Space file) {
    this.sensors = sensors;
    this.file = file;
  }

  /** Gives the codes of a range of a cell's rows, as {@link Bins#rowsOfCell} counts them. */
  void read(int cell, int from, int until, int[] into, int at) {
    long entry = file.getLong(Space.FILE + sensors.cellsAt() + (long) Long.BYTES * cell);
    int first = (int) entry;
    for (int next = from, count; next < until; next += count) {
      int row = (next - first) % BLOCK_ROWS;
      long number = (entry >> Integer.SIZE) + (next - first) / BLOCK_ROWS;
      count = Math.min(until - next, BLOCK_ROWS - row);
      if (number != block) {
        block = number;
        rows = 0;
        bit = WIDTH_BITS + ORDER_BITS;
        lastCode = -1;
        lastNamed = -1;
      }
      if (rows < row + count) {
        unpack(FileSensors.listed(file, sensors.blocksAt(), number), row + count);
      }
      System.arraycopy(codes, row, into, at + next - from, count);
    }
  }

  private void unpack(long address, int untilRow) {
    if (codes.length < untilRow) {
      codes = Arrays.copyOf(codes, Math.max(untilRow, 2 * codes.length));
    }
    int[] found = codes;
    int width = Memory.getInt(address) & ~(-1 << WIDTH_BITS);
    int order = (Memory.getInt(address) >> WIDTH_BITS) & ~(-1 << ORDER_BITS);
    int at = bit;
    int code = lastCode;
    int named = lastNamed;
    for (int row = rows; row < untilRow; ) {
      long next = Memory.getLong(address + (at >> 3)) >>> (at & 7);
      if (order == 0 && (next & 3) == 3) {
        // A run of rows that name the next row is a run of ones.
        int run = Math.min(untilRow - row, Long.numberOfTrailingZeros(~next) / 2);
        for (int i = 0; i < run; i++) {
          found[row++] = found[++named];
        }
        at += 2 * run;
      } else if ((next & 1) != 0) {
        int zeros = Long.numberOfTrailingZeros(next >>> 1);
        int top = 1 << (zeros + order);
        int distance = (((int) (next >>> (zeros + 2)) & (top - 1)) | top) - (1 << order);
        named += 1 + ((distance >>> 1) ^ -(distance & 1));
        found[row++] = found[named];
        at += 2 + 2 * zeros + order;
      } else {
        int follows = -((int) (next >> 1) & 1);
        code = ((code + 1) & follows) | ((int) (next >>> 2) & ~(-1 << width) & ~follows);
        found[row++] = code;
        at += 2 + (width & ~follows);
      }
    }
    rows = untilRow;
    bit = at;
    lastCode = code;
    lastNamed = named;
  }
}
