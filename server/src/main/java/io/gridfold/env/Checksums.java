package io.gridfold.env;

import java.util.zip.CRC32C;

/** The CRC-32C of bytes that are all in hand. */
public final class Checksums {
  private Checksums() {}

  public static int crc32c(byte[] bytes) {
    return crc32c(bytes, 0, bytes.length);
  }

  public static int crc32c(byte[] bytes, int offset, int length) {
    var crc = new CRC32C();
    crc.update(bytes, offset, length);
    return (int) crc.getValue();
  }
}
