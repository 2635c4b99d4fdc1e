package io.gridfold.intake.log;

import io.gridfold.consensus.StoredLog;
import io.gridfold.env.AtomicFile;
import io.gridfold.env.CheckedFile;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import io.gridfold.env.DiskFullException;
import io.gridfold.env.Tuning;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;

/**
 * A file that only takes room, on a member of the ledger. The node keeps out of its disk's reserve,
 * but other programs do not. Once they have taken it, deleting this lets the ledger go on, and move
 * tiles and votes elsewhere. In case they take that room at once too, more lies beside the two
 * files that moving a vote changes, which are then written over that. It blocks on the disk, and
 * one thread uses it at a time.
 */
public final class Ballast {
  private static final String NAME = "ballast";
  private static final long MOST_BYTES = 16 << 20;
  private static final int STEP_BYTES = 256 << 10;
  private static final long LEAST_LOG_BYTES = 256 << 10;
  private static final long MOST_STARTS_BYTES = 128 << 10;
  private static final String STARTS_ROOM = "starts" + AtomicFile.ROOM;

  private final Disk disk;
  private final long reserveBytes;
  private final long bytes;

  public Ballast(Disk disk, Tuning tuning) {
    this.disk = disk;
    reserveBytes = tuning.reserveBytes();
    bytes = Math.min(reserveBytes / 4, MOST_BYTES);
  }

  /** Deletes it if the disk has next to no room, and returns the room that it then has. */
  public long dropIfNeeded() {
    long freeBytes = disk.freeBytes();
    return freeBytes < bytes && CheckedFile.exists(disk, NAME) && disk.deleteIfRoom(NAME)
        ? disk.freeBytes()
        : freeBytes;
  }

  /** The same, but a member with plenty of room makes the files. A sole one has no vote to move. */
  long tend(boolean isMember, boolean hasFellows) {
    long freeBytes = dropIfNeeded();
    if (isMember && freeBytes > 2 * reserveBytes) {
      keep(NAME, bytes);
      if (hasFellows) {
        keep(StoredLog.ROOM, Math.min(bytes, Math.max(reserveBytes / 64, LEAST_LOG_BYTES)));
        keep(STARTS_ROOM, Math.min(bytes, MOST_STARTS_BYTES));
      }
    }
    return freeBytes;
  }

  private void keep(String path, long length) {
    try {
      if (CheckedFile.exists(disk, path) && disk.size(path) >= length) {
        return;
      }
    } catch (DamagedFileException _) {
      // It is missing.
    }
    write(path, length);
  }

  /**
   * The bytes are random, since a file system may compress others. All are negative, so that none
   * passes for the length of a record.
   */
  private void write(String path, long length) {
    var random = new SplittableRandom(0);
    byte[] step = new byte[(int) Math.min(length, STEP_BYTES)];
    try {
      try (Disk.Output file = disk.create(path + ".new")) {
        for (long at = 0; at < length; at += step.length) {
          random.nextBytes(step);
          for (int i = 0; i < step.length; i++) {
            step[i] |= Byte.MIN_VALUE;
          }
          file.append(ByteBuffer.wrap(step));
        }
        file.sync();
      }
      disk.rename(path + ".new", path);
      disk.syncFolder(path.substring(0, Math.max(0, path.indexOf('/'))));
    } catch (DiskFullException | DamagedFileException _) {
      disk.deleteIfRoom(path + ".new");
    }
  }
}
