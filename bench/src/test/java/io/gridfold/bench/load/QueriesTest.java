package io.gridfold.bench.load;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpServer;
import io.gridfold.bench.http.Access;
import io.gridfold.bench.http.HttpTarget;
import io.gridfold.bench.workload.Batch;
import io.gridfold.bench.workload.Query;
import io.gridfold.bench.workload.QueryMix;
import io.gridfold.bench.workload.Workload;
import io.gridfold.bench.workload.World;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QueriesTest {
  private static final long SECOND = 1_000_000_000;
  private static final Workload KESTREL = Workload.kestrel(7);
  private static final QueryMix MIX =
      new QueryMix(new World(KESTREL.world()), KESTREL.queries(), 0);
  private static final Traffic.Patience PATIENCE =
      new Traffic.Patience(Duration.ofMinutes(2), Duration.ofMinutes(2), Optional.empty());

  /** Gives every query the same reply at once, and keeps them. */
  private record Instant(Reply reply, List<Query> asked) implements Target {
    @Override
    public int nodes() {
      return 1;
    }

    @Override
    public CompletableFuture<Reply> write(int node, Batch batch, Duration timeout, Runnable taken) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Reply> query(int node, Query query, Duration timeout, Runnable taken) {
      asked.add(query);
      taken.run();
      return CompletableFuture.completedFuture(reply);
    }
  }

  /** Its time is long past, so nothing waits. */
  private static List<Query> ramp(double from, double to, long seed) throws InterruptedException {
    var target = new Instant(new Reply.Done(1, List::of), new ArrayList<>());
    new Queries(new Traffic(target, PATIENCE), new Sampler(0))
        .run(
            MIX,
            query -> query,
            new Queries.Pace(0, 10 * SECOND, from, to),
            new SplittableRandom(seed));
    return target.asked();
  }

  @Test
  void aRampSendsItsMeanRateAndTheSameQueriesForASeed() throws InterruptedException {
    assertEquals(10_000, ramp(0, 2_000, 1).size(), 300);
    assertEquals(20_000, ramp(3_000, 1_000, 1).size(), 400);
    assertEquals(List.of(), ramp(0, 0, 1));
    assertEquals(ramp(0, 100, 2), ramp(0, 100, 2));
  }

  @Test
  void anAnswerIsGoodOnlyWithin200MillisecondsOfItsDueTime() {
    var target = new Instant(new Reply.Done(1, List::of), new ArrayList<>());
    var queries = new Queries(new Traffic(target, PATIENCE), new Sampler(0));
    var tally = new Tally();
    for (long dueInSeconds : new long[] {-1, -1, 600}) {
      queries
          .send(MIX.saved().getFirst(), Clock.nanos() + dueInSeconds * SECOND, List.of(tally))
          .join();
    }
    assertEquals(3, tally.spread(Tally.ANSWERS).count());
    assertEquals(1, tally.count(Tally.GOOD));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aQueryWithNoFreeConnectionWaitsOrIsShed(boolean sheds) throws Exception {
    var release = new CountDownLatch(1);
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    node.createContext(
        "/",
        exchange -> {
          try (exchange) {
            release.await();
            exchange.sendResponseHeaders(429, -1);
          } catch (InterruptedException e) {
            throw new IllegalStateException(e);
          }
        });
    node.start();
    var url = URI.create("http://127.0.0.1:" + node.getAddress().getPort());
    try (var target = new HttpTarget(new Access(List.of(url), "a", Map.of(), null), 1, 1, sheds)) {
      var traffic = new Traffic(target, PATIENCE);
      var queries = new Queries(traffic, new Sampler(0));
      var tally = new Tally();
      Stream.generate(() -> queries.send(MIX.saved().getFirst(), Clock.nanos(), List.of(tally)))
          .limit(100)
          .forEach(_ -> {});
      while (tally.spread(Tally.SEND_DELAYS).count() < 100) {
        Thread.sleep(10);
      }
      Thread.sleep(300);
      release.countDown();
      queries.awaitAnswers();

      long shed = tally.count(Tally.MISSES + ": shed");
      assertTrue(sheds ? shed >= 80 : shed == 0, shed + " shed");
      assertEquals(
          Collections.nCopies(2, 100 - shed),
          List.of(
              tally.spread(Tally.REFUSALS).count(),
              tally.spread(Tally.REFUSALS_ONCE_SENT).count()));
      assertTrue(tally.spread(Tally.REFUSALS).p50Ms() >= 290);
      assertTrue(sheds || tally.spread(Tally.QUEUED).p50Ms() >= 290);
      assertTrue(tally.spread(Tally.QUERIES).p50Ms() >= 119_000, "each is a miss all the same");
      assertTrue(traffic.balancer().isUsable(0));
    } finally {
      node.stop(0);
    }
  }
}
