package io.gridfold.runtime;

import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.Meters;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
@Timeout(120)
class StandInThreadsTest {
  @Test
  void aFailedTaskEndsOnlyTheStandIn() {
    var fault = new IllegalStateException("a fault in a stand-in");
    var passed = new CompletableFuture<Boolean>();
    try (var threads = new StandInThreads()) {
      threads.start(
          "test",
          () -> {
            var loop = new NettyLoop("main");
            loop.execute(() -> {
              throw fault;
            });
            loop.execute(() -> passed.complete(true));
            return true;
          });
      passed.join();
      assertSame(fault, assertThrows(CompletionException.class, threads::check).getCause());
    }
  }

  @Test
  void everyKindOfThreadEnds() throws InterruptedException {
    var started = new CompletableFuture<Thread[]>();
    try (var threads = new StandInThreads()) {
      threads.start(
          "test",
          () -> {
            var _ = new Scheduler(1, false, Meters.NONE);
            var _ = new NettyLoop("main");
            var all = new Thread[threads.activeCount()];
            threads.enumerate(all);
            return started.complete(all);
          });
      started.join();
    }
    assertTrue(started.join().length > 10);
    for (Thread thread : started.join()) {
      thread.join();
    }
  }
}
