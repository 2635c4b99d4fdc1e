package io.gridfold.consensus;

import io.gridfold.env.AtomicFile;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import io.gridfold.env.DiskFullException;
import io.gridfold.env.FileCheck;
import io.gridfold.env.FileRange;
import io.gridfold.env.StoredBody;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A file of frames, each a length, a CRC-32C and a body. It begins atomically with one frame, and
 * each later one is synced before the next is written. So a crash can tear only the last, and the
 * first only in {@link #overwrite}. Frames are read and written in steps, and never held whole.
 * Owned by the consensus loop.
 */
final class FrameFile {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final int SCRUB_BYTES = 256 << 10;

  /** A synced draft of the next file, with its first frame. */
  static final class Begun {
    private final AtomicFile draft;
    private final CRC32C crc = new CRC32C();
    private final long size;
    private final int firstChecksum;
    private boolean used;

    private Begun(AtomicFile draft, StoredBody first) {
      this.draft = draft;
      size = (long) HEADER_BYTES + first.length();
      firstChecksum = first.crc32c();
    }

    /** Null if there is no room. */
    static @Nullable Begun with(StoredBody body, Disk disk, String path) {
      Begun begun = null;
      try {
        begun = new Begun(new AtomicFile(disk, path, path + "-next.new"), body);
        write(begun.draft, body, begun.crc);
        begun.draft.sync();
        return begun;
      } catch (DiskFullException _) {
        if (begun != null) {
          begun.dropIfUnused();
        }
        return null;
      }
    }

    void dropIfUnused() {
      if (!used) {
        draft.close();
      }
    }
  }

  private final Disk disk;
  private final String folder;
  private final String name;
  private final String path;

  /** With {@link #size}, of the bytes as they were read or written. */
  private CRC32C crc = new CRC32C();

  private long size;

  /** The length of the file that this one was written over, or 0. */
  private long roomBytes;

  /** The length of what {@link #read} found after the last sound frame. */
  private long tailBytes;

  private long lastFrameAt;
  private int firstChecksum;
  private boolean whole;
  private @Nullable AtomicFile output;
  private @Nullable FileCheck check;

  FrameFile(Disk disk, String folder, String name) {
    this.disk = disk;
    this.folder = folder;
    this.name = name;
    path = folder + "/" + name;
  }

  /**
   * Hands on the bodies of the frames up to the first bad one. Returns the damage, or null if there
   * is no bad one, or it may only be torn.
   *
   * @param names those in its folder
   */
  @Nullable DamagedFileException read(List<String> names, Consumer<FileRange> bodies) {
    if (!names.contains(name)) {
      return null;
    }
    forget();
    size = disk.size(path);
    var bytes = new FileRange(disk, path, 0, size);
    bytes.readInto(crc, size);
    long at = 0;
    for (int length; (length = bodyLength(bytes, at)) > 0; at += HEADER_BYTES + length) {
      lastFrameAt = at;
      bodies.accept(bytes.range(at + HEADER_BYTES, at + HEADER_BYTES + length));
    }
    if (at > 0) {
      bytes.seek(Integer.BYTES);
      firstChecksum = bytes.readInt();
    }
    whole = at > 0 && at == size;
    tailBytes = size - at;
    boolean damaged =
        at == 0 || LongStream.range(at, size).anyMatch(later -> bodyLength(bytes, later) > 0);
    return damaged
        ? new DamagedFileException(path, "the record at byte " + at + " fails its checksum")
        : null;
  }

  /** The first frame's, which tells this file from the one that it has replaced. */
  int firstChecksum() {
    return firstChecksum;
  }

  /** Where the last sound frame that {@link #read} found begins. */
  long lastFrameAt() {
    return lastFrameAt;
  }

  /** Whether {@link #read} found the file, and nothing in it but sound frames. */
  boolean wasWhole() {
    return whole;
  }

  /** 0 unless a whole frame begins there. */
  private int bodyLength(FileRange bytes, long at) {
    long room = size - at - HEADER_BYTES;
    bytes.seek(at);
    int length = room > 0 ? bytes.readInt() : 0;
    if (length <= 0 || length > room) {
      return 0;
    }
    int expected = bytes.readInt();
    var found = new CRC32C();
    bytes.readInto(found, length);
    return expected == (int) found.getValue() ? length : 0;
  }

  /**
   * Atomically and durably replaces the file with one that holds this frame. On a full disk it
   * writes over the room that is kept beside the file, if there is any. The rest of that reads as a
   * torn frame.
   */
  void replace(StoredBody body) {
    close();
    try {
      replace(new AtomicFile(disk, path), body);
    } catch (DiskFullException full) {
      long keptBytes;
      try {
        keptBytes = disk.size(path + AtomicFile.ROOM);
      } catch (DamagedFileException _) {
        throw full;
      }
      replace(AtomicFile.inRoom(disk, path), body);
      roomBytes = keptBytes;
    }
  }

  private void replace(AtomicFile file, StoredBody body) {
    var written = new CRC32C();
    try {
      write(file, body, written);
      file.commit();
    } catch (DiskFullException full) {
      file.close();
      throw full;
    } catch (DamagedFileException draftDeleted) {
      file.close();
      replace(body);
      return;
    }
    use(file, written, (long) HEADER_BYTES + body.length());
    firstChecksum = body.crc32c();
  }

  /** The same with a draft and one more frame. False if somebody has deleted the draft. */
  boolean replace(Begun begun, StoredBody body) {
    close();
    try {
      write(begun.draft, body, begun.crc);
      begun.draft.commit();
    } catch (DamagedFileException _) {
      return false;
    }
    begun.used = true;
    use(begun.draft, begun.crc, begun.size + HEADER_BYTES + body.length());
    firstChecksum = begun.firstChecksum;
    return true;
  }

  /**
   * Durably writes this frame over the file's only one, which needs no room, but may tear it. False
   * unless the file has just that length, and takes it.
   */
  boolean overwrite(StoredBody body) {
    close();
    try {
      if (disk.size(path) != (long) HEADER_BYTES + body.length()) {
        return false;
      }
      use(AtomicFile.reopen(disk, path, 0), new CRC32C(), 0);
      append(body);
      return true;
    } catch (DamagedFileException | DiskFullException _) {
      close();
      return false;
    }
  }

  private void use(AtomicFile file, CRC32C written, long bytes) {
    output = file;
    forget();
    crc = written;
    size = bytes;
  }

  /**
   * Makes the sound frames durable, and lets the next one follow them. It needs no room, and what
   * is left of the room that the file was written over serves on.
   */
  void reopen() {
    close();
    disk.persist(path);
    disk.syncFolder(folder);
    if (tailBytes > 0) {
      roomBytes = size;
      size = soundBytes();
      tailBytes = 0;
      check = null;
      crc.reset();
      new FileRange(disk, path, 0, size).readInto(crc, size);
    }
    output = AtomicFile.reopen(disk, path, size);
  }

  /** Whether the file goes on after its last sound frame. */
  boolean hasRoomLeft() {
    return Math.max(size, roomBytes) > soundBytes();
  }

  /** Where the last sound frame ends. */
  long soundBytes() {
    return size - tailBytes;
  }

  /** Durably adds a frame, with one sync. After a failure the file must be read or replaced. */
  void append(StoredBody body) {
    AtomicFile file = Objects.requireNonNull(output);
    write(file, body, crc);
    file.sync();
    size += (long) HEADER_BYTES + body.length();
  }

  long size() {
    return size;
  }

  /**
   * Reads a little more of the file again. Throws {@link DamagedFileException} if it has changed.
   */
  void scrub() {
    if (size > 0) {
      FileCheck.requireSize(disk, path, Math.max(size, roomBytes));
      if (check == null || check.done()) {
        check = new FileCheck(disk, path, size, (int) crc.getValue());
      }
      check.advance(SCRUB_BYTES);
    }
  }

  void close() {
    if (output != null) {
      output.close();
      output = null;
    }
  }

  private static void write(AtomicFile file, StoredBody body, CRC32C crc) {
    var header = ByteBuffer.allocate(HEADER_BYTES).putInt(body.length()).putInt(body.crc32c());
    body.write(
        header.array(),
        bytes -> {
          crc.update(bytes.duplicate());
          file.append(bytes);
        });
  }

  private void forget() {
    crc.reset();
    size = 0;
    roomBytes = 0;
    tailBytes = 0;
    check = null;
  }
}
