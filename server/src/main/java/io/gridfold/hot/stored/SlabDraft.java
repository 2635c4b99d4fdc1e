package io.gridfold.hot.stored;

import io.gridfold.env.Checksums;
import io.gridfold.env.DamagedFileException;
import io.gridfold.hot.memory.Allocator;
import io.gridfold.hot.memory.PageWriter;
import io.gridfold.hot.memory.Pages;
import io.gridfold.hot.memory.Space;
import io.gridfold.hot.slab.Slab;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;

/** Writes a version's bins from one on as a file. One thread uses it, once. */
final class SlabDraft {

  /** Which codes a file gives its sensors, and which ids it holds. */
  interface Numbering {
    int firstCode();

    /** It is final once all the rows' codes have been asked for. */
    int endCode();

    /** What that will not pass. */
    int mostCodes();

    /** For a code whose id the file holds, the one that {@link SlabAccess} gives. */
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
    int rows = Arrays.stream(directory.binRows()).sum();
    FileSensors sensors = new SensorWriter(directory, rows, numbering, out).write(version);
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
                SlabOutline.NEWEST_FORMAT,
                made.fromMillis,
                made.binBits,
                made.splits.depth,
                made.code,
                directory.firstBin(),
                directory.endBin(),
                rows,
                made.extent(),
                sensors,
                rowsAt,
                out.offset() / Pages.BODY_BYTES + 1,
                salt,
                out.digest())
            .words();
    out.put(outline);
    out.finish();
    return outline;
  }
}
