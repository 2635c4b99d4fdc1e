package io.gridfold.runtime;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.Meters;
import io.gridfold.env.Turn;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SchedulerTest {
  private final ClientLoops loops = new ClientLoops(2, 0);

  @AfterEach
  void stop() {
    var _ = loops.group.shutdownGracefully();
  }

  @Test
  void aSearchRunsOnTheLoopThatQueuedIt() {
    var alone = new ClientLoops(1, 0);
    var same = new CompletableFuture<Boolean>();
    alone.enter(_ -> {
      Thread reader = Thread.currentThread();
      alone.queue(() -> same.complete(reader.equals(Thread.currentThread())));
    });
    assertTrue(same.join());
    var _ = alone.group.shutdownGracefully();
  }

  @Test
  void onlyASmallNodeSealsAtTheFeedsPriority() throws Exception {
    var small = new Scheduler(1, true, new PrometheusMeters());
    var large = new Scheduler(1, false, new PrometheusMeters());
    assertEquals(niceOf(small.pools.feed), niceOf(small.pools.background));
    assertEquals(Math.max(5, niceOf(large.pools.feed)), niceOf(large.pools.background));
    var _ = small.connections().shutdownGracefully();
    var _ = large.connections().shutdownGracefully();
  }

  private static int niceOf(Pool pool) throws Exception {
    var read = new FutureTask<>(() -> Files.readString(Path.of("/proc/thread-self/stat")));
    pool.execute(read);
    return Integer.parseInt(read.get().replaceAll("(?s).*\\) (?:\\S+ ){16}(\\S+).*", "$1"));
  }

  @Test
  void aSearchThatNeverEndsIsBrokenOffAndNothingElseIs() {
    var brief = new CompletableFuture<Boolean>();
    loops.queue(() -> {
      boolean ended =
          loops.runBriefly(() -> {
            while (!brief.isDone()) {
              Turn.giveWay();
            }
          });
      Turn.giveWay();
      brief.complete(ended);
    });
    assertFalse(brief.join());
  }

  @Test
  void aSearchThatIsOverIsBrokenOffOnAnyThread() {
    int[] steps = {0};
    assertFalse(
        Turn.runUntil(
            () -> steps[0] == 3,
            () -> {
              for (; steps[0] < 10; steps[0]++) {
                Turn.giveWay();
              }
            }));
    assertEquals(3, steps[0]);
    Turn.giveWay();
    assertTrue(Turn.runUntil(() -> false, Turn::giveWay));
  }

  @Test
  void aFreeLoopTakesTheSearchesOfABusyOne() {
    var searcher = new CompletableFuture<Thread>();
    var owner = new CompletableFuture<Thread>();
    loops
        .loop(0)
        .execute(() -> {
          loops.queue(() -> searcher.complete(Thread.currentThread()));
          loops.loop(1).execute(() -> {});
          searcher.join();
          owner.complete(Thread.currentThread());
        });
    assertNotEquals(owner.join(), searcher.join());
  }

  @Test
  void aBusyLoopTakesTheOldSearchOfAStalledOne() {
    var searched = new CompletableFuture<Void>();
    var queued = new CompletableFuture<Void>();
    loops
        .loop(0)
        .execute(() -> {
          loops.loop(1).execute(() -> searchUntil(searched, queued));
          queued.join();
          loops.queue(() -> searched.complete(null));
          searched.join();
        });
    searched.join();
  }

  /** Never leaves its loop without a search of its own. */
  private void searchUntil(CompletableFuture<Void> end, CompletableFuture<Void> queued) {
    if (!end.isDone()) {
      loops.queue(() -> searchUntil(end, queued));
      queued.complete(null);
    }
  }

  @Test
  void longWorkPausesPastItsShareUntilQueriesStopWaiting() throws InterruptedException {
    var crowded = new AtomicBoolean(true);
    var share = new CoreShare(System::nanoTime, crowded::get, () -> 1e-9);
    var pool = new Pool("long", 1, () -> share.join(), Meters.NONE);
    var worker = new CompletableFuture<Thread>();
    var done = new CompletableFuture<String>();
    pool.execute(() -> {
      worker.complete(Thread.currentThread());
      while (crowded.get()) {
        Turn.giveWay();
      }
      done.complete("resumed");
    });
    while (worker.join().getState() != Thread.State.TIMED_WAITING) {
      Thread.sleep(1);
    }
    crowded.set(false);
    assertEquals("resumed", done.join());
  }
}
