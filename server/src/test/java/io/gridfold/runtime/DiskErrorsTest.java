package io.gridfold.runtime;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.DamagedFileException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskErrorsTest {
  private static final long SHOWN_BYTES = 1L << 30;

  @TempDir Path dir;
  private long nowNanos;
  private boolean takesFiles;
  private int trials;

  /** Linux gives EIO for a process's first page, which is never mapped. */
  @Test
  void aReadErrorIsDamage() throws IOException {
    try (var file = FileChannel.open(Path.of("/proc/self/mem"))) {
      assertThrows(
          DamagedFileException.class,
          () -> FileDisk.readSome("file", file, ByteBuffer.allocate(1), 0));
    }
  }

  @Test
  void aLockThatCannotBeReadNamesNoOwner() throws IOException {
    Files.createSymbolicLink(dir.resolve("lock"), Path.of("/proc/self/mem"));
    assertEquals(Optional.empty(), FolderLock.nodeOf(dir));
  }

  @Test
  void aDiskThatRefusesWritesHasNoRoomUntilItTakesThemAgain() {
    var limit =
        new HiddenLimit(
            () -> nowNanos,
            _ -> {
              trials++;
              return takesFiles;
            });
    assertEquals(SHOWN_BYTES, limit.limit(SHOWN_BYTES));
    limit.onRefused(dir);
    assertEquals(1_000, limit.limit(1_000));
    assertEquals(0, limit.limit(SHOWN_BYTES));
    takesFiles = true;
    assertEquals(0, limit.limit(SHOWN_BYTES));
    nowNanos += HiddenLimit.RETRY_NANOS;
    assertEquals(SHOWN_BYTES, limit.limit(SHOWN_BYTES));
    assertEquals(SHOWN_BYTES, limit.limit(SHOWN_BYTES));
    assertEquals(2, trials);
  }

  @Test
  void aTrialLeavesNoFiles() {
    assertTrue(HiddenLimit.takesFiles(dir));
    assertEquals(List.of(), new FileDisk(dir).list(""));
  }
}
