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

  /**
   * The codes whose ids a file holds. A part has those that its bins were the first to name. A
   * joined file has all those of its parts.
   *
   * @param hash as in {@link FileSensors}: a part's {@code hashBefore}, or a joined file's {@code
   *     hashAfter}
   */
  record Ids(boolean ofPart, int firstCode, int endCode, long hash) {}

  private final SlabVersion version;
  private final SlabDirectory directory;
  private final Ids ids;
  private final int salt;
  private final PageWriter out;

  private SlabDraft(SlabVersion version, int firstBin, Ids ids, Consumer<ByteBuffer> file) {
    this.version = version;
    this.ids = ids;
    try (var source = new SlabAccess(version)) {
      directory = SlabDirectory.of(source, firstBin, version.endBin);
    }
    byte[] encoded = directory.encode();
    salt = Checksums.crc32c(encoded) ^ Long.hashCode(version.millis(firstBin));
    out = new PageWriter(file, salt);
    out.put(MemorySegment.ofArray(encoded), 0, encoded.length);
  }

  /** Returns the file's outline. */
  static long[] write(SlabVersion version, int firstBin, Ids ids, Consumer<ByteBuffer> file) {
    try (var _ = version.hold()) {
      return DamagedFileException.whileMapped(
          () -> new SlabDraft(version, firstBin, ids, file).write());
    }
  }

  private long[] write() {
    int rows = Arrays.stream(directory.binRows()).sum();
    FileSensors sensors = new SensorWriter(directory, rows, ids, out).write(version);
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
