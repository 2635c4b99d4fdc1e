package io.gridfold.consensus;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import io.gridfold.env.Disk;
import io.gridfold.env.NodeId;
import io.gridfold.runtime.FileDisk;
import java.lang.management.ManagementFactory;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A log may fill much of the heap, so it is never there twice. */
class LargeLogTest {
  private static final int ENTRIES = 200;
  private static final int COMMAND_BYTES = 118_000;

  @Test
  void itIsRewrittenWithoutACopyAndReadInSteps(@TempDir Path dir) {
    var disk = new FileDisk(dir);
    var log = new Log(disk, List.of(new NodeId("a"), new NodeId("b")));
    log.sync();
    byte[] command = new byte[COMMAND_BYTES];
    new Random(1).nextBytes(command);
    for (int index = 1; index <= ENTRIES; index++) {
      log.append(new RaftEntry(1, index, command, null));
    }

    long before = allocatedBytes();
    log.rewrite();
    long rewriting = allocatedBytes() - before;
    log.close();
    assertTrue(rewriting < ENTRIES * COMMAND_BYTES / 2, "a rewrite took " + rewriting);

    var read = new Log(withSmallReads(disk), List.of());
    assertEquals(ENTRIES, read.lastIndex());
    read.entries().forEach(entry -> assertArrayEquals(command, entry.command()));
    read.file().scrub();
  }

  private static Disk withSmallReads(Disk disk) {
    InvocationHandler checked =
        (_, method, arguments) -> {
          assertTrue(!method.getName().equals("read") || (int) arguments[2] <= 1 << 20);
          return method.invoke(disk, arguments);
        };
    return (Disk)
        Proxy.newProxyInstance(Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, checked);
  }

  private static long allocatedBytes() {
    return ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes();
  }
}
