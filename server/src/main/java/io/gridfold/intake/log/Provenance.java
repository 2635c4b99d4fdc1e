package io.gridfold.intake.log;

import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import io.gridfold.intake.log.LogFormat.Header;
import io.gridfold.ledger.cut.Chain;

/** What one of the buffer's files tells of the fork in which it was written. */
public sealed interface Provenance {
  /** The newest entry that was known when the file was begun. */
  record Named(long cut, long writer) implements Provenance {}

  /**
   * A release before 0.5.1 wrote it, or both its ends are damaged. Only its contents tell it from
   * others of its name.
   */
  record Unnamed(int firstChunkCrc32c) implements Provenance {}

  /** No chunk can be read from it. */
  record Empty() implements Provenance {}

  /** Blocks on the disk. */
  static Provenance of(Disk disk, String path) {
    if (LogFile.origin(disk, path) instanceof Chain.Link link) {
      return new Named(link.cut(), link.writer());
    }
    try {
      if (LogScan.endMarkOf(disk, path) instanceof Header mark && mark.key().index() != 0) {
        return new Named(mark.key().index(), mark.markedWriter());
      }
      for (LogFile.Place place : LogScan.of(disk, path).places()) {
        byte[] bytes = disk.read(path, place.offset(), place.format().headerBytes);
        if (place.format().header(bytes, 0, LogFile.number(path)) instanceof Header first) {
          return new Unnamed(first.bodyCrc32c());
        }
      }
      return new Empty();
    } catch (DamagedFileException _) {
      return new Empty();
    }
  }
}
