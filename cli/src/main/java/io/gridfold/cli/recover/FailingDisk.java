package io.gridfold.cli.recover;

import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.FileSystemException;
import java.util.Arrays;
import java.util.List;

/**
 * A folder that may be the last copy of its data, on a disk that may be failing. It cannot be
 * changed. A page that cannot be read comes back as bytes that pass no checksum, so it costs only
 * the blocks that lie in it.
 */
record FailingDisk(Disk disk) implements Disk {
  @Override
  public byte[] read(String path, long offset, int length) {
    try {
      return disk.read(path, offset, length);
    } catch (UncheckedIOException failure) {
      // A file that cannot be opened, for want of permission perhaps, is the operator's to mend.
      if (failure.getCause() instanceof FileSystemException) {
        throw failure;
      }
      return readByPages(path, offset, length);
    } catch (DamagedFileException damage) {
      if (damage.getCause() == null) {
        throw damage;
      }
      return readByPages(path, offset, length);
    }
  }

  private byte[] readByPages(String path, long offset, int length) {
    byte[] bytes = new byte[length];
    for (int at = 0, count; at < length; at += count) {
      count = (int) Math.min(length - at, PAGE_BYTES - (offset + at) % PAGE_BYTES);
      try {
        System.arraycopy(disk.read(path, offset + at, count), 0, bytes, at, count);
      } catch (UncheckedIOException | DamagedFileException _) {
        Arrays.fill(bytes, at, at + count, (byte) -1);
      }
    }
    return bytes;
  }

  @Override
  public long size(String path) {
    return disk.size(path);
  }

  @Override
  public List<String> list(String folder) {
    return disk.list(folder);
  }

  @Override
  public long freeBytes() {
    return 0;
  }

  @Override
  public MemorySegment map(String path) {
    throw refused("map", path);
  }

  @Override
  public Editor edit(String path) {
    throw refused("write", path);
  }

  @Override
  public Output create(String path) {
    throw refused("write", path);
  }

  @Override
  public boolean isFolder(String path) {
    return disk.isFolder(path);
  }

  @Override
  public void rename(String from, String to) {
    throw refused("rename", from);
  }

  @Override
  public void delete(String path) {
    throw refused("delete", path);
  }

  @Override
  public void persist(String path) {
    throw refused("write", path);
  }

  @Override
  public void syncFolder(String folder) {
    throw refused("sync", folder);
  }

  private static UnsupportedOperationException refused(String verb, String path) {
    return new UnsupportedOperationException("recovery must not " + verb + " " + path);
  }
}
