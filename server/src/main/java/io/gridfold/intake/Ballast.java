package io.gridfold.intake;

import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import io.gridfold.env.DiskFullException;
import io.gridfold.env.Tuning;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;

/**
 * A file that only takes room, on a member of the ledger. The node keeps out of its disk's reserve,
 * but other programs do not. Once they have taken it, deleting this lets the ledger go on, and move
 * tiles and votes elsewhere. It blocks on the disk, and one thread uses it at a time.
 */
public final class Ballast {
  private static final String NAME = "ballast";
  private static final long MOST_BYTES = 16 << 20;
  private static final int STEP_BYTES = 256 << 10;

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
    return freeBytes < bytes && isThere() && disk.deleteIfRoom(NAME) ? disk.freeBytes() : freeBytes;
  }

  /** The same, but a member with plenty of room makes it. */
  long tend(boolean isMember) {
    long freeBytes = dropIfNeeded();
    if (isMember && freeBytes > 2 * reserveBytes && !isThere()) {
      write();
    }
    return freeBytes;
  }

  private boolean isThere() {
    return disk.list("").contains(NAME);
  }

  /** The bytes are random, since a file system may compress others. */
  private void write() {
    var random = new SplittableRandom(0);
    byte[] step = new byte[(int) Math.min(bytes, STEP_BYTES)];
    try {
      try (Disk.Output file = disk.create(NAME + ".new")) {
        for (long at = 0; at < bytes; at += step.length) {
          random.nextBytes(step);
          file.append(ByteBuffer.wrap(step));
        }
        file.sync();
      }
      disk.rename(NAME + ".new", NAME);
    } catch (DiskFullException | DamagedFileException _) {
      disk.deleteIfRoom(NAME + ".new");
    }
  }
}
