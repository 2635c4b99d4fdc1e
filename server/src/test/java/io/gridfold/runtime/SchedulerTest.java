package io.gridfold.runtime;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.Meters;
import io.gridfold.env.Turn;
import io.gridfold.http.HttpServer;
import io.gridfold.http.MemoryService;
import io.gridfold.http.RawClient;
import io.gridfold.http.TestNode;
import io.gridfold.http.client.Tokens;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SchedulerTest {
  private final SearchThreads loops = new SearchThreads(2, 0);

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
  void aFreeThreadTakesTheSearchesThatALongOneHoldsUp() {
    var searcher = new CompletableFuture<Thread>();
    var owner = new CompletableFuture<Thread>();
    loops.queue(() -> {
      loops.queue(() -> searcher.complete(Thread.currentThread()));
      while (!searcher.isDone()) {
        loops.runBriefly(Turn::giveWay);
      }
      owner.complete(Thread.currentThread());
    });
    assertNotEquals(owner.join(), searcher.join());
  }

  @Test
  void aSearchDoesNotWaitForAThreadThatHangs() throws InterruptedException {
    var searched = new CompletableFuture<Void>();
    var hangs = new CompletableFuture<Void>();
    loops.queue(() -> {
      hangs.complete(null);
      searched.join();
    });
    hangs.join();
    Thread.sleep(2);
    loops.queue(() -> searched.complete(null));
    searched.join();
  }

  @Test
  void anAnswerIsHandedOverThoughTheSearchesNeverEnd() {
    var answered = new CompletableFuture<Void>();
    var alone = new SearchThreads(1, 0);
    alone.queue(() -> {
      alone.handOver(() -> answered.complete(null));
      searchUntil(alone, answered);
    });
    answered.join();
  }

  private static void searchUntil(SearchThreads threads, CompletableFuture<Void> end) {
    if (!end.isDone()) {
      threads.queue(() -> searchUntil(threads, end));
    }
  }

  /** All its searches hang, and the write comes on a connection that has just asked a query. */
  @Test
  void aWriteWaitsForNoSearch() throws Exception {
    var scheduler = new Scheduler(1, false, new PrometheusMeters());
    var settings = TestNode.settings(scheduler.connections(), Tokens.NONE, 64 << 20);
    var service = new MemoryService();
    var written = new CompletableFuture<Void>();
    var hangs = new CompletableFuture<Void>();
    scheduler
        .queryLoops()
        .queue(() -> {
          hangs.complete(null);
          written.join();
        });
    hangs.join();
    String body = TestNode.HEADER + "a,1700000000000,1,2,3\n";
    try (var server = HttpServer.start(settings, service);
        var client = new RawClient(new Socket(InetAddress.getLoopbackAddress(), server.port()))) {
      client.get(TestNode.SPEED + "/aggregate").reply();
      client.post("Content-Length: " + body.length()).send(body).reply().ok();
    } finally {
      written.complete(null);
      var _ = scheduler.connections().shutdownGracefully();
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
