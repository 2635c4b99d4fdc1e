package io.gridfold.runtime;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.gridfold.env.Tuning;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A quota, or a lack of inodes, refuses writes while the disk shows plenty of room. So after a
 * refusal, the disk counts as having none until it takes some trial files. Any thread may call it.
 */
final class HiddenLimit {
  static final long RETRY_NANOS = 5 * Tuning.SECONDS;

  /** More files and bytes than a node frees by itself when its disk is full. */
  private static final int FILES = 16;

  private static final int FILE_BYTES = 2 << 20;
  private static final int STEP_BYTES = 256 << 10;

  /** A disk that shows less is taken at its word, and a trial must not use up the rest. */
  private static final long PLENTY_BYTES = 2L * FILES * FILE_BYTES;

  private final LongSupplier nanoClock;
  private final Predicate<Path> trial;
  private final AtomicReference<@Nullable Path> refusing = new AtomicReference<>();
  private long retryAtNanos;

  HiddenLimit(LongSupplier nanoClock, Predicate<Path> trial) {
    this.nanoClock = nanoClock;
    this.trial = trial;
    retryAtNanos = nanoClock.getAsLong();
  }

  void onRefused(Path folder) {
    refusing.set(folder);
  }

  /** The room that there is, given what the disk shows. Blocks on the disk. */
  synchronized long limit(long shownBytes) {
    if (shownBytes < PLENTY_BYTES || !(refusing.get() instanceof Path folder)) {
      return shownBytes;
    }
    if (nanoClock.getAsLong() - retryAtNanos < 0) {
      return 0;
    }
    if (trial.test(folder)) {
      refusing.set(null);
      return shownBytes;
    }
    retryAtNanos = nanoClock.getAsLong() + RETRY_NANOS;
    return 0;
  }

  /** The files lose their names as they are opened, so a crash leaves none. */
  static boolean takesFiles(Path folder) {
    // Random, since a file system may compress other bytes.
    byte[] step = new byte[STEP_BYTES];
    new SplittableRandom().nextBytes(step);
    try {
      write(Files.createDirectories(folder), FILES, step);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private static void write(Path folder, int files, byte[] step) throws IOException {
    Path name = folder.resolve("trial-" + UUID.randomUUID());
    try (var file = FileChannel.open(name, CREATE_NEW, WRITE, DELETE_ON_CLOSE)) {
      while (file.position() < FILE_BYTES) {
        file.write(ByteBuffer.wrap(step));
      }
      if (files > 1) {
        write(folder, files - 1, step);
      }
    }
  }
}
