package io.gridfold.runtime;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class FolderLockTest {
  @TempDir Path folder;

  private void claim(String owner) throws IOException {
    try (var lock = new FolderLock(folder)) {
      lock.claim(owner);
    }
  }

  @Test
  void aFolderKeepsItsOwner() throws IOException {
    claim("node a");
    claim("node a");
    var refusal = assertThrows(IOException.class, () -> claim("node b"));
    assertEquals(folder + " belongs to node a, not to node b", refusal.getMessage());
  }

  @Test
  @Timeout(60)
  void aDeletedFileIsMadeAndLockedAgain() throws Exception {
    Path file = folder.resolve("lock");
    try (var lock = new FolderLock(folder)) {
      lock.claim("node a");
      long bytes = Files.size(file);
      Files.delete(file);
      while (!Files.exists(file) || Files.size(file) < bytes) {
        Thread.sleep(10);
      }
      assertThrows(OverlappingFileLockException.class, () -> new FolderLock(folder));
    }
    assertThrows(IOException.class, () -> claim("node b"));
  }

  @Test
  void aDamagedRecordLocksNobodyOut() throws IOException {
    claim("node a");
    Path file = folder.resolve("lock");
    byte[] sound = Files.readAllBytes(file);
    for (int bit = 0; bit < 8 * sound.length; bit++) {
      byte[] damaged = sound.clone();
      damaged[bit / 8] ^= (byte) (1 << (bit % 8));
      Files.write(file, damaged);
      claim("node a");
    }
    assertThrows(IOException.class, () -> claim("node b"));
  }
}
