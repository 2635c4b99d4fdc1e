package io.gridfold.env;

import java.util.zip.CRC32C;

/**
 * Compares a file with the length and CRC32C of what was written, a part at a time. One thread uses
 * it at a time.
 */
public final class FileCheck {
  private static final int STEP_BYTES = 256 << 10;

  private final Disk disk;
  private final String path;
  private final long bytes;
  private final int crc32c;
  private final CRC32C crc = new CRC32C();
  private long checkedBytes;

  /** It checks the first so many bytes, so the file may grow meanwhile. */
  public FileCheck(Disk disk, String path, long bytes, int crc32c) {
    this.disk = disk;
    this.path = path;
    this.bytes = bytes;
    this.crc32c = crc32c;
  }

  /** Throws {@link DamagedFileException} unless the file is there and has this length. */
  public static void requireSize(Disk disk, String path, long bytes) {
    long size = disk.size(path);
    if (size != bytes) {
      throw new DamagedFileException(path, "it has " + size + " bytes, not " + bytes);
    }
  }

  public boolean done() {
    return checkedBytes == bytes;
  }

  /** Reads up to this many more bytes, and returns how many it read. */
  public long advance(long mostBytes) {
    long count = Math.min(mostBytes, bytes - checkedBytes);
    for (long until = checkedBytes + count; checkedBytes < until; ) {
      int length = (int) Math.min(STEP_BYTES, until - checkedBytes);
      crc.update(disk.read(path, checkedBytes, length));
      checkedBytes += length;
    }
    if (done() && (int) crc.getValue() != crc32c) {
      throw new DamagedFileException(path, "it fails its checksum");
    }
    return count;
  }
}
