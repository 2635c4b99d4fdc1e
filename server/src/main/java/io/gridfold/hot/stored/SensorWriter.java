package io.gridfold.hot.stored;

import io.gridfold.cell.SensorIndex;
import io.gridfold.env.Turn;
import io.gridfold.hot.memory.PageWriter;
import io.gridfold.hot.slab.Slab;
import io.gridfold.kernel.Packed;
import io.gridfold.reading.Rows;
import java.lang.foreign.MemorySegment;
import java.util.stream.LongStream;

/** Writes a file's {@link FileSensors}. The thread that makes it uses it, once. */
final class SensorWriter {
  private static final int IDS_A_STEP = 32 * FileSensors.GROUP_IDS;
  private static final int ROWS_AT_ONCE = 4_096;

  private final SlabDirectory directory;
  private final SlabDraft.Ids ids;
  private final PageWriter out;
  private final int width;
  private final LongStream.Builder groups = LongStream.builder();

  /** By code. A part has none, since it has only a few rows of each sensor. */
  private final long[] zones;

  private int[] hashes = {};
  private final byte[] text = new byte[(1 + Rows.MAX_SENSOR_BYTES) * IDS_A_STEP];

  /** The codes that wait to be packed, and the words that they then fill. */
  private final int[] codes = new int[ROWS_AT_ONCE];

  private final long[] words = new long[ROWS_AT_ONCE / 2 + 1];
  private int size;

  SensorWriter(SlabDirectory directory, int rows, SlabDraft.Ids ids, PageWriter out) {
    this.directory = directory;
    this.ids = ids;
    this.out = out;
    int most = ids.endCode();
    width = Packed.width(Packed.bitsOf(Math.max(1, most - 1)));
    zones = new long[!ids.ofPart() && SensorIndex.areZonesWorthIt(rows, most) ? most : 0];
  }

  /** A zone is a 64th of the leaves. */
  static int zoneOf(int leaf, int depth) {
    return leaf >> (depth - Integer.numberOfTrailingZeros(SensorIndex.ZONES));
  }

  FileSensors write(SlabVersion version) {
    long codesAt = Packed.column(out.offset(), width);
    version.sweep(0, directory.splits().leaves() / Slab.CELL_LEAVES, this::writeCell);
    pack();
    long textAt = out.offset();
    hashes = new int[ids.endCode() - ids.firstCode()];
    version.sweep(0, Math.ceilDiv(hashes.length, IDS_A_STEP), this::writeIds);
    long idsAt = out.offset();
    out.put(groups.add(idsAt).build().toArray());
    long hashAfter = ids.ofPart() ? 31 * ids.hash() + out.digest() : ids.hash();
    long indexAt = out.offset();
    out.put(SensorIndex.of(hashes));
    out.put(zones);
    return new FileSensors(
        codesAt,
        indexAt,
        idsAt,
        ids.firstCode(),
        ids.endCode(),
        idsAt - textAt,
        ids.ofPart() ? ids.hash() : 0,
        hashAfter);
  }

  private void writeCell(SlabAccess source, int cell) {
    for (int leaf = Slab.CELL_LEAVES * cell; leaf < Slab.CELL_LEAVES * (cell + 1); leaf++) {
      long zone = 1L << zoneOf(leaf, directory.splits().depth);
      int until = directory.untilRanks()[leaf];
      for (int rank = directory.fromRanks()[leaf], count; rank < until; rank += count) {
        count = Math.min(until - rank, ROWS_AT_ONCE - size);
        source.readCodes(directory.firstBin(), leaf, rank, rank + count, codes, size);
        for (int i = size; i < size + count && zones.length > 0; i++) {
          zones[codes[i]] |= zone;
        }
        size += count;
        if (size == ROWS_AT_ONCE) {
          pack();
        }
      }
    }
  }

  private void pack() {
    long word = 0;
    int at = 0;
    for (int i = 0; i < size; i++) {
      long code = codes[i];
      int end = at + width;
      word |= code << at;
      words[at >> 6] = word;
      word = (word & ((end >> 6) - (at >> 6) - 1)) | (code >>> 1 >>> ~at);
      at = end;
    }
    words[at >> 6] = word;
    out.put(MemorySegment.ofArray(words), 0, Math.ceilDiv(at, Byte.SIZE));
    size = 0;
    Turn.giveWay();
  }

  private void writeIds(SlabAccess source, int step) {
    int first = IDS_A_STEP * step;
    int end = Math.min(hashes.length, first + IDS_A_STEP);
    source.readIds(ids.firstCode() + first, ids.firstCode() + end, text, hashes, first);
    int length = 0;
    for (int id = first; id < end; id++) {
      if (id % FileSensors.GROUP_IDS == 0) {
        groups.add(out.offset() + length);
      }
      length += 1 + text[length];
    }
    out.put(MemorySegment.ofArray(text), 0, length);
  }
}
