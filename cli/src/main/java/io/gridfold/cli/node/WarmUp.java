package io.gridfold.cli.node;

import io.gridfold.env.DamagedFileException;
import io.gridfold.env.DiskFullException;
import io.gridfold.http.socket.HttpLimits;
import io.gridfold.runtime.FileDisk;
import io.gridfold.runtime.HeapPages;
import io.gridfold.runtime.StandInThreads;
import java.io.UncheckedIOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a process's code compiled before clients need it. A {@link StandIn} takes a {@link
 * MadeUpLoad} on the cores that the real node leaves, until the compilers have little left to do.
 * The heap's pages are touched meanwhile. See journal/ready-means-warm.md.
 */
final class WarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

  /** In the node's folder. */
  static final String FOLDER = "warm-up";

  private static final long LEAST_DISK_BYTES = 1L << 30;

  /** The stand-in's sockets come out of the half that a node keeps for itself. */
  private static final int LEAST_FILES = 4_096;

  private static final Duration LOOK = Duration.ofMillis(250);
  private static final int LOOKS = 6;

  /**
   * The compilers are quiet once all together were busy for less than this share of those looks.
   */
  private static final double QUIET_SHARE = 0.9;

  /** They are also quiet while the stand-in elects its leader. */
  private static final int LEAST_READS = 2_000;

  private WarmUp() {}

  /** Says whether the code is warm. A node serves all the same if not. */
  static boolean run(Path nodeFolder, StandIn.@Nullable Security security, Duration longest)
      throws InterruptedException {
    try {
      return run(
          new FileDisk(nodeFolder), new StandIn(nodeFolder.resolve(FOLDER), security), longest);
    } catch (CompletionException
        | UncheckedIOException
        | DamagedFileException
        | DiskFullException e) {
      LOG.warn("The warm-up has failed, so this node may be slow at first.", e);
      return false;
    }
  }

  private static boolean run(FileDisk disk, StandIn standIn, Duration longest)
      throws InterruptedException {
    disk.delete(FOLDER);
    if (!longest.isPositive()) {
      return false;
    }
    if (disk.freeBytes() < LEAST_DISK_BYTES || HttpLimits.files() < LEAST_FILES) {
      LOG.warn(
          "This node will be slow at first. A warm-up needs 1 GiB of free disk, and a limit of {} open files.",
          LEAST_FILES);
      return false;
    }
    try (var threads = new StandInThreads()) {
      var load = new MadeUpLoad(standIn, threads);
      load.start();
      return await(threads, load, longest);
    } finally {
      tidy(disk);
    }
  }

  /** On a busy machine the stand-in's last threads may still be writing. */
  private static void tidy(FileDisk disk) {
    try {
      disk.delete(FOLDER);
    } catch (UncheckedIOException e) {
      LOG.info("The next start deletes what the warm-up has left: {}", e.getMessage());
    }
    // Only a collection frees the stand-in's mappings and files.
    System.gc();
  }

  private static boolean await(StandInThreads threads, MadeUpLoad load, Duration longest)
      throws InterruptedException {
    @Nullable CompilationMXBean compilers = ManagementFactory.getCompilationMXBean();
    var busyMillis = new ArrayDeque<Long>();
    long startNanos = System.nanoTime();
    BooleanSupplier hasTime = () -> System.nanoTime() - startNanos < longest.toNanos();
    HeapPages.touch(hasTime);
    while (compilers != null && hasTime.getAsBoolean()) {
      Thread.sleep(LOOK);
      threads.check();
      busyMillis.add(compilers.getTotalCompilationTime());
      if (busyMillis.size() > LOOKS
          && busyMillis.getLast() - busyMillis.remove() < QUIET_SHARE * LOOKS * LOOK.toMillis()
          && load.reads.get() >= LEAST_READS) {
        LOG.info("The code is warm after {} s.", (System.nanoTime() - startNanos) / 1_000_000_000);
        return true;
      }
    }
    LOG.info("The warm-up's time is over, so this node may be slow at first.");
    return false;
  }
}
