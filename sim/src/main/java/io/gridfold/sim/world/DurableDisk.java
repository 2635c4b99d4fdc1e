package io.gridfold.sim.world;

import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import io.gridfold.env.DiskFullException;
import java.lang.foreign.MemorySegment;
import java.util.List;

/**
 * The names and bytes of a disk that survive any power loss. Production code can read them, and
 * whatever it would change stays as it is. The world owns it.
 */
final class DurableDisk implements Disk {
  private final Names names;

  DurableDisk(Names names) {
    this.names = names;
  }

  private SimFile existing(String path) {
    SimFile file = names.surviving(path);
    if (file == null) {
      throw new DamagedFileException(path, "its name is not durable");
    }
    return file;
  }

  @Override
  public byte[] read(String path, long offset, int length) {
    if (offset + length > size(path)) {
      throw new DamagedFileException(path, "it is synced only up to byte " + size(path));
    }
    return existing(path).readSynced((int) offset, length);
  }

  @Override
  public MemorySegment map(String path) {
    return existing(path).map().asSlice(0, size(path));
  }

  @Override
  public long size(String path) {
    return existing(path).syncedLength();
  }

  @Override
  public List<String> list(String folder) {
    return names.listSurviving(folder);
  }

  @Override
  public Editor edit(String path) {
    throw new DiskFullException(path);
  }

  @Override
  public Output create(String path) {
    throw new DiskFullException(path);
  }

  @Override
  public boolean isFolder(String path) {
    return !list(path).isEmpty();
  }

  @Override
  public void rename(String from, String to) {}

  @Override
  public void delete(String path) {}

  @Override
  public void persist(String path) {}

  @Override
  public void syncFolder(String folder) {}

  @Override
  public long freeBytes() {
    return 0;
  }
}
