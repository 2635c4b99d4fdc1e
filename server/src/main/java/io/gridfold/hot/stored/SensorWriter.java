package io.gridfold.hot.stored;

import static io.gridfold.hot.stored.SensorReader.BLOCK_ROWS;
import static io.gridfold.hot.stored.SensorReader.ORDER_BITS;
import static io.gridfold.hot.stored.SensorReader.WAYPOINT_ROWS;
import static io.gridfold.hot.stored.SensorReader.WIDTH_BITS;
import static io.gridfold.kernel.Packed.bitsOf;

import io.gridfold.env.Turn;
import io.gridfold.hot.memory.PageWriter;
import io.gridfold.reading.Rows;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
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

  /** The state after each row that has a waypoint behind it, but for the bit. */
  private final int[] lastNamed;

  private final int[] lastCodes;

  /**
   * The last row of some code with each hash. A code that has lost its slot only takes more bits.
   */
  private final char[] lastRows;

  /** Strings of bits, each followed by a byte with its length, and the whole block. */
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
    lastNamed = new int[Math.ceilDiv(codes.length, WAYPOINT_ROWS)];
    lastCodes = new int[lastNamed.length];
    strings = new long[codes.length];
    words = new long[1 + lastNamed.length + strings.length];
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
        true,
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
    blocks.add(out.offset());
    blockCount++;
    if (numbering instanceof PartNumbering.OfPart part) {
      writePlain(rows, part);
    } else {
      writeDistances(rows);
    }
    Turn.giveWay();
  }

  private void writePlain(int rows, PartNumbering.OfPart part) {
    int width = bitsOf(part.renumber(codes, rows));
    for (int row = 0; row < rows; row++) {
      strings[row] = string(codes[row], width);
    }
    words[0] = (long) SensorReader.PLAIN_ORDER << WIDTH_BITS | width;
    words[1] = 0;
    int bits = putStrings(0, rows, Long.SIZE);
    out.put(MemorySegment.ofArray(words), 0, Math.ceilDiv(bits, Byte.SIZE));
  }

  private void writeDistances(int rows) {
    int count = findDistances(rows);
    int order = bestOrder(rows, count);
    for (int row = 0; row < rows; row++) {
      int number = distances[row] + (1 << order);
      int low = bitsOf(number) - 1;
      int zeros = low - order;
      strings[row] =
          string(((long) (number ^ 1 << low) << 1 | 1) << (zeros + 1) | 1, 2 + zeros + low);
    }
    int width = giveCodes(count);
    putBlock(rows, order, width);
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
      lastNamed[row / WAYPOINT_ROWS] = named;
    }
    return count;
  }

  /** Makes the strings of the rows that have no distance, and returns the width of their codes. */
  private int giveCodes(int count) {
    int union = 0;
    for (int i = 0; i < count; i++) {
      union |= codes[firsts[i]];
    }
    int width = bitsOf(union);
    Arrays.fill(lastCodes, -1);
    for (int i = 0, last = -1; i < count; last = codes[firsts[i++]]) {
      long code = codes[firsts[i]];
      strings[firsts[i]] = code == last + 1 ? string(2, 2) : string(code << 2, 2 + width);
      lastCodes[firsts[i] / WAYPOINT_ROWS] = (int) code;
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

  private void putBlock(int rows, int order, int width) {
    int waypoints = (rows - 1) / WAYPOINT_ROWS;
    words[0] = ((long) waypoints << ORDER_BITS | order) << WIDTH_BITS | width;
    int at = Long.SIZE * (1 + waypoints);
    words[at >> 6] = 0;
    for (int i = 0, code = -1; i <= waypoints; i++) {
      if (i > 0) {
        code = lastCodes[i - 1] < 0 ? code : lastCodes[i - 1];
        words[i] = SensorReader.waypoint(at, lastNamed[i - 1], code);
      }
      at = putStrings(WAYPOINT_ROWS * i, Math.min(rows, WAYPOINT_ROWS * (i + 1)), at);
    }
    out.put(MemorySegment.ofArray(words), 0, Math.ceilDiv(at, Byte.SIZE));
  }

  /** Puts them end to end from a bit on, and returns the bit after them. */
  private int putStrings(int from, int until, int firstBit) {
    int at = firstBit;
    long word = words[at >> 6];
    for (int i = from; i < until; i++) {
      long next = strings[i] >>> Byte.SIZE;
      int end = at + (byte) strings[i];
      word |= next << at;
      words[at >> 6] = word;
      word = (word & ((end >> 6) - (at >> 6) - 1)) | (next >>> 1 >>> ~at);
      at = end;
    }
    words[at >> 6] = word;
    return at;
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
