package io.gridfold.intake.log;

import static io.gridfold.intake.log.LogFormat.PART_HEADER_BYTES;

import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import io.gridfold.env.FileRange;
import io.gridfold.env.Stored;
import io.gridfold.intake.Chunk;
import io.gridfold.intake.log.LogFormat.Header;
import io.gridfold.ledger.cut.Chain;
import io.gridfold.ledger.map.ChunkKey;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Writes and reads the buffer's files, in a {@link LogFormat}. Every method blocks on the disk. */
public final class LogFile {
  static final String FOLDER = "intake";

  /** The stream of the record that gives a file's {@link #origin}. Its index is the cut. */
  static final int ORIGIN_STREAM = -1;

  /** Where a chunk's record is. */
  public record Place(ChunkKey key, String path, LogFormat format, long offset, int length) {
    long end() {
      return offset + format.headerBytes + length;
    }
  }

  private final long number;
  private final String path;
  private final Disk.Editor editor;

  /** The length of the used file that this one is written over, or 0. */
  private final long usedBytes;

  private long size;
  private Chain.@Nullable Link origin;
  private Chain.@Nullable Link marked;

  /** Starts a file, over a spare of a lower number if given. Its name is durable on return. */
  public LogFile(Disk disk, long number, @Nullable String spare) {
    this.number = number;
    path = String.format(Locale.ROOT, "%s/%016d.log", FOLDER, number);
    if (spare == null || !takeOver(disk, spare, path)) {
      disk.create(path).close();
    }
    disk.syncFolder(FOLDER);
    usedBytes = disk.size(path);
    editor = disk.edit(path);
  }

  private static boolean takeOver(Disk disk, String spare, String path) {
    try {
      disk.rename(spare, path);
      return true;
    } catch (DamagedFileException deleted) {
      return false;
    }
  }

  public static long number(String path) {
    return Long.parseLong(path.substring(FOLDER.length() + 1, path.indexOf('.')));
  }

  /** The paths of a node's files, oldest first. */
  public static List<String> list(Disk disk) {
    return disk.list(FOLDER).stream()
        .filter(name -> name.matches("\\d{16}\\.log"))
        .map(name -> FOLDER + "/" + name)
        .toList();
  }

  public String path() {
    return path;
  }

  /** Has the first write name an entry of the ledger. */
  void beginWith(Chain.Link entry) {
    origin = entry;
  }

  /** Has every end mark name the first entry that is given, so that either end tells the fork. */
  void endWith(Chain.Link entry) {
    marked = marked == null ? entry : marked;
  }

  /**
   * The newest entry that was known when a file was begun. Null if that record is damaged, or the
   * file is from before the upgrade to 0.5.1.
   */
  static Chain.@Nullable Link origin(Disk disk, String path) {
    LogFormat format = LogFormat.REUSABLE;
    try {
      byte[] bytes = disk.read(path, LogFormat.START_BYTES, format.headerBytes);
      return format.header(bytes, 0, number(path)) instanceof Header header
              && header.key().stream() == ORIGIN_STREAM
              && read(
                      disk,
                      new Place(header.key(), path, format, LogFormat.START_BYTES, header.length()))
                  instanceof Chunk body
          ? linkOf(header.key().index(), ByteBuffer.wrap(body.parts().getFirst().rows()))
          : null;
    } catch (DamagedFileException _) {
      return null;
    }
  }

  private static Chain.Link linkOf(long cut, ByteBuffer body) {
    return new Chain.Link(cut, body.getLong(), body.getLong());
  }

  /** Where the records end. */
  long size() {
    return size;
  }

  /** Writes the chunks over the end mark, and a new mark after them, and syncs. */
  public List<Place> append(Map<ChunkKey, Chunk> chunks) {
    var places = new ArrayList<Place>();
    var pieces = new ArrayList<byte[]>();
    long end = Math.max(size, LogFormat.START_BYTES);
    if (size == 0) {
      pieces.add(ByteBuffer.allocate(Long.BYTES).putLong(LogFormat.REUSABLE.start).array());
      if (origin instanceof Chain.Link(long cut, long hash, long writer)) {
        var part =
            new Chunk.Part(
                0, ByteBuffer.allocate(2 * Long.BYTES).putLong(hash).putLong(writer).array());
        end += LogFormat.REUSABLE.headerBytes;
        end += addRecord(new ChunkKey(ORIGIN_STREAM, cut), new Chunk(List.of(part)), pieces);
      }
    }
    for (var chunk : chunks.entrySet()) {
      int length = addRecord(chunk.getKey(), chunk.getValue(), pieces);
      places.add(new Place(chunk.getKey(), path, LogFormat.REUSABLE, end, length));
      end = places.getLast().end();
    }
    pieces.add(Header.endMark(number, marked).encode());

    // To change a part of a page that has left its cache, the kernel would first read it.
    long marked = end + LogFormat.REUSABLE.headerBytes;
    pieces.add(
        new byte[Math.clamp(usedBytes - marked, 0, Math.floorMod(-marked, Disk.PAGE_BYTES))]);

    editor.write(size, pieces);
    editor.sync();
    size = end;
    return places;
  }

  public void close() {
    editor.close();
  }

  /** Returns the length of the body. The rows are not copied. */
  private int addRecord(ChunkKey key, Chunk chunk, List<byte[]> pieces) {
    var body = new ArrayList<byte[]>(2 * chunk.parts().size());
    for (Chunk.Part part : chunk.parts()) {
      body.add(
          ByteBuffer.allocate(PART_HEADER_BYTES)
              .putInt(part.dataset())
              .putInt(part.rows().length)
              .array());
      body.add(part.rows());
    }
    var crc = new CRC32C();
    body.forEach(crc::update);
    int length = chunk.bytes() + PART_HEADER_BYTES * chunk.parts().size();
    pieces.add(new Header(length, key, (int) crc.getValue(), number).encode());
    pieces.addAll(body);
    return length;
  }

  static boolean isWhole(Disk disk, Place place) {
    return checkedBody(disk, place) != null;
  }

  /** The chunk, or null if it is damaged or gone. */
  public static @Nullable Chunk read(Disk disk, Place place) {
    try {
      if (!(checkedBody(disk, place) instanceof FileRange body)) {
        return null;
      }
      return switch (place.format) {
        case APPENDED -> Stored.decode(body, Chunk.class);
        case REUSABLE -> {
          Chunk chunk = readParts(body, place.length);
          // A file loses its name before it is written over, and then this throws.
          var _ = disk.size(place.path);
          yield chunk;
        }
      };
    } catch (DamagedFileException _) {
      return null;
    }
  }

  private static @Nullable Chunk readParts(FileRange body, int length) {
    var parts = new ArrayList<Chunk.Part>();
    int left = length;
    while (left >= PART_HEADER_BYTES) {
      int dataset = body.readInt();
      int bytes = body.readInt();
      left -= PART_HEADER_BYTES;
      if (bytes < 0 || bytes > left) {
        return null;
      }
      parts.add(new Chunk.Part(dataset, new byte[bytes]));
      body.readFully(parts.getLast().rows());
      left -= bytes;
    }
    return new Chunk(parts);
  }

  /** The body's bytes, which are read in steps, if the record is whole. */
  private static @Nullable FileRange checkedBody(Disk disk, Place place) {
    try {
      var record = new FileRange(disk, place.path, place.offset, place.end());
      byte[] bytes = new byte[place.format.headerBytes];
      var crc = new CRC32C();
      record.readFully(bytes);
      record.readInto(crc, place.length);

      long number = number(place.path);
      boolean whole =
          new Header(place.length, place.key, (int) crc.getValue(), number)
              .equals(place.format.header(bytes, 0, number));
      return whole ? record.range(place.offset + bytes.length, place.end()) : null;
    } catch (DamagedFileException _) {
      return null;
    }
  }
}
