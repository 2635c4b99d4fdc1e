package io.gridfold.consensus;

import io.gridfold.env.AtomicFile;
import io.gridfold.env.Checksums;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import io.gridfold.env.DiskFullException;
import io.gridfold.env.FileCheck;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A file of frames, each a length, a CRC-32C and a body. It begins atomically with one frame, and
 * each later one is synced before the next is written. So a crash can tear only the last, and never
 * the first. Owned by the consensus loop.
 */
final class FrameFile {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final int SCRUB_BYTES = 256 << 10;

  /**
   * The frames up to the first bad one.
   *
   * @param damage null if there is no bad one, or it may only be torn
   */
  record Contents(List<byte[]> bodies, @Nullable DamagedFileException damage) {}

  private final Disk disk;
  private final String folder;
  private final String name;
  private final String path;

  /** With {@link #size}, of the bytes as they were read or written. */
  private final CRC32C crc = new CRC32C();

  private long size;
  private @Nullable AtomicFile output;
  private @Nullable FileCheck check;

  FrameFile(Disk disk, String folder, String name) {
    this.disk = disk;
    this.folder = folder;
    this.name = name;
    path = folder + "/" + name;
  }

  Contents read() {
    var bodies = new ArrayList<byte[]>();
    if (!disk.list(folder).contains(name)) {
      return new Contents(bodies, null);
    }
    byte[] bytes = disk.read(path, 0, Math.toIntExact(disk.size(path)));
    forget();
    remember(bytes);
    int at = 0;
    for (int length; (length = bodyLength(bytes, at)) > 0; at += HEADER_BYTES + length) {
      bodies.add(Arrays.copyOfRange(bytes, at + HEADER_BYTES, at + HEADER_BYTES + length));
    }
    boolean damaged =
        at == 0
            || IntStream.range(at, bytes.length).anyMatch(later -> bodyLength(bytes, later) > 0);
    return new Contents(
        bodies,
        damaged
            ? new DamagedFileException(path, "the record at byte " + at + " fails its checksum")
            : null);
  }

  /** 0 unless a whole frame begins there. */
  private static int bodyLength(byte[] bytes, int at) {
    int room = bytes.length - at - HEADER_BYTES;
    var header = ByteBuffer.wrap(bytes);
    int length = room > 0 ? header.getInt(at) : 0;
    boolean whole =
        length > 0
            && length <= room
            && header.getInt(at + Integer.BYTES)
                == Checksums.crc32c(bytes, at + HEADER_BYTES, length);
    return whole ? length : 0;
  }

  /** Atomically and durably replaces the file with one that holds this frame. */
  void replace(byte[] body) {
    close();
    byte[] frame = frame(body);
    var file = new AtomicFile(disk, path);
    try {
      file.append(ByteBuffer.wrap(frame));
      file.commit();
    } catch (DiskFullException full) {
      file.close();
      throw full;
    } catch (DamagedFileException draftDeleted) {
      file.close();
      replace(body);
      return;
    }
    output = file;
    forget();
    remember(frame);
  }

  /** Durably adds a frame, with one write and one sync. */
  void append(byte[] body) {
    AtomicFile file = Objects.requireNonNull(output);
    byte[] frame = frame(body);
    file.append(ByteBuffer.wrap(frame));
    file.sync();
    remember(frame);
  }

  long size() {
    return size;
  }

  /**
   * Reads a little more of the file again. Throws {@link DamagedFileException} if it has changed.
   */
  void scrub() {
    if (size > 0) {
      FileCheck.requireSize(disk, path, size);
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

  private static byte[] frame(byte[] body) {
    return ByteBuffer.allocate(HEADER_BYTES + body.length)
        .putInt(body.length)
        .putInt(Checksums.crc32c(body))
        .put(body)
        .array();
  }

  private void remember(byte[] bytes) {
    crc.update(bytes);
    size += bytes.length;
  }

  private void forget() {
    crc.reset();
    size = 0;
    check = null;
  }
}
