package io.gridfold.env;

import java.nio.ByteBuffer;

/**
 * Replaces a file so that a power loss leaves all of the old one or all of the new one. The new
 * bytes go to a draft, which {@link #close} deletes unless it was committed. Every method blocks on
 * the disk. One thread uses it at a time.
 */
public final class AtomicFile implements AutoCloseable {
  private final Disk disk;
  private final String path;
  private final String draft;
  private final Disk.Output output;
  private boolean committed;

  /** For a folder that this process has to itself. */
  public AtomicFile(Disk disk, String path) {
    this(disk, path, path + ".new");
  }

  /** The draft must be in the file's folder. */
  public AtomicFile(Disk disk, String path, String draft) {
    this.disk = disk;
    this.path = path;
    this.draft = draft;
    output = disk.create(draft);
  }

  /** Replaces a file with bytes that are all in hand. */
  public static void write(Disk disk, String path, byte[] bytes) {
    try (var file = new AtomicFile(disk, path)) {
      file.append(ByteBuffer.wrap(bytes));
      file.commit();
    }
  }

  /** Adds to the draft or, after the commit, to the file. */
  public void append(ByteBuffer bytes) {
    output.append(bytes);
  }

  /** Makes the draft the file, durably. After a {@link DiskFullException} the old one stands. */
  public void commit() {
    output.sync();
    disk.rename(draft, path);
    committed = true;
    disk.syncFolder(path.substring(0, Math.max(0, path.lastIndexOf('/'))));
  }

  /** Makes durable what has been appended. */
  public void sync() {
    output.sync();
  }

  @Override
  public void close() {
    output.close();
    if (!committed) {
      disk.deleteIfRoom(draft);
    }
  }
}
