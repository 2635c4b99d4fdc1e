package io.gridfold.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.Instant;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds {@code ledger/trusted} to the one start that it was made for. An image keeps the file, and
 * only its time shows that it was made for another. A wrong clock can at worst make a start ask.
 */
final class TrustedFile {
  private static final Logger LOG = LoggerFactory.getLogger(TrustedFile.class);

  /** A snapshot of a volume that is mounted on another machine shows nothing but its age. */
  private static final Duration LIFE = Duration.ofHours(1);

  /** A file system may have a clock of its own. */
  private static final Duration SKEW = Duration.ofMinutes(1);

  private TrustedFile() {}

  /**
   * Deletes the file if it is older than the boot, the last run on this path, or the log's arrival
   * in the folder, or if its time has yet to come. A lone node would answer on its word alone, so
   * it also does if the folder has moved and nothing shows when: a copy that keeps the times leaves
   * the log born after its last write.
   */
  static void dropIfOld(Path dataFolder, Instant lastRun, String boot, boolean lone)
      throws IOException {
    Path file = dataFolder.resolve("ledger/trusted");
    Path log = dataFolder.resolve("ledger/log");
    if (!Files.exists(file) || !Files.exists(log)) {
      return;
    }
    Instant now = Instant.now();
    Instant booted = now.minus(uptime());
    var times = Files.readAttributes(log, BasicFileAttributes.class);
    Instant arrival = times.creationTime().toInstant();
    Instant written = times.lastModifiedTime().toInstant();
    Instant made = Files.getLastModifiedTime(file).toInstant();
    if (made.isAfter(now.plus(SKEW))
        || Stream.of(now.minus(LIFE), booted, lastRun, arrival).anyMatch(made::isBefore)
        || (lone
            && !arrival.isAfter(written)
            && VoucherPlace.hasMoved(dataFolder, boot, written.isAfter(booted)))) {
      Files.delete(file);
      LOG.warn(
          "ledger/trusted is deleted, since it was not made for this start: it is from {}, and so may be from before the last run,"
              + " a reboot, or a copy or move of this folder, over an hour old, or ahead of the clock. Create it again if this start asks for it.",
          made);
    }
  }

  private static Duration uptime() throws IOException {
    String seconds = Files.readString(Path.of("/proc/uptime")).split(" ", 2)[0];
    return Duration.parse("PT" + seconds + "S");
  }
}
