package io.gridfold.intake.log;

import static io.gridfold.intake.log.LogFormat.REUSABLE;
import static io.gridfold.intake.log.LogFormat.START_BYTES;

import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import io.gridfold.intake.log.LogFormat.Header;
import io.gridfold.ledger.cut.Chain;
import java.nio.ByteBuffer;

/** What one of the buffer's files tells of the fork in which it was written. */
public sealed interface Provenance {
  /** The newest entry that was known when the file was begun. */
  record Named(long cut, long writer) implements Provenance {}

  /** A release before 0.5.1 wrote it. Only its contents tell it from others of its name. */
  record Unnamed(int firstChunkCrc32c) implements Provenance {}

  /** What would tell is damaged, or the file has format 1. */
  record Illegible() implements Provenance {}

  /** Blocks on the disk. */
  static Provenance of(Disk disk, String path) {
    if (LogFile.origin(disk, path) instanceof Chain.Link link) {
      return new Named(link.cut(), link.writer());
    }
    try {
      if (ByteBuffer.wrap(disk.read(path, 0, START_BYTES)).getLong() == LogFormat.APPENDED.start
          || !(LogScan.endMarkOf(disk, path) instanceof Header mark)) {
        return new Illegible();
      }
      if (mark.key().index() != 0) {
        return new Named(mark.key().index(), mark.markedWriter());
      }
      byte[] bytes = disk.read(path, START_BYTES, REUSABLE.headerBytes);
      return REUSABLE.header(bytes, 0, mark.generation()) instanceof Header first
              && first.generation() == mark.generation()
          ? new Unnamed(first.bodyCrc32c())
          : new Illegible();
    } catch (DamagedFileException _) {
      return new Illegible();
    }
  }
}
