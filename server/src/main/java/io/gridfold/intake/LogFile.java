package io.gridfold.intake;

import io.gridfold.env.Checksums;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import io.gridfold.env.FileRange;
import io.gridfold.env.Stored;
import io.gridfold.env.StoredBody;
import io.gridfold.env.UnusableFolderException;
import io.gridfold.ledger.ChunkKey;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The format of the buffer's files: a magic number and a version, then records. A record is its
 * length, stream, index and the CRC32C of its chunk, a CRC32C of those four, and the chunk. Every
 * method blocks on the disk.
 */
public final class LogFile {
  private static final String FOLDER = "intake";

  /**
   * "GFIN", then the version and its complement, so that damage is not taken for another version.
   */
  private static final long MAGIC_AND_VERSION = 0x4746_494E_0001_FFFEL;

  static final int START_BYTES = Long.BYTES;
  static final int HEADER_BYTES = 24;

  /** Records are gathered up to about this size, and then written in one call. */
  private static final int WRITE_BYTES = 512 << 10;

  /** One buffer serves write after write. A large chunk passes through it in steps. */
  private static final class Unwritten extends ByteArrayOutputStream {
    ByteBuffer view() {
      return ByteBuffer.wrap(buf, 0, count);
    }
  }

  /** Where a chunk's record is. */
  public record Place(ChunkKey key, String path, long offset, int length) {
    long end() {
      return offset + HEADER_BYTES + length;
    }
  }

  private final String path;
  private final Disk.Output output;
  private final Unwritten unwritten = new Unwritten();
  private long size;

  /** Starts a file. Its name is durable once this returns. */
  LogFile(Disk disk, long number) {
    path = String.format(Locale.ROOT, "%s/%016d.log", FOLDER, number);
    output = disk.create(path);
    disk.syncFolder(FOLDER);
    unwritten.writeBytes(ByteBuffer.allocate(Long.BYTES).putLong(MAGIC_AND_VERSION).array());
  }

  static long number(String path) {
    return Long.parseLong(path.substring(FOLDER.length() + 1, path.indexOf('.')));
  }

  /** The paths of a node's files, oldest first. */
  public static List<String> list(Disk disk) {
    return disk.list(FOLDER).stream()
        .filter(name -> name.matches("\\d{16}\\.log"))
        .map(name -> FOLDER + "/" + name)
        .toList();
  }

  String path() {
    return path;
  }

  long size() {
    return size;
  }

  /** Appends the chunks and syncs them. */
  List<Place> append(Map<ChunkKey, Chunk> chunks) {
    var places = new ArrayList<Place>();
    chunks.forEach((key, chunk) -> places.add(add(key, chunk)));
    write();
    output.sync();
    return places;
  }

  void close() {
    output.close();
  }

  private Place add(ChunkKey key, Chunk chunk) {
    var body = StoredBody.of(chunk);
    var place = new Place(key, path, size + unwritten.size(), body.length());
    var header = ByteBuffer.allocate(HEADER_BYTES);
    header.putInt(body.length()).putInt(key.stream()).putLong(key.index()).putInt(body.crc32c());
    header.putInt(Checksums.crc32c(header.array(), 0, HEADER_BYTES - 4));
    body.write(
        header.array(),
        bytes -> {
          unwritten.write(bytes.array(), bytes.arrayOffset() + bytes.position(), bytes.remaining());
          if (unwritten.size() >= WRITE_BYTES) {
            write();
          }
        });
    return place;
  }

  private void write() {
    size += unwritten.size();
    output.append(unwritten.view());
    unwritten.reset();
  }

  /** Refuses a file of a later format. A damaged start harms no record, so it passes. */
  static void checkVersion(Disk disk, String path) {
    long start = ByteBuffer.wrap(disk.read(path, 0, START_BYTES)).getLong();
    short version = (short) (start >> 16);
    if (start != MAGIC_AND_VERSION
        && start >> 32 == MAGIC_AND_VERSION >> 32
        && version == (short) ~start) {
      throw UnusableFolderException.ofLaterRelease(path + " has format version " + version);
    }
  }

  static boolean isHeader(byte[] bytes, int at) {
    var header = ByteBuffer.wrap(bytes);
    return header.getInt(at) > 0
        && header.getInt(at + HEADER_BYTES - 4) == Checksums.crc32c(bytes, at, HEADER_BYTES - 4);
  }

  /** Where the record's header says that its chunk is, or null if that header is damaged. */
  static @Nullable Place readHeader(Disk disk, String path, long offset) {
    byte[] bytes = disk.read(path, offset, HEADER_BYTES);
    var header = ByteBuffer.wrap(bytes);
    var key = new ChunkKey(header.getInt(4), header.getLong(8));
    return isHeader(bytes, 0) ? new Place(key, path, offset, header.getInt(0)) : null;
  }

  static boolean isWhole(Disk disk, Place place) {
    return checkedChunk(disk, place) != null;
  }

  /** The chunk, or null if it is damaged or gone. */
  public static @Nullable Chunk read(Disk disk, Place place) {
    try {
      return checkedChunk(disk, place) instanceof FileRange bytes
          ? Stored.decode(bytes, Chunk.class)
          : null;
    } catch (DamagedFileException _) {
      return null;
    }
  }

  /** The chunk's bytes, which are read in steps, if its record is whole. */
  private static @Nullable FileRange checkedChunk(Disk disk, Place place) {
    try {
      var record = new FileRange(disk, place.path, place.offset, place.end());
      byte[] header = new byte[HEADER_BYTES];
      var crc = new CRC32C();
      record.readFully(header);
      record.readInto(crc, place.length);
      boolean whole =
          isHeader(header, 0)
              && ByteBuffer.wrap(header).getInt(HEADER_BYTES - 8) == (int) crc.getValue();
      return whole ? record.range(place.offset + HEADER_BYTES, place.end()) : null;
    } catch (DamagedFileException _) {
      return null;
    }
  }
}
