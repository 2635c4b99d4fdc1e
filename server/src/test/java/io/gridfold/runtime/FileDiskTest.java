package io.gridfold.runtime;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class FileDiskTest {
  private Disk disk;

  @BeforeEach
  void open(@TempDir Path folder) {
    disk = new FileDisk(folder.resolve("node"));
  }

  private void write(String path, byte[] bytes) {
    try (Disk.Output out = disk.create(path)) {
      out.append(ByteBuffer.wrap(bytes));
      out.sync();
    }
  }

  /** Opening a named pipe waits for its other end. */
  @Test
  @Timeout(60)
  void aCallThatHangsStaysTheOldest(@TempDir Path folder) throws Exception {
    Path pipe = folder.resolve("pipe");
    assertEquals(0, new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor());
    disk = new FileDisk(folder);
    Thread reader = Thread.ofPlatform().daemon().start(() -> disk.read("pipe", 0, 0));
    while (disk.oldestCall() == 0) {
      Thread.sleep(10);
    }
    long hanging = disk.oldestCall();
    write("other", new byte[1]);
    assertEquals(hanging, disk.oldestCall());
    Files.newOutputStream(pipe).close();
    reader.join();
    assertEquals(0, disk.oldestCall());
  }

  @Test
  void aLargeFileReadsBackWholeAndInPart() {
    byte[] bytes = new byte[3_000_001];
    new Random(1).nextBytes(bytes);
    write("a/b/file", bytes);
    disk.persist("a/b/file");
    disk.syncFolder("a/b");
    assertEquals(bytes.length, disk.size("a/b/file"));
    assertArrayEquals(bytes, disk.map("a/b/file").toArray(JAVA_BYTE));
    assertArrayEquals(Arrays.copyOfRange(bytes, 7, 900_007), disk.read("a/b/file", 7, 900_000));
  }

  @Test
  void whatIsNotThereIsDamaged() {
    write("short", new byte[10]);
    assertThrows(DamagedFileException.class, () -> disk.read("short", 5, 6));
    assertThrows(DamagedFileException.class, () -> disk.read("short", 0, Integer.MAX_VALUE));
    assertThrows(DamagedFileException.class, () -> disk.read("absent", 0, 0));
    assertThrows(DamagedFileException.class, () -> disk.map("absent"));
    assertThrows(DamagedFileException.class, () -> disk.size("absent"));
  }

  @Test
  void aMappingOutlivesItsName() {
    write("file", new byte[] {1, 2, 3});
    var mapping = disk.map("file");
    write("file", new byte[] {9});
    disk.delete("file");
    assertArrayEquals(new byte[] {1, 2, 3}, mapping.toArray(JAVA_BYTE));
  }

  @Test
  void namesAreListedRenamedAndDeleted() {
    write("tile/b", new byte[1]);
    write("tile/a", new byte[2]);
    write("tile/deep/c", new byte[0]);
    assertEquals(List.of("a", "b", "deep"), disk.list("tile"));
    disk.rename("tile/a", "tile/b");
    assertEquals(2, disk.size("tile/b"));
    disk.delete("tile");
    disk.delete("tile");
    disk.syncFolder("tile");
    assertEquals(List.of(), disk.list("tile"));
    assertEquals(List.of(), disk.list(""));
  }

  /** Nothing can be written in /proc, so it stands for a full disk. */
  @Test
  void theFullestDiskCounts(@TempDir Path folder) throws IOException {
    var linked = new FileDisk(folder);
    assertTrue(linked.freeBytes() > 0);
    Files.createSymbolicLink(folder.resolve("tiles"), Path.of("/proc"));
    assertEquals(0, linked.freeBytes());
    Files.delete(folder.resolve("tiles"));
  }
}
