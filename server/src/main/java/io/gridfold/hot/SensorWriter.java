package io.gridfold.hot;

import static io.gridfold.hot.SensorReader.BLOCK_ROWS;
import static io.gridfold.hot.SensorReader.ORDER_BITS;
import static io.gridfold.hot.SensorReader.WIDTH_BITS;
import static io.gridfold.kernel.Packed.bitsOf;

import io.gridfold.env.Turn;
import io.gridfold.reading.Rows;
import java.lang.foreign.MemorySegment;
import java.util.stream.LongStream;

/** Writes a file's {@link FileSensors}. The thread that makes it uses it, once. */
final class SensorWriter {

  private static final int IDS_A_STEP = 32 * FileSensors.GROUP_IDS;
  private static final int MOST_ORDER = 14;
  private static final int SLOTS_A_ROW = 8;
  private static final int SAMPLED_ONE_IN = 4;

  private final SlabDraft.Numbering numbering;
  private final PageWriter out;
  private final LongStream.Builder cells = LongStream.builder();
  private final LongStream.Builder blocks = LongStream.builder();

  private final LongStream.Builder groups = LongStream.builder();
  private long blockCount;

  /** The block in hand: its rows' codes, their zigzagged distances, and the rows that have none. */
  private final int[] codes;

  private final int[] distances;
  private final int[] firsts;

  /**
   * The last row of some code with each hash. A code that has lost its slot only takes more bits.
   */
  private final char[] lastRows;

  /** Strings of bits, each followed by a byte with its length, and the same end to end. */
  private final long[] strings;

  private final long[] words;

  /** The file has so many rows. */
  SensorWriter(int rows, SlabDraft.Numbering numbering, PageWriter out) {
    this.numbering = numbering;
    this.out = out;
    codes = new int[Math.clamp(rows, 1, BLOCK_ROWS)];
    distances = new int[codes.length];
    firsts = new int[codes.length];
    lastRows = new char[SLOTS_A_ROW * Integer.highestOneBit(codes.length)];
    strings = new long[1 + codes.length];
    words = new long[strings.length];
  }

  /** Writes those of a version's bins from one on. */
  FileSensors write(SlabVersion version, int firstBin, int cellCount) {
    version.sweep(
        0, cellCount, (source, cell) -> writeCell(source, cell, firstBin, version.endBin));
    long blocksAt = put(blocks.add(out.offset()));
    long cellsAt = put(cells);
    long textAt = out.offset();
    version.sweep(
        0, Math.ceilDiv(numbering.endCode() - numbering.firstCode(), IDS_A_STEP), this::writeIds);
    long idsAt = put(groups.add(out.offset()));
    return new FileSensors(
        cellsAt,
        blocksAt,
        idsAt,
        numbering.firstCode(),
        numbering.endCode(),
        idsAt - textAt,
        numbering.hashBefore(),
        numbering.hashAfter(out.digest()));
  }

  private long put(LongStream.Builder some) {
    long offset = out.offset();
    out.put(some.build().toArray());
    return offset;
  }

  private void writeCell(SlabAccess source, int cell, int firstBin, int endBin) {
    int row = source.view(firstBin).slab().bins.rowsOfCell(firstBin, cell);
    cells.add(blockCount << Integer.SIZE | row);
    int size = 0;
    for (int bin = firstBin, end; bin < endBin; bin = end) {
      end = source.endOfWholeRows(bin);
      for (int until = source.view(bin).slab().bins.rowsOfCell(end, cell); row < until; ) {
        int count = Math.min(until - row, BLOCK_ROWS - size);
        source.readCodes(bin, cell, row, row + count, codes, size);
        row += count;
        size += count;
        if (size == BLOCK_ROWS) {
          writeBlock(size);
          size = 0;
        }
      }
    }
    if (size > 0) {
      writeBlock(size);
    }
  }

  private void writeBlock(int rows) {
    int count = findDistances(rows);
    int order = bestOrder(rows, count);
    for (int row = 0; row < rows; row++) {
      int number = distances[row] + (1 << order);
      int low = bitsOf(number) - 1;
      int zeros = low - order;
      strings[1 + row] =
          string(((long) (number ^ 1 << low) << 1 | 1) << (zeros + 1) | 1, 2 + zeros + low);
    }
    strings[0] = string(order << WIDTH_BITS | giveCodes(count), WIDTH_BITS + ORDER_BITS);
    blocks.add(out.offset());
    blockCount++;
    putStrings(1 + rows);
    Turn.giveWay();
  }

  /** Returns how many rows have none. It has no branch, since many would be mispredicted. */
  private int findDistances(int rows) {
    int shift = Integer.numberOfLeadingZeros(lastRows.length) + 1;
    int count = 0;
    for (int row = 0, named = -1; row < rows; row++) {
      int slot = (codes[row] * 0x9E3779B1) >>> shift;
      int earlier = lastRows[slot];
      lastRows[slot] = (char) row;
      int found = ((earlier - row) >> 31) & areEqual(codes[earlier], codes[row]);
      int distance = (earlier - named - 1) & found;
      named += distance - found;
      distances[row] = (distance << 1) ^ (distance >> 31);
      firsts[count] = row;
      count += 1 + found;
    }
    return count;
  }

  /** Makes the strings of the rows that have no distance, and returns the width of their codes. */
  private int giveCodes(int count) {
    int union = 0;
    for (int i = 0; i < count; i++) {
      codes[firsts[i]] = numbering.inFile(codes[firsts[i]]);
      union |= codes[firsts[i]];
    }
    int width = bitsOf(union);
    for (int i = 0, last = -1; i < count; last = codes[firsts[i++]]) {
      long code = codes[firsts[i]];
      strings[1 + firsts[i]] = code == last + 1 ? string(2, 2) : string(code << 2, 2 + width);
    }
    return width;
  }

  private int bestOrder(int rows, int without) {
    int[] byBits = new int[1 << ORDER_BITS];
    for (int row = 0; row < rows; row += SAMPLED_ONE_IN) {
      byBits[bitsOf(distances[row])]++;
    }
    byBits[0] = Math.max(0, byBits[0] - without / SAMPLED_ONE_IN);
    int best = 0;
    for (int order = 0, least = Integer.MAX_VALUE; order <= MOST_ORDER; order++) {
      int cost = 0;
      for (int bits = 0; bits < byBits.length; bits++) {
        cost += byBits[bits] * (order + 1 + 2 * Math.max(0, bits - order));
      }
      if (cost < least) {
        least = cost;
        best = order;
      }
    }
    return best;
  }

  private void putStrings(int count) {
    long word = 0;
    int at = 0;
    for (int i = 0; i < count; i++) {
      long next = strings[i] >>> Byte.SIZE;
      int end = at + (byte) strings[i];
      word |= next << at;
      words[at >> 6] = word;
      word = (word & ((end >> 6) - (at >> 6) - 1)) | (next >>> 1 >>> ~at);
      at = end;
    }
    words[at >> 6] = word;
    out.put(MemorySegment.ofArray(words), 0, Math.ceilDiv(at, Byte.SIZE));
  }

  private void writeIds(SlabAccess source, int step) {
    int first = numbering.firstCode() + IDS_A_STEP * step;
    int end = Math.min(numbering.endCode(), first + IDS_A_STEP);
    byte[] text = new byte[(1 + Rows.MAX_SENSOR_BYTES) * (end - first)];
    int size = 0;
    for (int code = first; code < end; code++) {
      if ((code - first) % FileSensors.GROUP_IDS == 0) {
        groups.add(out.offset() + size);
      }
      text[size] = (byte) source.readId(numbering.inSource(code), text, size + 1);
      size += 1 + text[size];
    }
    out.put(MemorySegment.ofArray(text), 0, size);
  }

  private static long string(long bits, int length) {
    return bits << Byte.SIZE | length;
  }

  /** -1 if so, and else 0. */
  private static int areEqual(int a, int b) {
    return ~((a ^ b) | -(a ^ b)) >> 31;
  }
}
