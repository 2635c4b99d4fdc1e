package io.gridfold.hot;

import static io.gridfold.hot.Slab.CELL_LEAVES;

import io.gridfold.env.Checksums;
import io.gridfold.env.DamagedFileException;
import io.gridfold.reading.Rows;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Writes a version's bins from one on as a file. One thread uses it, once. */
final class SlabDraft {
  private static final int IDS_A_STEP = 32 * FileSensors.GROUP_IDS;

  /** Which codes a file gives its sensors, and which ids it holds. */
  interface Numbering {
    /** Takes a code as {@link SlabAccess} gives it. */
    int inFile(int code);

    int firstCode();

    /** It is final once all the rows' codes have been asked for. */
    int endCode();

    /** The reverse of {@link #inFile}, for the codes whose ids the file holds. */
    int inSource(int code);

    /** See {@link FileSensors}. */
    long hashBefore();

    /** The same, given a hash of the file up to the end of its ids. */
    long hashAfter(long digest);
  }

  private final SlabVersion version;
  private final SlabDirectory directory;
  private final Numbering numbering;
  private final int salt;
  private final PageWriter out;
  private final SensorBlock block = new SensorBlock();
  private final int[] codes = new int[SensorBlock.ROWS];
  private final LongStream.Builder leaves = LongStream.builder();
  private final LongStream.Builder blocks = LongStream.builder();
  private final LongStream.Builder groups = LongStream.builder();
  private long blockCount;

  private SlabDraft(
      SlabVersion version, int firstBin, Numbering numbering, Consumer<ByteBuffer> file) {
    this.version = version;
    this.numbering = numbering;
    try (var source = new SlabAccess(version)) {
      directory = SlabDirectory.of(source, firstBin, version.endBin);
    }
    byte[] encoded = directory.encode();
    salt = Checksums.crc32c(encoded) ^ Long.hashCode(version.millis(firstBin));
    out = new PageWriter(file, salt);
    out.put(MemorySegment.ofArray(encoded), 0, encoded.length);
  }

  /** Returns the file's outline. */
  static long[] write(
      SlabVersion version, int firstBin, Numbering numbering, Consumer<ByteBuffer> file) {
    try (var _ = version.hold()) {
      return DamagedFileException.whileMapped(
          () -> new SlabDraft(version, firstBin, numbering, file).write());
    }
  }

  private long[] write() {
    FileSensors sensors = writeSensors();
    long rowsAt = out.offset();
    Slab made = directory.layOut(version.stored.kind(), Space.MEMORY, Allocator.inFile(rowsAt));
    SlabCopy.fill(
        version,
        directory,
        made,
        (address, bytes, from, length) -> {
          out.putZeros(address - Space.FILE - out.offset());
          out.put(bytes, from, length);
        });
    out.leave(Long.BYTES * SlabOutline.WORDS);
    long[] outline =
        new SlabOutline(
                made.fromMillis,
                made.binBits,
                made.splits.depth,
                made.code,
                directory.firstBin(),
                directory.endBin(),
                Arrays.stream(directory.binRows()).sum(),
                made.extent(),
                sensors,
                rowsAt,
                out.offset() / Pages.BODY_BYTES + 1,
                salt,
                out.digest())
            .words();
    put(outline);
    out.finish();
    return outline;
  }

  private FileSensors writeSensors() {
    version.sweep(0, directory.tagWidths().length, this::writeCodes);
    long blocksAt = out.offset();
    put(blocks.add(blocksAt).build().toArray());
    long leavesAt = out.offset();
    put(leaves.build().toArray());
    long textAt = out.offset();
    version.sweep(
        0, Math.ceilDiv(numbering.endCode() - numbering.firstCode(), IDS_A_STEP), this::writeIds);
    long idsAt = out.offset();
    put(groups.add(idsAt).build().toArray());
    return new FileSensors(
        leavesAt,
        blocksAt,
        idsAt,
        numbering.firstCode(),
        numbering.endCode(),
        idsAt - textAt,
        numbering.hashBefore(),
        numbering.hashAfter(out.digest()));
  }

  private void writeCodes(SlabAccess source, int cell) {
    List<CellRows> parts =
        CellRows.of(source, cell, directory.firstBin(), directory.endBin(), source::endOfWholeRows);
    for (int i = 0; i < CELL_LEAVES; i++) {
      int leaf = CELL_LEAVES * cell + i;
      int first = directory.fromRanks()[leaf];
      leaves.add(blockCount << Integer.SIZE | first);
      for (CellRows part : parts) {
        for (int rank = part.fromRanks()[i], end; rank < part.untilRanks()[i]; rank = end) {
          end = Math.min(part.untilRanks()[i], first + codes.length);
          source.readCodes(part.firstBin(), leaf, rank, end, codes, rank - first);
          if (end == first + codes.length || end == directory.untilRanks()[leaf]) {
            blocks.add(out.offset());
            blockCount++;
            block.write(codes, end - first, numbering::inFile, out);
            first = end;
          }
        }
      }
    }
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

  private void put(long[] words) {
    out.put(MemorySegment.ofArray(words), 0, (long) Long.BYTES * words.length);
  }
}
