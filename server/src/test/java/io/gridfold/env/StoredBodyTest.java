package io.gridfold.env;

import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.gridfold.runtime.FileDisk;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a disk throws amid a large record reaches the caller as it is, as for a small one. */
class StoredBodyTest {
  record Large(List<String> lines) {}

  private static final Large LARGE = new Large(Collections.nCopies(200_000, "a line of text"));

  @Test
  void aFullDiskIsNotDisguised() {
    Consumer<ByteBuffer> takesOnlyTheHeader =
        step -> {
          if (step.hasRemaining()) {
            throw new DiskFullException("log");
          }
        };
    assertThrows(
        DiskFullException.class, () -> StoredBody.of(LARGE).write(new byte[0], takesOnlyTheHeader));
  }

  @Test
  void norIsABadSector(@TempDir Path dir) throws Exception {
    long size = Files.size(Files.write(dir.resolve("log"), Stored.encode(LARGE)));
    var damage = new DamagedFileException("log", "a bad sector");
    var real = new FileDisk(dir);
    var disk =
        (Disk)
            Proxy.newProxyInstance(
                Disk.class.getClassLoader(),
                new Class<?>[] {Disk.class},
                (_, read, arguments) -> {
                  if ((long) arguments[1] > 0) {
                    throw damage;
                  }
                  return read.invoke(real, arguments);
                });
    assertSame(
        damage,
        assertThrows(
            RuntimeException.class,
            () -> Stored.decode(new FileRange(disk, "log", 0, size), Large.class)));
  }
}
