package io.gridfold.cli.data;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * A checksum in an extended attribute, for an export that has too few rows for their order to show
 * an edit. A copy may lose it and a file system may have none, so its absence shows nothing.
 */
final class FileStamp {
  private static final String ATTRIBUTE = "user:gridfold.crc32c";

  /** Above the size of any such export. */
  private static final int MOST_BYTES = 256 << 10;

  private FileStamp() {}

  static void putIfSmall(Path file) {
    try {
      if (Files.size(file) <= MOST_BYTES) {
        Files.setAttribute(file, ATTRIBUTE, checksum(file));
      }
    } catch (IOException | UnsupportedOperationException _) {
      // The next export keeps this one.
    }
  }

  static boolean showsUnchanged(Path file) {
    try {
      return Files.size(file) <= MOST_BYTES
          && Files.getAttribute(file, ATTRIBUTE) instanceof byte[] stamp
          && Arrays.equals(stamp, checksum(file));
    } catch (IOException | UnsupportedOperationException _) {
      return false;
    }
  }

  private static byte[] checksum(Path file) throws IOException {
    var crc = new CRC32C();
    crc.update(Files.readAllBytes(file));
    return ByteBuffer.allocate(Integer.BYTES).putInt((int) crc.getValue()).array();
  }
}
