package io.gridfold.runtime;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.gridfold.env.DataLossException;
import io.gridfold.env.Disk;
import io.gridfold.env.Env;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScratchEnvTest {
  private final ExecutorService pool =
      Executors.newFixedThreadPool(2, Thread.ofVirtual().factory());
  @TempDir Path dir;

  @Test
  void closingItClosesTheFilesThatItsNodeLeftOpen() {
    Path folder = dir.resolve("scratch");
    Disk.Output log;
    try (var scratch = new ScratchEnv(poolsOnly(pool), folder)) {
      Disk disk = scratch.env().disk();
      disk.create("finished").close();
      log = disk.create("ledger/log");
    }
    var failure =
        assertThrows(UncheckedIOException.class, () -> log.append(ByteBuffer.allocate(1)));
    assertInstanceOf(ClosedChannelException.class, failure.getCause());
  }

  @Test
  void closingItWaitsForThePoolsTasksAndDropsTheRest() {
    var ran = new AtomicInteger();
    Runnable never = () -> ran.addAndGet(1_000_000);
    Env env;
    try (var scratch = new ScratchEnv(poolsOnly(pool), dir.resolve("scratch"))) {
      env = scratch.env();
      env.loop().schedule(TimeUnit.HOURS.toNanos(1), never);
      for (int task = 0; task < 10_000; task++) {
        env.io().execute(() -> env.background().execute(ran::incrementAndGet));
      }
    }
    env.loop().execute(never);
    env.loop().schedule(0, never);
    env.io().execute(never);
    pool.close();
    assertEquals(10_000, ran.get());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTaskThatFailsStopsOnlyItsNode(boolean onTheLoop) throws InterruptedException {
    var loss = new DataLossException("its only copy is gone");
    var ran = new AtomicInteger();
    try (var scratch = new ScratchEnv(poolsOnly(pool), dir.resolve("scratch"))) {
      Executor executor = onTheLoop ? scratch.env().loop() : scratch.env().io();
      executor.execute(() -> {
        throw loss;
      });
      for (int waited = 0; scratch.failure() == null && waited < 6_000; waited++) {
        Thread.sleep(10);
      }
      assertEquals(loss, scratch.failure());
      scratch.env().io().execute(ran::incrementAndGet);
    }
    assertEquals(0, ran.get());
  }

  /** Only its pools and its clock are borrowed. */
  static Env poolsOnly(Executor pool) {
    return new Env(
        null,
        null,
        pool,
        pool,
        pool,
        pool,
        pool,
        pool,
        null,
        null,
        null,
        null,
        InstantSource.system(),
        null,
        null);
  }
}
