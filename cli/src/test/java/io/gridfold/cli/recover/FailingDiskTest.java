package io.gridfold.cli.recover;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.AccessDeniedException;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class FailingDiskTest {
  /** A file of ones, whose second page fails in this way. */
  private static Disk failing(RuntimeException error) {
    InvocationHandler read =
        (_, _, arguments) -> {
          long offset = (long) arguments[1];
          byte[] bytes = new byte[(int) arguments[2]];
          if (offset < 8_192 && offset + bytes.length > 4_096) {
            throw error;
          }
          Arrays.fill(bytes, (byte) 1);
          return bytes;
        };
    return new FailingDisk(
        (Disk)
            Proxy.newProxyInstance(Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, read));
  }

  @Test
  void anUnreadablePageCostsOnlyItself() {
    byte[] expected = new byte[10_000];
    Arrays.fill(expected, (byte) 1);
    Arrays.fill(expected, 4_096 - 100, 8_192 - 100, (byte) -1);
    var error = new IOException("Input/output error");
    assertArrayEquals(expected, failing(new UncheckedIOException(error)).read("file", 100, 10_000));
    assertArrayEquals(
        expected, failing(new DamagedFileException("file", error)).read("file", 100, 10_000));
  }

  @Test
  void aFileThatMayNotBeReadIsNoDamage() {
    Disk disk = failing(new UncheckedIOException(new AccessDeniedException("file")));
    assertThrows(UncheckedIOException.class, () -> disk.read("file", 100, 10_000));
  }
}
