package io.gridfold.env;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A small file in a node's folder that is read and replaced whole: a CRC-32C in eight bytes, then
 * the body. Every method blocks on the disk.
 */
public final class CheckedFile {
  private CheckedFile() {}

  /** The body, or null if there is no such file. Throws {@link DamagedFileException}. */
  public static byte @Nullable [] read(Disk disk, String path) {
    return exists(disk, path) ? readExisting(disk, path) : null;
  }

  /** The body. Throws {@link DamagedFileException}, also if there is no such file. */
  public static byte[] readExisting(Disk disk, String path) {
    byte[] file = disk.read(path, 0, (int) disk.size(path));
    byte[] body = Arrays.copyOfRange(file, Math.min(Long.BYTES, file.length), file.length);
    if (body.length == 0 || ByteBuffer.wrap(file).getLong() != checksum(body)) {
      throw new DamagedFileException(path, "it fails its checksum");
    }
    return body;
  }

  /** Says whether there was room, and nobody deleted its draft. */
  public static boolean write(Disk disk, String path, byte[] body) {
    return write(body, file -> AtomicFile.write(disk, path, file));
  }

  /**
   * The same with no new room, however often it is called. It writes over the {@link
   * AtomicFile#ROOM} beside the file, and then over the file, so a power loss tears only one of the
   * two.
   */
  public static boolean writeInRoom(Disk disk, String path, byte[] body) {
    String room = path + AtomicFile.ROOM;
    return exists(disk, room)
        && write(
            body,
            file -> {
              overwrite(disk, room, file);
              if (exists(disk, path)) {
                try {
                  overwrite(disk, path, file);
                  return;
                } catch (DiskFullException _) {
                  // The file cannot grow, so the room takes its place.
                }
              }
              disk.rename(room, path);
              disk.syncFolder(path.substring(0, Math.max(0, path.lastIndexOf('/'))));
            });
  }

  private static void overwrite(Disk disk, String path, byte[] bytes) {
    try (Disk.Editor file = disk.edit(path)) {
      file.write(0, List.of(bytes));
      file.truncate(bytes.length);
      file.sync();
    }
  }

  /** Reads a file that {@link #writeInRoom} may have torn. Throws {@link DamagedFileException}. */
  public static byte @Nullable [] readOrItsRoom(Disk disk, String path) {
    String room = path + AtomicFile.ROOM;
    try {
      byte[] body = read(disk, path);
      if (body != null && exists(disk, room) && disk.size(room) == disk.size(path)) {
        // Its writer may have ended before the sync.
        disk.persist(path);
      }
      return body;
    } catch (DamagedFileException | DiskFullException _) {
      return readExisting(disk, room);
    }
  }

  public static boolean exists(Disk disk, String path) {
    int slash = path.lastIndexOf('/');
    return disk.list(path.substring(0, Math.max(0, slash))).contains(path.substring(slash + 1));
  }

  /** Writes with no sync, so a power loss may leave the old file, a damaged one or none. */
  public static boolean writeUnsynced(Disk disk, String path, byte[] body) {
    return write(
        body,
        file -> {
          try (Disk.Output draft = disk.create(path + ".new")) {
            draft.append(ByteBuffer.wrap(file));
          }
          disk.rename(path + ".new", path);
        });
  }

  private static boolean write(byte[] body, Consumer<byte[]> writer) {
    var file = ByteBuffer.allocate(Long.BYTES + body.length).putLong(checksum(body)).put(body);
    try {
      writer.accept(file.array());
      return true;
    } catch (DiskFullException | DamagedFileException _) {
      return false;
    }
  }

  private static long checksum(byte[] bytes) {
    return Integer.toUnsignedLong(Checksums.crc32c(bytes));
  }
}
