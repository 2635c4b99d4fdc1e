package io.gridfold.runtime;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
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
