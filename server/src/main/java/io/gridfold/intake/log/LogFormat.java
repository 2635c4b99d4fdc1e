package io.gridfold.intake.log;

import io.gridfold.env.Checksums;
import io.gridfold.env.UnusableFolderException;
import io.gridfold.ledger.cut.Chain;
import io.gridfold.ledger.map.ChunkKey;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The formats of the buffer's files: a magic number and a version, then records. A record's header
 * has the length of its body, its stream and index, and the body's CRC32C, and ends with a CRC32C
 * of itself.
 */
enum LogFormat {
  /** Only read. A body is a chunk in CBOR, and the records end where the file does. */
  APPENDED(1, 24),

  /**
   * A file may be written over a used one. So each header also has a generation, which is the
   * number in the file's name, and a header with no body marks the end. A body has each part's
   * dataset, length and rows.
   */
  REUSABLE(2, 32);

  static final int START_BYTES = Long.BYTES;
  static final int PART_HEADER_BYTES = 2 * Integer.BYTES;

  private static final int GENERATION_AT = 20;

  /** A header that has passed its check. */
  record Header(int length, ChunkKey key, int bodyCrc32c, long generation) {
    /** It names an entry in the fields that 0.5.0 leaves at 0, and ignores. */
    static Header endMark(long generation, Chain.@Nullable Link entry) {
      return entry == null
          ? new Header(0, new ChunkKey(0, 0), 0, generation)
          : new Header(
              0,
              new ChunkKey((int) (entry.writer() >> 32), entry.cut()),
              (int) entry.writer(),
              generation);
    }

    /** The writer of the entry that an end mark names. Its cut is the key's index. */
    long markedWriter() {
      return (long) key.stream() << 32 | Integer.toUnsignedLong(bodyCrc32c);
    }

    byte[] encode() {
      var out = ByteBuffer.allocate(REUSABLE.headerBytes);
      out.putInt(length).putInt(key.stream()).putLong(key.index());
      out.putInt(bodyCrc32c).putLong(generation);
      return out.putInt(Checksums.crc32c(out.array(), 0, out.position())).array();
    }
  }

  /**
   * "GFIN", then the version and its complement, so that damage is not taken for another version.
   */
  final long start;

  final int headerBytes;

  LogFormat(int version, int headerBytes) {
    start = startOf(version);
    this.headerBytes = headerBytes;
  }

  private static long startOf(int version) {
    return 0x4746_494EL << 32 | (long) version << 16 | (~version & 0xFFFF);
  }

  /** Null if the file's start is damaged. It refuses a later format. */
  static @Nullable LogFormat of(String path, long start) {
    for (LogFormat format : values()) {
      if (format.start == start) {
        return format;
      }
    }
    int version = (char) (start >> 16);
    if (start == startOf(version)) {
      throw UnusableFolderException.ofLaterRelease(path + " has format version " + version);
    }
    return null;
  }

  /** Null unless a sound header begins there, in the file of this number. */
  @Nullable Header header(byte[] file, int at, long fileNumber) {
    var bytes = ByteBuffer.wrap(file);
    int length = bytes.getInt(at);
    long generation = this == APPENDED ? fileNumber : bytes.getLong(at + GENERATION_AT);
    int checked = headerBytes - Integer.BYTES;
    if (length < (this == APPENDED ? 1 : 0)
        || Long.compareUnsigned(generation, fileNumber) > 0
        || bytes.getInt(at + checked) != Checksums.crc32c(file, at, checked)) {
      return null;
    }
    var key = new ChunkKey(bytes.getInt(at + 4), bytes.getLong(at + 8));
    return new Header(length, key, bytes.getInt(at + 16), generation);
  }
}
