package io.gridfold.runtime;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.gridfold.env.Disk;
import io.gridfold.env.Env;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScratchEnvTest {
  @TempDir Path dir;

  @Test
  void closingItClosesTheFilesThatItsNodeLeftOpen() {
    Path folder = dir.resolve("scratch");
    Disk.Output log;
    try (var scratch = new ScratchEnv(folder)) {
      Disk disk = scratch.env().disk();
      disk.create("finished").close();
      log = disk.create("ledger/log");
    }
    var failure =
        assertThrows(UncheckedIOException.class, () -> log.append(ByteBuffer.allocate(1)));
    assertInstanceOf(ClosedChannelException.class, failure.getCause());
    assertFalse(Files.exists(folder));
  }

  @Test
  void closingItRunsTheDueTasksInOrderAndDropsTheRest() {
    var ran = new ArrayList<Integer>();
    Env env;
    try (var scratch = new ScratchEnv(dir.resolve("scratch"))) {
      env = scratch.env();
      env.loop().schedule(TimeUnit.HOURS.toNanos(1), () -> ran.add(-1));
      IntStream.range(0, 10_000).forEach(task -> env.loop().execute(() -> ran.add(task)));
    }
    env.loop().execute(() -> ran.add(-2));
    assertEquals(IntStream.range(0, 10_000).boxed().toList(), ran);
  }
}
