package io.gridfold.env;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A small file in a node's folder that is read and replaced whole: a CRC-32C in eight bytes, then
 * the body. Both methods block on the disk.
 */
public final class CheckedFile {
  private CheckedFile() {}

  /** The body, or null if there is no such file. Throws {@link DamagedFileException}. */
  public static byte @Nullable [] read(Disk disk, String path) {
    int slash = path.lastIndexOf('/');
    if (!disk.list(path.substring(0, Math.max(0, slash))).contains(path.substring(slash + 1))) {
      return null;
    }
    byte[] file = disk.read(path, 0, (int) disk.size(path));
    byte[] body = Arrays.copyOfRange(file, Math.min(Long.BYTES, file.length), file.length);
    if (body.length == 0 || ByteBuffer.wrap(file).getLong() != checksum(body)) {
      throw new DamagedFileException(path, "it fails its checksum");
    }
    return body;
  }

  /** Says whether there was room, and nobody deleted its draft. */
  public static boolean write(Disk disk, String path, byte[] body) {
    var file = ByteBuffer.allocate(Long.BYTES + body.length).putLong(checksum(body)).put(body);
    try {
      AtomicFile.write(disk, path, file.array());
      return true;
    } catch (DiskFullException | DamagedFileException _) {
      return false;
    }
  }

  private static long checksum(byte[] bytes) {
    return Integer.toUnsignedLong(Checksums.crc32c(bytes));
  }
}
