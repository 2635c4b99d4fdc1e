package io.gridfold.env;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * Replaces a file so that a power loss leaves all of the old one or all of the new one. The new
 * bytes go to a draft, which {@link #close} deletes unless it was committed. Every method blocks on
 * the disk. One thread uses it at a time.
 */
public final class AtomicFile implements AutoCloseable {
  /** Ends the name of a file that only keeps room for the next version of another. */
  public static final String ROOM = "-room";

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
    this(disk, path, draft, disk.create(draft));
  }

  private AtomicFile(Disk disk, String path, String draft, Disk.Output output) {
    this.disk = disk;
    this.path = path;
    this.draft = draft;
    this.output = output;
  }

  /**
   * Takes the {@link #ROOM} beside a file as the draft, and writes over it from its start. That
   * needs no room on the disk until its end, and leaves the rest of its bytes as they are.
   */
  public static AtomicFile inRoom(Disk disk, String path) {
    return new AtomicFile(disk, path, path + ROOM, new Overwriter(disk.edit(path + ROOM), 0));
  }

  /** The file itself, as after a commit. What is appended goes over its bytes from this offset. */
  public static AtomicFile reopen(Disk disk, String path, long offset) {
    var file = new AtomicFile(disk, path, path, new Overwriter(disk.edit(path), offset));
    file.committed = true;
    return file;
  }

  private static final class Overwriter implements Disk.Output {
    private final Disk.Editor editor;
    private long offset;

    Overwriter(Disk.Editor editor, long offset) {
      this.editor = editor;
      this.offset = offset;
    }

    @Override
    public void append(ByteBuffer bytes) {
      byte[] piece = new byte[bytes.remaining()];
      bytes.get(piece);
      editor.write(offset, List.of(piece));
      offset += piece.length;
    }

    @Override
    public void sync() {
      editor.sync();
    }

    @Override
    public void close() {
      editor.close();
    }
  }

  /** Replaces a file with bytes that are all in hand. */
  public static void write(Disk disk, String path, byte[] bytes) {
    try (var file = new AtomicFile(disk, path)) {
      file.append(ByteBuffer.wrap(bytes));
      file.commit();
    }
  }

  /** The same, and says whether there was room. */
  public static boolean writeIfRoom(Disk disk, String path, byte[] bytes) {
    try {
      write(disk, path, bytes);
      return true;
    } catch (DiskFullException _) {
      return false;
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
