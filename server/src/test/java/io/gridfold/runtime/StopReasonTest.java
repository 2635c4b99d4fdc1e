package io.gridfold.runtime;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.DataLossException;
import io.gridfold.env.OutdatedReleaseException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node that stops blames the right thing, however deep the cause lies. */
class StopReasonTest {
  private static StopReason of(IOException error) {
    var failure = new UncheckedIOException("cannot use /data/x", error);
    return StopReason.of(new IllegalStateException(new CompletionException(failure)));
  }

  @ParameterizedTest
  @CsvSource({
    "Input/output error, Check or replace its disk",
    "Too many open files, ulimit -n",
    "Too many open files in system, fs.file-max",
    "Read-only file system, Mount its folder for writing",
    "File too large, ulimit -f",
    "No space left on device, Make room",
    "Not a directory, Move that away",
  })
  void eachErrorHasItsAdvice(String error, String advice) {
    StopReason reason = of(new FileSystemException("/data/x", null, error));
    assertTrue(reason.cause().startsWith("cannot use /data/x"), reason.cause());
    assertTrue(reason.cause().contains(error), reason.cause());
    assertTrue(reason.advice().contains(advice), reason.advice());
  }

  @Test
  void aLibraryThatCannotBeLoadedIsNoBug() {
    var failure = new ExceptionInInitializerError(new UnsatisfiedLinkError("failed to map"));
    assertTrue(StopReason.of(failure).advice().contains("noexec"));
  }

  @Test
  void aFailedMappingIsNoLackOfHeap() {
    var error = new IOException("Map failed", new OutOfMemoryError("Map failed"));
    assertTrue(of(error).advice().contains("vm.max_map_count"));
  }

  @Test
  void aRefusedThreadIsNoLackOfHeap() {
    var threads = new OutOfMemoryError("unable to create native thread: possibly out of memory");
    assertTrue(StopReason.of(threads).advice().contains("ulimit -u"));
    assertTrue(
        StopReason.of(new OutOfMemoryError("Java heap space")).advice().contains("--memory"));
  }

  @Test
  void aRefusedFileIsNamedWithItsOwner(@TempDir Path folder) throws IOException {
    StopReason reason = of(new AccessDeniedException(folder.resolve("new/file").toString()));
    assertEquals(
        "cannot use /data/x: permission denied; %s belongs to %s (rwx------)"
            .formatted(folder, Files.getOwner(folder).getName()),
        reason.cause());
    assertTrue(reason.advice().contains("chown"));
  }

  @Test
  void aNodeThatIsOlderThanItsClusterIsNoBug() {
    StopReason reason = StopReason.of(new OutdatedReleaseException(3, 2));
    assertTrue(reason.cause().endsWith("upgrade this node"), reason.cause());
    assertEquals("Start the cluster's release on its folder", reason.advice());
  }

  @Test
  void lostDataPointsToRecoverAndOnlyTheUnknownIsABug() {
    var loss = new IllegalStateException(new DataLossException("the ledger is short"));
    assertEquals("the ledger is short", StopReason.of(loss).cause());
    assertTrue(StopReason.of(loss).advice().contains("gridfold recover"));
    assertTrue(StopReason.of(new IllegalStateException()).advice().startsWith("This is a bug"));
  }
}
