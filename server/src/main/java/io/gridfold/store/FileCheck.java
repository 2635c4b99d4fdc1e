package io.gridfold.store;

import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import java.util.zip.CRC32C;

/** Compares a segment's file with the manifest, a part at a time. One thread uses it at a time. */
final class FileCheck {
  private final Disk disk;
  private final String path;
  private final Manifest.Entry file;
  private final CRC32C crc = new CRC32C();
  private long checkedBytes;

  FileCheck(Disk disk, String path, Manifest.Entry file) {
    this.disk = disk;
    this.path = path;
    this.file = file;
  }

  Manifest.Entry file() {
    return file;
  }

  boolean done() {
    return checkedBytes == file.bytes();
  }

  /** Reads up to this many more bytes, and returns how many it read. */
  long advance(long mostBytes) {
    long size = disk.size(path);
    if (size != file.bytes()) {
      throw new DamagedFileException(path, "it has " + size + " bytes, not " + file.bytes());
    }
    long bytes = Math.min(mostBytes, size - checkedBytes);
    for (long until = checkedBytes + bytes; checkedBytes < until; ) {
      int length = (int) Math.min(Folder.CHUNK_BYTES, until - checkedBytes);
      crc.update(disk.read(path, checkedBytes, length));
      checkedBytes += length;
    }
    if (done() && (int) crc.getValue() != file.crc32c()) {
      throw new DamagedFileException(path, "it fails its checksum");
    }
    return bytes;
  }
}
