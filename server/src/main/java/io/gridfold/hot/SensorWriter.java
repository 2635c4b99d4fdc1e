package io.gridfold.hot;

import static io.gridfold.hot.SensorBlock.HEAD_BITS;
import static io.gridfold.hot.SensorBlock.LIST_BITS;
import static io.gridfold.hot.SensorBlock.ORDER_BITS;
import static io.gridfold.hot.SensorBlock.ROWS;
import static io.gridfold.hot.SensorBlock.WIDTH_BITS;
import static io.gridfold.hot.Slab.CELL_LEAVES;
import static io.gridfold.kernel.Packed.bitsOf;

import io.gridfold.kernel.Packed;
import io.gridfold.reading.Rows;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Writes what {@link FileSensors} reads. The thread that makes it uses it, once. */
final class SensorWriter {
  /** A cell begins another list once it has more codes than this, so that memory is bounded. */
  private static final int LONG_LIST = 1 << 15;

  private static final int IDS_A_STEP = 32 * FileSensors.GROUP_IDS;
  private static final int ROW_SLOT_BITS = 13;
  private static final int PLACE_SLOT_BITS = 17;
  private static final int SAMPLED_ONE_IN = 4;

  private final SlabDraft.Numbering numbering;
  private final PageWriter out;
  private final LongStream.Builder leaves = LongStream.builder();
  private final LongStream.Builder blocks = LongStream.builder();
  private final LongStream.Builder lists = LongStream.builder();
  private final LongStream.Builder groups = LongStream.builder();
  private long blockCount;
  private int listCount;

  /** The block in hand: its rows' codes, their zigzagged distances, and those that have none. */
  private final int[] codes = new int[ROWS];

  private final int[] distances = new int[ROWS];
  private final int[] firsts = new int[ROWS];

  /** The list in hand. */
  private final int[] list = new int[LONG_LIST + ROWS + 1];

  private int listSize;

  /**
   * For each hash, the last row of some code, and the place of one. They are never cleared, and a
   * code that has lost its slot only takes more bits.
   */
  private final char[] lastRows = new char[1 << ROW_SLOT_BITS];

  private final char[] places = new char[1 << PLACE_SLOT_BITS];

  /** Strings of bits, each followed by a byte with its length, and the same end to end. */
  private final long[] strings = new long[1 + ROWS];

  private final long[] words = new long[ROWS / 2 + 2];

  SensorWriter(SlabDraft.Numbering numbering, PageWriter out) {
    this.numbering = numbering;
    this.out = out;
  }

  FileSensors write(SlabVersion version, SlabDirectory directory) {
    version.sweep(
        0,
        directory.splits().leaves() / CELL_LEAVES,
        (source, cell) -> writeCell(source, directory, cell));
    long blocksAt = put(blocks.add(out.offset()));
    long leavesAt = put(leaves);
    long listsAt = put(lists);
    long textAt = out.offset();
    version.sweep(
        0, Math.ceilDiv(numbering.endCode() - numbering.firstCode(), IDS_A_STEP), this::writeIds);
    long idsAt = put(groups.add(out.offset()));
    return new FileSensors(
        leavesAt,
        blocksAt,
        listsAt,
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

  private void writeCell(SlabAccess source, SlabDirectory directory, int cell) {
    List<CellRows> parts =
        CellRows.of(source, cell, directory.firstBin(), directory.endBin(), source::endOfWholeRows);
    for (int i = 0; i < CELL_LEAVES; i++) {
      int leaf = CELL_LEAVES * cell + i;
      int first = directory.fromRanks()[leaf];
      leaves.add(blockCount << Integer.SIZE | first);
      for (CellRows part : parts) {
        for (int rank = part.fromRanks()[i], end; rank < part.untilRanks()[i]; rank = end) {
          end = Math.min(part.untilRanks()[i], first + ROWS);
          source.readCodes(part.firstBin(), leaf, rank, end, codes, rank - first);
          if (end == first + ROWS || end == directory.untilRanks()[leaf]) {
            writeBlock(end - first);
            first = end;
          }
        }
      }
    }
    writeList();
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
    int width = bitsOf(listSize + count);
    long head =
        (((long) listSize << ORDER_BITS | order) << WIDTH_BITS | width) << LIST_BITS | listCount;
    strings[0] = string(head, HEAD_BITS + width);
    givePlaces(count, width);
    blocks.add(out.offset());
    blockCount++;
    putStrings(1 + rows);
    if (listSize > LONG_LIST) {
      writeList();
    }
  }

  /** Returns how many rows have none. It has no branch, since many would be mispredicted. */
  private int findDistances(int rows) {
    int count = 0;
    for (int row = 0, named = -1; row < rows; row++) {
      int slot = hash(codes[row]) >>> -ROW_SLOT_BITS;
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

  private void givePlaces(int count, int width) {
    int size = listSize;
    for (int i = 0; i < count; i++) {
      int code = codes[firsts[i]];
      int slot = hash(code) >>> -PLACE_SLOT_BITS;
      int place = places[slot];
      int found = ((place - size) >> 31) & areEqual(list[place], code);
      strings[1 + firsts[i]] =
          (string((long) place << 2, 2 + width) & found) | (string(2, 2) & ~found);
      places[slot] = (char) ((place & found) | (size & ~found));
      list[size] = code;
      size += 1 + found;
    }
    listSize = size;
  }

  private int bestOrder(int rows, int without) {
    int[] byBits = new int[1 << ORDER_BITS];
    for (int row = 0; row < rows; row += SAMPLED_ONE_IN) {
      byBits[bitsOf(distances[row])]++;
    }
    byBits[0] = Math.max(0, byBits[0] - without / SAMPLED_ONE_IN);
    int best = 0;
    for (int order = 0, least = Integer.MAX_VALUE; order < bitsOf(ROWS); order++) {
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

  private void writeList() {
    int[] inFile =
        IntStream.range(0, listSize).map(place -> numbering.inFile(list[place])).toArray();
    int least = Arrays.stream(inFile).min().orElse(0);
    int width = bitsOf(Arrays.stream(inFile).max().orElse(0) - least);
    lists.add(Packed.column(out.offset(), width)).add((long) listSize << Integer.SIZE | least);
    for (int first = 0; first < listSize; first += ROWS) {
      int count = Math.min(ROWS, listSize - first);
      for (int i = 0; i < count; i++) {
        strings[i] = string(inFile[first + i] - least, width);
      }
      putStrings(count);
    }
    listCount++;
    listSize = 0;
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

  private static int hash(int code) {
    return code * 0x9E3779B1;
  }

  /** -1 if so, and else 0. */
  private static int areEqual(int a, int b) {
    return ~((a ^ b) | -(a ^ b)) >> 31;
  }
}
