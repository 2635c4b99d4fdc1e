package io.gridfold.cli.recover;

import io.gridfold.env.Disk;
import java.lang.foreign.MemorySegment;
import java.util.List;

/**
 * A folder that may be the last copy of its data. Opening a store tidies away files that it has no
 * use for, so here deleting does nothing, and writing fails.
 */
record UntouchedDisk(Disk disk) implements Disk {
  @Override
  public byte[] read(String path, long offset, int length) {
    return disk.read(path, offset, length);
  }

  @Override
  public MemorySegment map(String path) {
    return disk.map(path);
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
  public Output create(String path) {
    throw new UnsupportedOperationException("recovery must not write " + path);
  }

  @Override
  public void rename(String from, String to) {
    throw new UnsupportedOperationException("recovery must not rename " + from);
  }

  @Override
  public void delete(String path) {}

  @Override
  public void syncFolder(String folder) {}
}
